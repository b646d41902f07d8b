"""What `forkhunt explain` finds out about a bundle, and its text and HTML forms."""

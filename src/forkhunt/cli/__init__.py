"""The `forkhunt` command."""

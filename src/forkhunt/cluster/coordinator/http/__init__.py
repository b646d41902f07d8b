"""The coordinator's routes and their replies."""

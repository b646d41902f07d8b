"""Finds the commit that brought the bug of a bundle (docs/bisecting.md)."""

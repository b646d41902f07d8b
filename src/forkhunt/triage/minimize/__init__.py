"""Shrinks a scenario while it meets a goal."""

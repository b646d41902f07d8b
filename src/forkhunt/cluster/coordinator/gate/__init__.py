"""Verdicts and groupings, as functions of the coordinator's state."""

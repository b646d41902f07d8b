"""Typed observations of a run: deviations, value differences, leaders and message headers."""

"""Decides which runs are notable: stalls, failures, deviations and their reports."""

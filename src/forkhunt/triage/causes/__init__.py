"""Finds the cause of a divergence from evidence inside the builds (docs/triage.md)."""

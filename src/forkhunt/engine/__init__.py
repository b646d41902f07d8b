"""The work units: explore, analyze, confirm, recheck."""

"""The tasks: explore, analyze, confirm, audit, minimize, recheck, rerun."""

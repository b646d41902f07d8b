"""The coordinator's state, and the reducer that derives it from the log's records."""

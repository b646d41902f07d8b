"""One plug-in for each protocol, loaded by entry point."""

"""The plug-in for unmodified CometBFT daemons (docs/daemons.md)."""

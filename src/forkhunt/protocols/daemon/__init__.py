"""The plug-ins for daemons that a campaign file describes (docs/daemons.md)."""

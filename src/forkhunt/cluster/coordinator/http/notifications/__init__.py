"""Announces events, and delivers them to readers and webhooks (docs/events.md)."""

"""The dashboard: its page, and the local proxy through which a browser reaches it."""

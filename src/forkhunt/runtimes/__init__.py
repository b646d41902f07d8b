"""Runtimes start, step and stop one client instance."""

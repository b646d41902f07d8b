"""Reads the source locations of code, for every runtime."""

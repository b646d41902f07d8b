"""Simplifies payloads."""

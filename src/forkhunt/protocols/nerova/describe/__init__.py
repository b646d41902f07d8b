"""Classifies and formats messages, values and payloads."""

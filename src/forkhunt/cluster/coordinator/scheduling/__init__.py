"""Assigns tasks to workers and records their results."""

"""Scenario generation, mutation and feedback."""

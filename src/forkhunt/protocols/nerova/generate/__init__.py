"""Generates and mutates the genesis and transactions."""

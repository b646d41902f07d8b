"""Byte formats: messages, transactions, hashes and the daemon interface."""

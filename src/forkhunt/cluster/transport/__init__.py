"""Mutual TLS, requests between nodes, and their errors."""

"""Ethereum consensus clients, as described daemons (docs/ethereum.md)."""

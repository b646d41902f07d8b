"""The ledger model, which resolves relative quantities."""

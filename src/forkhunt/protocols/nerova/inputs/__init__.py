"""The types with which a scenario states its genesis, transactions and forgeries."""

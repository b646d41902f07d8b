"""The Nerova part of the `Scripting` role: its messages, blocks, transactions and genesis."""

"""Lets gdb attach to one node of a replay (docs/debugging.md)."""

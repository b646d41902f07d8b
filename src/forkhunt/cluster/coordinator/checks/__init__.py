"""Checks of pull requests: their plan, their results and their verdict (journal/decisions/checks.md)."""

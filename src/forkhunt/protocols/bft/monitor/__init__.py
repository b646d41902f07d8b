"""Checks each honest node against the safety rules of Tendermint (journal/decisions/rule-monitor.md)."""

"""Checks each honest node against the safety rules of Tendermint (journal/rule-monitor.md)."""

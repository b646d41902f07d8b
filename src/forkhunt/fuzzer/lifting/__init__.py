"""Lifting: turns a difference between builds into a fork within the fault budget."""

"""Finds the cause of a hit: from inside the builds where they can be probed, and otherwise from outside."""

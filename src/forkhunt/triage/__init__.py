"""Minimization, attribution, grouping and fix verification."""

"""Regression tests for a client's own repository, which need no other build (docs/regression-tests.md)."""

"""Confirmation, minimization, signatures and bundles."""

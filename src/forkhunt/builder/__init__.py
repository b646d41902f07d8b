"""Reproducible builds of the bundled clients, and conformance checks of any build against them."""

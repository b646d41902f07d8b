"""Reproducible builds of the bundled clients, from the recipes in `clients/`."""

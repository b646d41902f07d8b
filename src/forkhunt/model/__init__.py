"""Typed, versioned data and interfaces. Nothing here performs I/O."""

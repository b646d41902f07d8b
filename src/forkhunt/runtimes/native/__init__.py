"""Runs unmodified x86-64 Linux executables deterministically (docs/native.md)."""

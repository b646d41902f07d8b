"""Runs the benchmark of pairs.py."""

from benchmarks.releases.pairs import main

main()

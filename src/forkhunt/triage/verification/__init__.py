"""Tests whether other builds have fixed a finding or report."""

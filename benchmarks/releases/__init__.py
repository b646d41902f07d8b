"""The test of a fix on seeded pairs of releases."""

"""Builds that come as container images or downloads (docs/build-sources.md)."""

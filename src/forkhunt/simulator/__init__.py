"""The deterministic simulator: event kernel, shims and oracle."""

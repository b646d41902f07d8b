"""The stages that run scripts: single-node fuzzing, and lifting to a fork (docs/stages.md)."""

"""A coordinator's access to the storage nodes: the log, builds and checkpoints."""

"""What a node uses of its machine: disks, processes, logs and metrics."""

# Single-node fuzzing and lifting

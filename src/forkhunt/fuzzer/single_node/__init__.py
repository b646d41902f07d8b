"""Single-node differential fuzzing: one sequence of inputs for one instance of each build."""

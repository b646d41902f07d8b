"""The worker: an agent that pulls tasks, and one executor process per core."""

"""The coordinator: rebuilds its state from storage, schedules work and answers the gate."""

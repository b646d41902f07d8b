"""Byzantine messages, and schedules at quorum boundaries."""

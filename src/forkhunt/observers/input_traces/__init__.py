"""Input traces: the recorded inputs of one instance, which any build can replay without the simulator."""

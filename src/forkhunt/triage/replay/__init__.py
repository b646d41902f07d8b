"""Records runs and replays them."""

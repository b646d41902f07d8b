"""Records and replays what a plug-in contributes to a run."""

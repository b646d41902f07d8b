"""Campaign, scenario and bundle files, plug-in loading, atomic writes and the cache."""

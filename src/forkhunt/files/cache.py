"""The per-user cache. Everything in it can be recomputed, and many processes share it."""

import os
from pathlib import Path

from platformdirs import user_cache_path


def get_cache_directory(*names: str) -> Path:
    """Return the cache's subdirectory `names`, created if needed. `FORKHUNT_CACHE_DIR` sets the root."""
    root = Path(os.environ.get("FORKHUNT_CACHE_DIR") or user_cache_path("forkhunt"))
    directory = root.absolute().joinpath(*names)
    directory.mkdir(parents=True, exist_ok=True)
    return directory

"""Changes the search settings of a trial's campaign."""

import zlib
from pathlib import Path

from forkhunt.files.atomic_file import write_atomically


def add_search_settings(campaign_path: Path, settings: str) -> Path:
    """Return a campaign file beside `campaign_path` that also has the TOML `settings` in `[search]`."""
    if not settings:
        return campaign_path
    before, _, after = campaign_path.read_text().partition("\n[search]\n")
    content = f"{before}\n[search]\n{settings}\n{after}".encode()
    path = campaign_path.with_stem(f"campaign-{zlib.crc32(content)}")
    write_atomically(path, content)
    return path

"""The cache deletes its least recently used entries above a size limit."""

import os
import time

import pytest

from forkhunt.files import cache
from forkhunt.files.host import HostError

DAY_S = 86_400


@pytest.fixture(autouse=True)
def _use_small_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    monkeypatch.setenv("FORKHUNT_CACHE_MIB", "6")


def test_oldest_entries_go_unless_a_command_may_still_need_them(tmp_path):
    idle_days = {
        "toolchains/go/bin": 9,
        "wasm/reused.cwasm": 8,
        "builds/old/client": 7,
        "builds/recent/client": 1,
        "wasm/old.cwasm": 0.5,
        "wasm/old.json": 6,
        "wasm/new.cwasm": 0.1,
    }
    for name, days in idle_days.items():
        (path := tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(bytes(1 << 20))
        for item in (path, path.parent):
            os.utime(item, (time.time() - days * DAY_S,) * 2)
    cache.mark_used(tmp_path / "wasm/reused.cwasm")
    cache.trim_cache()
    assert [name for name in idle_days if not (tmp_path / name).exists()] == [
        "builds/old/client",
        "wasm/old.cwasm",
        "wasm/old.json",
    ]


def test_invalid_limit_is_an_error(monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_MIB", "5G")
    with pytest.raises(HostError, match="FORKHUNT_CACHE_MIB is '5G'"):
        cache.trim_cache()

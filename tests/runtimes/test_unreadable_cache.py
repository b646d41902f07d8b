"""An unreadable sector in the cache costs only the time to create its file again."""

import errno
import io

import pytest

from forkhunt.files.build_settings import cache_derived_build
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.wasm.compiler import load_analysis


@pytest.mark.parametrize(
    ("pattern", "load"),
    [
        ("*.cwasm", lambda build: load_runtime(build).execution),
        ("*.analysis", lambda build: load_analysis(build, int, len)),
        ("derived", lambda _: cache_derived_build(b"content", "wasm", "derived").path.read_bytes()),
    ],
)
def test_unreadable_cache_file_is_created_again(clean_simulator, tmp_path, monkeypatch, pattern, load):
    build = clean_simulator.builds["c"]
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    expected = load(build)
    [path] = tmp_path.rglob(pattern)
    # The second link keeps a new file from getting the same inode.
    (unreadable := tmp_path / "unreadable").hardlink_to(path)
    open_file = io.open

    def open_or_fail(file, *arguments, **options):
        if str(file) == str(path) and path.samefile(unreadable):
            raise OSError(errno.EIO, "Input/output error")
        return open_file(file, *arguments, **options)

    monkeypatch.setattr(io, "open", open_or_fail)
    assert load(build) == expected
    assert not path.samefile(unreadable)

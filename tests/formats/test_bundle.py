import dataclasses
import json
import os
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from forkhunt.files import bundle as bundle_module
from forkhunt.files.bundle import Bundle, read_bundle, write_bundle
from forkhunt.files.loading import load_build
from forkhunt.model.behavior import Behavior
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.triggers import Trigger

REPRODUCTION = Reproduction(b"{}", 3, ("00", "01"), (("go",), ("c",)), "digest", 2, 100, 1)


@pytest.fixture
def bundle(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Bundle:
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "cache"))
    builds = {}
    for name in ("go", "c"):
        (tmp_path / name).write_bytes(b"\0asm" + name.encode())
        builds[name] = load_build(tmp_path / name, "wasm")
    return Bundle(
        protocol="nerova",
        protocol_version=1,
        builds=builds,
        original=REPRODUCTION,
        minimized=REPRODUCTION,
        cause=Cause(
            "signature",
            "summary",
            ("go",),
            Behavior("different_value", "deviation"),
            Trigger(rules=(("crash",),)),
        ),
        finding_id="f1",
    )


@pytest.fixture
def bundle_path(tmp_path: Path, bundle: Bundle) -> Path:
    write_bundle(tmp_path / "finding.bundle", bundle)
    return tmp_path / "finding.bundle"


def inline_builds(bundle: Bundle) -> Bundle:
    contents = {name: (build.digest, build.path.read_bytes()) for name, build in bundle.builds.items()}
    return dataclasses.replace(bundle, builds=contents)


def rewrite_member(path: Path, name: str, content: bytes) -> None:
    with zipfile.ZipFile(path) as archive:
        members = {member: archive.read(member) for member in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for member, data in (members | {name: content}).items():
            archive.writestr(member, data)


def test_bundle_needs_no_other_file(bundle, bundle_path):
    expected = inline_builds(bundle)
    for build in bundle.builds.values():
        build.path.unlink()
    assert inline_builds(read_bundle(bundle_path)) == expected


def test_report_round_trips(tmp_path, bundle):
    report = Report("stall", "key", None, "message", b"{}")
    write_bundle(
        tmp_path / "report", Bundle(protocol="p", protocol_version=1, builds=bundle.builds, report=report)
    )
    assert read_bundle(tmp_path / "report").report == report


def test_damaged_cache_entry_is_replaced(bundle_path):
    read_bundle(bundle_path).builds["go"].path.write_bytes(b"damaged")
    assert read_bundle(bundle_path).builds["go"].path.read_bytes() == b"\0asmgo"


def test_changed_build_leaves_the_old_bundle(bundle, bundle_path):
    content = bundle_path.read_bytes()
    bundle.builds["go"].path.write_bytes(b"\0asm rebuilt")
    with pytest.raises(InputError, match="has changed"):
        write_bundle(bundle_path, bundle)
    assert bundle_path.read_bytes() == content


def test_no_damaged_byte_or_truncation_changes_the_result(bundle, bundle_path):
    content, expected = bundle_path.read_bytes(), inline_builds(bundle)
    for offset, byte in enumerate(content):
        flips = (content[:offset] + bytes([byte ^ mask]) + content[offset + 1 :] for mask in (1, 0xFF))
        for damaged in (content[:offset], *flips):
            bundle_path.write_bytes(damaged)
            try:
                actual = read_bundle(bundle_path)
            except InputError:
                continue
            assert inline_builds(actual) == expected


def test_substituted_build_is_rejected_and_no_build_is_cached(bundle, bundle_path, tmp_path):
    rewrite_member(bundle_path, f"builds/{bundle.builds['go'].digest}", b"\0asm other")
    with pytest.raises(InputError, match="does not match its digest"):
        read_bundle(bundle_path)
    assert list((tmp_path / "cache" / "builds").iterdir()) == []


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"version": 3, "future": 1}, "version 3 is not supported"),
        ({"original": None}, "exactly one of original and report"),
        ({"builds": {"go": {"digest": "../escape", "runtime": "wasm"}}}, "digest"),
    ],
)
def test_invalid_manifest_is_rejected(bundle_path, changes, message):
    with zipfile.ZipFile(bundle_path) as archive:
        manifest = json.loads(archive.read("manifest.json"))
    rewrite_member(bundle_path, "manifest.json", json.dumps(manifest | changes).encode())
    with pytest.raises(InputError, match=message):
        read_bundle(bundle_path)


def test_oversized_member_is_rejected(bundle_path, monkeypatch):
    monkeypatch.setattr(bundle_module, "MAX_BUILD_SIZE", 4)
    with pytest.raises(InputError, match="the limit is 4"):
        read_bundle(bundle_path)


def test_pipe_is_rejected_without_reading_it(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(InputError, match="not a regular file"):
        read_bundle(tmp_path / "pipe")


def test_import_does_not_load_numba():
    code = "import sys, forkhunt.files.bundle; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0

"""A finding saved by any release replays on this one, from its bundle alone."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from forkhunt.files.bundle import BUNDLE_VERSION, read_bundle
from forkhunt.simulator.simulator import SIMULATOR_VERSION

pytestmark = pytest.mark.slow


DIRECTORY = Path(__file__).parent / "bundles"


def test_current_version_has_stored_bundles():
    assert list(DIRECTORY.glob(f"simulator-{SIMULATOR_VERSION}/*-format-{BUNDLE_VERSION}.bundle"))


@pytest.mark.parametrize(
    "path", sorted(DIRECTORY.glob("*/*.bundle")), ids=lambda path: f"{path.parent.name}-{path.stem}"
)
@pytest.mark.parametrize(
    ("options", "time_zone", "hash_seed"), [([], "Asia/Kolkata", "1"), (["--minimized"], "America/Adak", "2")]
)
def test_stored_bundle_replays_100_of_100(path, options, time_zone, hash_seed):
    process = subprocess.run(
        [sys.executable, "-m", "forkhunt", "replay", path, "--repeat", "100", "--json", *options],
        env=os.environ | {"TZ": time_zone, "PYTHONHASHSEED": hash_seed},
        preexec_fn=lambda: os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-int(hash_seed) :]),
        capture_output=True,
        check=True,
    )
    report = json.loads(process.stdout)
    assert (report["diverged"], report["replay_count"], report["reproduced_count"]) == (True, 100, 100)
    # No simulator version has changed a run of WebAssembly builds.
    bundle = read_bundle(path)
    assert report["trace_digest"] == (bundle.minimized if options else bundle.original).trace_digest

"""Loaded machine code is independent of its cache entry."""

import secrets
from pathlib import Path

from wasm_harness import assemble_client, run_step, write_build

from forkhunt.runtimes.loader import load_runtime


def test_no_cache_entry_stays_mapped_after_its_verification(tmp_path):
    # Damage to a mapped entry would execute arbitrary instructions in this process.
    content = assemble_client(f"(drop (i64.const {secrets.randbits(60)}))")
    instance = load_runtime(write_build(tmp_path, content)).start(1)
    assert run_step(instance) is not None
    assert ".cwasm" not in Path("/proc/self/maps").read_text()
    instance.stop()

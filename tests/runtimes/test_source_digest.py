"""The cache key of generated code."""

import subprocess
import sys
from pathlib import Path

import pytest

import forkhunt
from forkhunt.runtimes import source_digest

pytestmark = pytest.mark.slow


ROOT = Path(forkhunt.__file__).parent
LIST_MODULES = """
import importlib, sys
importlib.import_module(sys.argv[1])
print(*(module.__file__ for name, module in sys.modules.items() if name.startswith("forkhunt.")), sep="\\n")
"""


@pytest.mark.parametrize(
    "module", ["simulator.kernel", "runtimes.wasm.compiler", "protocols.nerova.wire.hashing"]
)
def test_key_covers_every_module_that_python_imports(module, monkeypatch):
    command = [sys.executable, "-c", LIST_MODULES, f"forkhunt.{module}"]
    imported_paths = set(map(Path, subprocess.check_output(command, text=True).splitlines()))
    hashed_paths, scan_module = set(), source_digest._scan_module
    monkeypatch.setattr(
        source_digest, "_scan_module", lambda path: hashed_paths.add(path) or scan_module(path)
    )
    source_digest.compute_source_digest.__wrapped__(ROOT.joinpath(*module.split(".")[:-1]))
    assert len(imported_paths) > 5
    assert imported_paths <= hashed_paths
    assert ROOT / "cli/main.py" not in hashed_paths

from collections.abc import Callable
from pathlib import Path

import pytest
from wasm_harness import assemble_client, load_file, write_build

from forkhunt.builder.toolchains import run_with_toolchain
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.probes import Probes


@pytest.fixture
def temporary_cache(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Keep the test's modules out of the user's cache, and return the directory of compiled code."""
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "cache"))
    return tmp_path / "cache" / "wasm"


@pytest.fixture
def load_client(tmp_path: Path, temporary_cache: Path) -> Callable[..., Runtime]:
    """Return a function from the arguments of `assemble_client` to a runtime."""

    def load(step_code: str, declarations: str = "", *, probes: Probes | None = None) -> Runtime:
        build = write_build(tmp_path, assemble_client(step_code, declarations))
        return load_file(build.path, probes)

    return load


@pytest.fixture(scope="session")
def go_probe_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("go_probe") / "probe.wasm"
    script = 'GOOS=wasip1 GOARCH=wasm go build -trimpath -buildvcs=false -buildmode=c-shared -o "$OUTPUT" .'
    result = run_with_toolchain(
        "go", script, Path(__file__).parent / "go_probe", {"OUTPUT": str(path)}, print
    )
    assert result.returncode == 0, result.stdout
    return path

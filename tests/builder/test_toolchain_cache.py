"""A compiler's cache that a power loss damaged."""

import pytest

from forkhunt.builder import toolchains

SCRIPT = 'echo run; test -e "$ENTRY" || echo compiled > "$ENTRY"; grep -q compiled "$ENTRY"'


@pytest.fixture
def run_compiler(tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    monkeypatch.setattr(toolchains, "BOOT_ID_PATH", tmp_path / "boot_id")
    monkeypatch.setattr(toolchains, "_install_toolchain", lambda *arguments: tmp_path)
    name = next(iter(toolchains.load_settings().toolchains))
    entry = tmp_path / "compilers" / name / "entry"

    def run_script(boot_id):
        (tmp_path / "boot_id").write_text(boot_id)
        return toolchains.run_with_toolchain(name, SCRIPT, tmp_path, {"ENTRY": str(entry)}, print).returncode

    return run_script, entry


def test_failed_build_clears_the_cache_only_after_a_reboot(run_compiler):
    run_script, entry = run_compiler
    assert run_script("first") == 0
    entry.write_text("compiled earlier")
    assert (run_script("second"), entry.read_text()) == (0, "compiled earlier")
    entry.write_text("")
    assert (run_script("second"), entry.read_text()) == (0, "compiled\n")
    entry.write_text("")
    assert run_script("second") == 1

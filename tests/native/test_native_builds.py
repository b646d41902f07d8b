"""Loading and packing of native builds."""

import io
import json
import struct
import subprocess
import sys
import tracemalloc
import zipfile

import pytest
from probe_harness import LineDaemon, describe_build

from forkhunt.files.host import HostError
from forkhunt.files.native.archive import pack_executable, unpack_build
from forkhunt.model.errors import InputError
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.native.processor import replace_instructions

pytestmark = pytest.mark.slow


def test_packed_dynamic_executable_runs(start_probe, dynamic_probe, tmp_path):
    path = tmp_path / "build"
    command = [sys.executable, "-m", "forkhunt", "clients", "pack", dynamic_probe, "--output", path, "--json"]
    assert json.loads(subprocess.check_output(command))["runtime"] == "native"
    assert path.read_bytes() == pack_executable(dynamic_probe)
    assert "lib/libc.so.6" in zipfile.ZipFile(path).namelist()
    for function in ("check_descriptors", "check_signals", "spin_on_flag pause"):
        assert start_probe(function, path).read_lines() == ["done"]
    for function in ("print_environment", "print_thread_order", "wait_for_timers"):
        assert start_probe(function, path).read_lines() == start_probe(function, path).read_lines()


def test_executable_with_an_overwritten_null_section_runs(start_probe, static_probe, tmp_path):
    content = bytearray(static_probe.read_bytes())
    # patchelf leaves a program header of the type PT_DYNAMIC there.
    table_offset = int.from_bytes(content[40:48], "little")
    struct.pack_into("<IIQQQQQQ", content, table_offset, 2, 6, 0x18D48018, 1 << 28, 1 << 28, 208, 208, 8)
    (path := tmp_path / "build").write_bytes(content)
    assert start_probe("check_descriptors", path).read_lines() == ["done"]


def create_archive(name: str, compression: int = zipfile.ZIP_STORED) -> bytes:
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", compression) as archive:
        archive.writestr(name, b"text")
    return output.getvalue()


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (lambda _content: b"text", "neither an ELF executable nor a valid ZIP archive"),
        (lambda _content: create_archive("other"), "has no entry 'client'"),
        (lambda _content: create_archive("client"), "is not a valid ELF file"),
        (lambda _content: create_archive("client", zipfile.ZIP_BZIP2), "neither stored nor deflated"),
        (lambda _content: create_archive("client", zipfile.ZIP_LZMA), "neither stored nor deflated"),
        (lambda content: content[:1000], "is not a valid ELF file"),
        (lambda content: content[:18] + b"\xb7" + content[19:], "is for EM_AARCH64"),
        (lambda content: content[:40] + bytes(8) + content[48:], "has no section headers"),
    ],
)
def test_invalid_build_is_an_input_error(static_probe, tmp_path, edit, expected):
    path = tmp_path / "build"
    path.write_bytes(edit(static_probe.read_bytes()))
    with pytest.raises(InputError, match=expected):
        load_runtime(describe_build(path), daemon=LineDaemon())


def test_entry_is_not_inflated_beyond_its_declared_size():
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("client", bytes(50 << 20))
        archive.getinfo("client").file_size = 100
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="Bad CRC-32"):
            unpack_build(output.getvalue(), "build")
        assert tracemalloc.get_traced_memory()[1] < 10 << 20
    finally:
        tracemalloc.stop()


def test_unpacked_dynamic_executable_is_an_input_error(dynamic_probe):
    with pytest.raises(InputError, match="pack it with `forkhunt clients pack`"):
        load_runtime(describe_build(dynamic_probe), daemon=LineDaemon())


def test_changed_build_is_a_host_error(static_probe):
    with pytest.raises(HostError, match="expected 00"):
        load_runtime(describe_build(static_probe)._replace(digest="00"), daemon=LineDaemon())


def test_opcode_bytes_inside_another_instruction_are_kept():
    move_immediate, rdtsc = bytes.fromhex("b80f310fa2"), bytes.fromhex("0f31")
    assert replace_instructions(move_immediate + rdtsc) == move_immediate + b"\xcc\x07"

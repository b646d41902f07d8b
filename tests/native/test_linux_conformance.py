"""Clocks, memory protection and small calls against Linux, and what the runtime needs of its host."""

import errno
import fcntl
import os
import subprocess

import pytest
from program_builds import PROGRAMS, compile_c

from forkhunt.files.native.archive import pack_executable
from forkhunt.model import abi
from forkhunt.runtimes.native import confinement, sandbox
from forkhunt.runtimes.native.errors import SandboxError, UnsupportedError
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.processor import has_cpuid_faulting


@pytest.fixture(scope="module")
def musl_build():
    return compile_c(PROGRAMS / "system.c")


@pytest.fixture(scope="module")
def glibc_executable():
    return compile_c(PROGRAMS / "system.c", "x86_64-linux-gnu.2.28")


@pytest.fixture(scope="module")
def glibc_build(glibc_executable, tmp_path_factory):
    path = tmp_path_factory.mktemp("glibc") / "build"
    path.write_bytes(pack_executable(glibc_executable))
    return path


@pytest.mark.parametrize(
    "function", ["check_clocks", "check_descriptor_flags", "check_protection", "check_robust_mutex"]
)
def test_calls_behave_as_on_the_host_kernel(start_probe, musl_build, glibc_executable, glibc_build, function):
    for executable, build in (musl_build, musl_build), (glibc_executable, glibc_build):
        assert subprocess.check_output([executable, function]) == b"done\n"
        assert start_probe(function, build).read_lines() == ["done"]


def test_musl_finds_the_main_stack(start_probe, musl_build):
    assert start_probe("find_main_stack", musl_build).read_lines() == ["done"]


@pytest.mark.parametrize("jump_seconds", [-3600, 30])
@pytest.mark.parametrize("kind", ["condition", "sleep", "timerfd", "relative"])
def test_absolute_deadline_follows_a_jump_of_the_wall_clock(start_probe, glibc_build, kind, jump_seconds):
    probe = start_probe(f"wait_for_deadline {kind}", glibc_build)
    probe.skew_ms, probe.end_ms = jump_seconds * 1000, 4_000_000
    probe.step((abi.TIMER, abi.TIMER_COUNT - 1, b""))
    assert probe.read_lines() == [str(100 if kind == "relative" else 100 - jump_seconds), "done"]


def test_write_protected_memory_counts_until_it_is_discarded(start_probe, musl_build):
    assert start_probe("protect_memory", musl_build).failure == "out of memory: the limit is 2147483648 bytes"
    assert start_probe("protect_memory release", musl_build).read_lines() == ["done"]


@pytest.mark.skipif(not has_cpuid_faulting(), reason="the host cannot trap cpuid")
def test_generated_code_sees_the_simulated_processor(start_probe, musl_build):
    assert start_probe("print_generated_cpuid", musl_build).read_lines() == ["2982203", "done"]


def test_instruction_that_the_host_lacks_is_no_client_failure(start_probe, musl_build):
    with pytest.raises(UnsupportedError, match="ran the instruction femms, which this processor lacks"):
        start_probe("use_missing_instruction", musl_build)


def test_python_without_memfd_create_runs_a_client(start_probe, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    assert start_probe("check_signals").read_lines() == ["done"]


def test_python_without_names_for_seals_loads_a_sealed_build(musl_build, monkeypatch):
    for name in [name for name in dir(fcntl) if "SEAL" in name]:
        monkeypatch.delattr(fcntl, name)
    image = ExecutableImage(musl_build.read_bytes(), "build")
    with pytest.raises(PermissionError):
        os.ftruncate(image.descriptor, 0)


def test_second_seccomp_listener_is_named(start_probe, monkeypatch):
    # The process installs a listener twice, and the kernel answers as it does for an inherited one.
    setup_calls, setup_data = confinement.encode_setup(2 << 30)
    calls = list(setup_calls)
    index = [call[0] for call in calls].index("seccomp")
    allow_all = setup_data + (0x7FFF0000 << 32 | 6).to_bytes(8, "little")
    address = sandbox.stub.SHARED_ADDRESS + sandbox.stub.SETUP_DATA_OFFSET + len(setup_data)
    calls.insert(index, ("seccomp", 1, 8, address + 8))
    data = allow_all + (address << 64 | 1).to_bytes(16, "little")
    monkeypatch.setattr(sandbox, "encode_setup", lambda _: (calls, data))
    with pytest.raises(SandboxError, match="EBUSY; forkhunt already runs under a seccomp listener"):
        start_probe("idle")


def test_denied_access_to_the_memory_is_named(start_probe, monkeypatch):
    open_file = os.open

    def open_without_ptrace_access(path, *arguments, **options):
        if str(path).endswith("/mem"):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        return open_file(path, *arguments, **options)

    monkeypatch.setattr(os, "open", open_without_ptrace_access)
    with pytest.raises(SandboxError, match="ptrace_scope must be 0 or 1"):
        start_probe("idle")

# Hosts that are refused

Date: 2027-01-08

## Problem

The host could decide a result, or end a command with a traceback. With `ulimit -s 1024`, a client's endless recursion
killed forkhunt with SIGSEGV; with 2048 it was reported. `ulimit -v` of 16 GiB, a `noexec` cache and a read-only cache
each gave exit code 70. The package did not install on aarch64, only because `iced-x86` has no wheel there.

## Options

None was benchmarked: the checks are a few system calls for each command and each loaded build.

| Subject | Option | Decision |
|---|---|---|
| Stack | Lower `max_wasm_stack` to fit | No: the host's limit would decide where a recursion ends. |
| Stack | Raise the soft limit | No: a hard limit needs the refusal anyway, and `ulimit -s` sets both. |
| Address space | Accept a large enough limit | No: an instance reserves two memories of 4 GiB, and a scenario decides the number of instances. A native client also inherits the limit. |
| Cache | Fall back to a temporary directory | No: it hides a cold compilation in every command. |
| All | Refuse in one line, before the command's imports | Chosen. `load_module` checks again, for workers and plug-ins. |

`HostError` is not an `InputError`, because a worker blames that on the build. Commands that run no client, such as
`gate`, are not refused for a limit.

## What failed

- `wasmtime_config_wasm_compact_imports_set(false)` has no effect on `Module.validate` in wasmtime 51, so the module still
  reached the rewriter. The rewriter now names the encoding. It also names `funcref` written as `63 70`, instead of
  teaching every reader a type of two bytes.
- `uv pip compile --python-platform linux` drops markers from the lock file. `no-strip-markers` keeps them, and unlike
  `--universal` adds no package for Windows.
- The bindings of wasmtime have no setting for the 20 frames of a backtrace. The limit of 32 only ever applied to lines,
  which include inlined functions.

## Two regressions that only the real hosts showed

The tests imitated each host by removing the one thing that had failed before, and both hosts broke again in another place.

| Host | Failure | Cause | Test now |
|---|---|---|---|
| aarch64 | `replay` of a WebAssembly bundle: "native builds need Linux on x86_64" | `explain/` and `observers/` had come to import the native runtime, and so `iced-x86`. | Every module loads without that package. |
| conda-forge's Python | Every native build: exit code 70 | Its `fcntl` has no `F_ADD_SEALS`. | A build loads without those names. |

A scan of every attribute of a standard module in `src/`, under conda-forge's 3.11 and 3.14, found no other missing name.

After the fixes, a wheel gave the recorded digests for both forms of five bundles, 3 of 3 times, equal `explain` output, and `clean`
for a short campaign on each of: conda-forge's 3.11.17 and 3.14.8, CPython 3.12.1 and 3.13.0, and Debian's 3.11 for aarch64. A described
daemon had the same digest on conda-forge's 3.14.8 as on CPython 3.11.7. No real ARM machine was used.

For aarch64, unpack Debian's `arm64` packages of `python3` and `libstdc++6` into `ROOT`, and install the wheel with
`uv pip install --target SITE --python-platform aarch64-manylinux_2_34 --only-binary :all:`. A script `PYTHON` then sets `PYTHONHOME=ROOT/usr`
and `PYTHONPATH=SITE`, and runs `qemu-aarch64-static -L ROOT -0 PYTHON ROOT/usr/bin/python3.11 "$@"`. With `-0`, subprocesses use the
script too, so no binfmt entry is needed. The first ten replays took 9 minutes on one core.

# Hosts that are refused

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

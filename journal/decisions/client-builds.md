# Client builds

Date: 2027-01-08

**Problem.** A verdict is for exact build digests, and tests build dozens of patched variants. So builds must be
reproducible, need nothing but Python and make, and be nearly free when the sources have not changed.

**Decision.** Copy `clients/`, patch the copy, and cache each client's output under a hash of its patched sources,
recipe and toolchain, with one file lock for each hash. Compilers get an allow-list of environment variables.

Single runs on a shared 32-core VM:

| Case | Wall time |
|---|---|
| Three wasm clients, empty cache, toolchain installation included | 28 s |
| Three native clients, empty cache | 41 s |
| Go sources changed | 1.8 s |
| Rust sources changed | 7 s |

All six digests were equal between a checkout and an installation from a git URL with another cache directory and no
compiler, git or patch on `PATH`.

**What failed.**

- patch-ng, a pure-Python library, applies a hunk only at its exact line (seen in its source). Two seeded bugs in one
  file move each other's lines, so GNU patch comes from conda-forge instead.
- The native C daemon had another digest in each directory despite `-g0`: the assembly files of zig's musl keep debug
  information with the working directory. Linking with `-s` fixed it.
- conda-forge had no wasm32 standard library for Rust 1.95, so the pin is 1.96.
- conda-forge's gcc, which links the Rust daemon, splits its own prefix at spaces. Native builds therefore need a cache
  path without spaces. Wasm builds do not.
- A Cargo target directory shared between builds was rejected without a trial: Cargo judges freshness by modification
  time, so a variant could get another's objects. The wasm crate has no dependency to keep warm anyway.

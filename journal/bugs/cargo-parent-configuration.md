# The user's Cargo configuration changed the Rust builds

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** With `overflow-checks` in `~/.cargo/config.toml`, the Rust client had another digest, also after that file was
deleted.

**Cause.** Cargo reads `.cargo/config.toml` in every parent of its working directory, whatever `CARGO_HOME` is, and the sources
are compiled below the cache.

**Fix.** The recipes run Cargo in `/`, with `--manifest-path`. Adding those files to the cache key would have left digests that
differ between users.

**Cost.** A registry mirror in that file no longer applies to the build commands.

**Test.** `test_cargo_configuration_above_the_cache_is_ignored` in `tests/builder/test_build_inputs.py`.

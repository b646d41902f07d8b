# File formats and start-up time

**Canonical scenarios.** Work ids and deduplication hash a scenario's encoding. The first version relied on msgspec's
`omit_defaults`, and a round-trip test showed `at = {}` in the output: msgspec compares with the default by identity,
so an equal record, tuple or integer above 256 is kept, and equal scenarios gave different bytes. `encode_scenario` now
replaces equal values with the default object first. For 20 rules, encoding went from 3 µs to 157 µs; decoding with
validation takes 130 µs. Only scenarios that are stored are encoded.

**Line numbers.** tomllib keeps no positions. A second parser only for positions was not worth a dependency, so on an
error a short scan finds the statement whose key path is closest to the error's.

**Letter case** is folded by walking the document along its msgspec type. Lower-casing everything would be shorter, but
would corrupt paths and any case-sensitive string of a plug-in.

**Start-up.** Only the requested command's module is imported: `forkhunt --help` takes 0.23 to 0.29 s. Typer 0.37
imports pydantic as soon as a command has a parameter. In four alternating runs on a loaded 32-core VM, `forkhunt gate`
took 0.36 to 0.56 s with it, and 0.20 to 0.26 s with typer 0.27.3, which does not use pydantic.

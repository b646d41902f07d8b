# File formats and start-up time

Date: 2027-01-08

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

## Recorded inputs

**Problem.** A bundle stored `"balance+1"`, and the installed plug-in resolved it at each replay. After a change to the
ledger model, or a higher `Nerova.version`, an old bundle was accepted and ran other bytes.

**Options.**

| Option | Result |
|---|---|
| Refuse every other plug-in version | Loses all findings at each upgrade, and misses a change that does not raise the version. It remains the rule for version-1 bundles. |
| Record in every run | The search would pay for hits that are never stored. Not built. |
| Repeat a run with a wrapper around the plug-in when its scenario is stored | Chosen. The simulator is unchanged. It costs 1.07 times a plain run at 7 nodes, and 1.02 at 64. |

Generated scenarios on the correct clients, one run each:

| Nodes | Scenarios | Median scenario | Median inputs | Largest inputs | Equal trace on replay |
|---|---|---|---|---|---|
| 7 | 300 | 4,704 B | 1,319 B | 7,665 B | 300 |
| 64 | 30 | 6,298 B | 4,578 B | 16,085 B | 30 |

**When a run leaves the recording.** The obvious key for a forged message is its rule and its trigger. That is unsound: a
forged certificate copies honest votes from the history, so on other builds it could carry a signature that no honest
node made, and cause a false divergence. Each call therefore stores a digest of every history query that it made. With
that comparison disabled, runs with another seed or one rule fewer differ from those of the unchanged plug-in. The live
adversary has state, so it first repeats the replayed calls, on the history as it was at each call. Skipping the
repetition, or giving it the current history, fails the same test.

**Variants.** Minimization removes rules. An unchanged plug-in encodes such variants better than the recording does,
since it adjusts nonces. So recorded transactions are reused in a variant only if the plug-in no longer gives the recorded
bytes for the scenario itself.

## Refused bundles

A 5 MB bundle with four 1 GB builds left 3.8 GB in the cache, although it was refused. The cache of extracted builds
saved no work, because each read decompressed and hashed them anyway. Commands now extract into a temporary directory,
after checking the manifest, the scenario, the options and each build's magic number. Each module is validated before
the next is extracted, and before any is compiled; that adds 0.15 s for the 2.5 MB Go build. Four 1 GB files of zeros are
refused in 0.7 s, and with a valid header in 5 to 11 s. Neither leaves a file.

## Migrations

**Problem.** Only causes were converted when read. The records and the reducer recognized other old data by `None`
defaults, so every reader of a report had to choose between `is_blocking` and `blocks_by_default`. No stored log had evidence
or a diagnosed report, because all came from the fake engine.

**Design.** A field that old data lacks is required. Such data fails validation, and only then is converted as an untyped
document, so current data is decoded once. `tests/gate/inputs/data-directory-1.tar.xz` (339 kB, 83 records) comes from
the real engine at bd9548c, and must continue to `clean`. Replaying it and the three other logs gave the same coordinator
state before and after the move. Report records were compared by id, kind, payload, and whether they block and are kept.

**What cannot be converted during decoding.**

| Old data | Handled in | Why |
|---|---|---|
| `DuplicateKept` without a build set | `coordinator/migrations.py` | The value is in a later record, and a checkpoint can fall between the two. So `unassigned_duplicates` is part of the state. |
| A recheck without `inconclusive_reasons` | The same | Its hits count only if its task is open, and the task must stay open. No current record means that. |
| Campaign ids | `stored_campaign_ids` | Tasks and users' scripts have the stored id, so it cannot be rewritten. The index compares ids, and knows no format. |
| `dropped_hit_count` | `TaskCompleted` | The hits are lost, and the verdict must still say so. |
| A scenario without `crash_model` | `model/scenario_codec.py` | Ids hash the canonical encoding, so the missing key remains the current encoding of `weak`. |
| Corpus entries of removed pools | `fuzzer/corpus.py` | Unfinished units have pinned feed indexes, so the entries stay in the feed and the unit skips them. |
| Corpus parents with the weak model | The same | They are valid current scenarios. Using `ext4` for their mutants is a choice of the search. |
| The names `lead`, `conditions` and `TriggerLearned` | Their records | They are still written. Renaming them would add a migration and remove none. |
| Fuel counts | `CHARGE_BLOCK` | Fuel decides where a step fails, and so affects trace digests. A digest cannot be converted without another run. |
| Signatures | `model/identity.py` | Finding ids hash the frozen phrases, and a new hit must get the id of its stored finding. |

# Raft through the plug-in interface

Date: 2027-01-08

The harness had only met clients written beside it. The question was what breaks when the protocol has no rounds in the
Tendermint sense, no Byzantine nodes, random timeouts, and libraries that we may not change. Figures are from a shared
32-thread machine with a load average of 15 to 40, so CPU times are pessimistic. docs/raft.md has the campaigns.

## What the core needed

| Problem | Change |
|---|---|
| All 17 methods of `Protocol` were abstract. Raft has no use for five, and a toy protocol needs two. | Defaults for all but `get_fault_limit` and `encode_genesis`. |
| Shadows compare the bytes that builds send on equal inputs. Two correct Raft libraries time out at different ticks, and encode one message differently. | `has_comparable_outputs`, off by default. |
| Without shadows, a fork was blamed on "every build", and any later fork whose scenario contained the trigger counted as its duplicate. | `triage/substitution.py`: run the minimized scenario on a cluster of each client alone, over 32 seeds. A duplicate needs the fork to vanish without the trigger. |
| `clients check` knew only bundled protocols. | `--builds CAMPAIGN`. |

The kernel needed no change.

Restricting shadows to finalizations was rejected without a run: a shadow that did not win its node's election finalizes
nothing, so every leader would deviate.

Substitution on 10 minimized forks of raft 0.4.2 named `rust` 8 times and `go` never. In the other 2, the mixed cluster
forked on 9 of 200 seeds and each uniform cluster on 0 of 200, so more seeds would not help. Those are reported as forks
of a mixed cluster.

## Mapping Raft onto heights and rounds

- **Header height.** The kernel stops delivering heights above the last one to a finished node. With the commit index
  plus 1 as the height, a finished follower would miss heartbeats and depose the leader that a lagging node needs. The
  adapters cap the height.
- **Round.** Generic rules select rounds 0 and 1, so a raw term would rarely match. The round is the term minus that of
  the last applied entry.
- **Bootstrap.** Release 0.4 resets the term to 1 when it restarts with an empty log, which would be a bug of the adapter's
  making. Every log therefore starts from a snapshot at index 1.
- **Removed nodes.** They never finalize the last height, and the run would wait out the stall timeout. The leader adds
  them back as learners once the log is complete.
- **Wire format.** The two protobuf schemas nearly agree, so the wire is protobuf in an envelope and only one enum value is
  translated. Without that translation 2 of the 49 adapter tests fail.

## Adapter faults that the search found

- A Rust node that received a snapshot during a `stall` did not report the new applied index, and its next campaign
  panicked on compacted entries: 10 client failures in the first 3,000 scenarios. Fixed in the adapter.
- The guess that protobuf 2.0 keeps an unknown enum value as an unknown field was wrong: it fails to decode. That gives the
  intended result, since a 0.4 node must stop at a joint change.

No divergence was ever traced to an adapter or to the harness.

## Old releases

- 0.5.0 was not available from the registry. 0.4.1 uses prost while 0.4.0 and 0.4.2 use rust-protobuf, so the pair is 0.4.0
  and 0.4.2. Old releases of the Go library were not tried.
- 0.4 needs protobuf 2.0 and 0.7 needs 2.28, which one lock file cannot hold. Two manifests share the sources.
- The `must_sync` bug appears after 51 to 513 scenarios (5 seeds), in both 0.4 releases, so 0.4.2 could not pass. Syncing
  always would hide a real bug, so the adapters follow the library, and `always-sync.patch` isolates the transfer bug.
- The transfer bug is rare: 10 hits in 150,000 five-node scenarios. An earlier trial of six 150-second single-core searches
  hit it in one. It needs five things on one node in order, which is why an episode has a focus node. The gain of the focus
  was not measured separately.
- With 0.4, Go leaders sometimes run out of fuel. In the one case traced, a 0.4 spare refused a snapshot that made it a
  learner, the leader answered each refusal with another snapshot, and a `duplicate` rule multiplied the exchange up to
  2,266 snapshots in one step. The campaigns on 0.6.0 and 0.7.0 had no client failure.

## Cost

A scenario took about 4 ms at 5 nodes, 14 ms at 16 and 164 ms at 64, with 400, 1,800 and 7,200 events. The guess that Go's
boot dominates was wrong: the boot states fit the cache (26 MB), and 50 to 87% of the profile is in the kernel's calls to
the clients. The adapters were not optimized.

A first million scenarios, 78% of them with 4 to 7 nodes, had no divergence either (284 with lag, 489 stalls, 8,545
core-seconds).

## False alarms, once reports block the gate

The question was whether correct builds still end `clean`. Campaigns ran on 8-core VMs. A timer around the stall experiments
gave their share of the CPU time.

| Builds | Scenarios | Verdict | Stalls | Lag | Stall experiments |
|---|---|---|---|---|---|
| Nerova | 8 of 125,000 | `clean` | 256 | 49 | 0.07% |
| Six Nerova builds that write their disks differently (`tests/triage/patches/`) | 30,000 each | `clean` | 42 | 4 | 0.03 to 0.12% |
| Raft | 4 of 50,000 | `incomplete` | 46 | 18 | 0.46% |
| Raft, with the first version of `commit-in-votes.patch` | 4 of 50,000 | `clean` | 11 | 12 | 0.19% |
| Raft, with the present patch | 12 of 16,667 | `clean` | 19 | 13 | Not measured |

The Raft report is true, and docs/raft.md has the experiments. etcd-io/etcd#10563 describes the same limit. Options:

- **A library option.** The first guess was `StepDownOnRemoval`. Without it the scenario still stalls on 40 of 40 seeds, and
  a second one on 40 instead of 19: the removed leader keeps its followers from campaigning.
- **The commit index in the default Go adapter.** It ends the stall, but the default build would then hide a difference
  between the libraries, as syncing always would. It is a patch.
- **A weaker stall test, or no self-removal in the generator.** Both would hide true reports, and were not run.

The first version of the patch also attached the commit index to granted votes, which the crate does not. With release 0.6.0
that gave "lag in go" within 100,000 five-node scenarios: a candidate learned of its own demotion, and stopped the
campaigns that the cluster needed. The scenario lagged on 40 of 40 seeds with that version, and on none with the present one.

Two more results came from repeating the campaigns of old releases:

- **0.4.2 is not clean with `always-sync`.** `remove_node` calls `maybe_commit` in any role. A restarted follower that applies
  an old removal again is briefly the only voter, and commits its own tail. 0.6.0 checks the role. The earlier 150,000
  scenarios had missed it, and the transfer bug, which had 10 hits then, had 1 in 300,000.
- **A false `self_contradiction`.** After a fork that 0.4.2 caused, a correct Go node restarted and followed the other
  branch. The report named `go`, and followed its unchanged digest into the campaign of 0.6.0.

The adapters used to report every snapshot as delivered when they sent it, so a leader never waited for one. They now report
a failure after an election timeout. A response ends the wait inside the library, so success needs no report.

## Measured campaigns

Every run below is `forkhunt run` with 10 heights, on shared AMD EPYC machines. CPU time includes triage.

### Current releases

The default builds end `incomplete`, because of [a stall that only the Go library has](#the-stall-after-a-leaders-removal).
These campaigns had different seeds, `--jobs 8`, and the default cluster sizes of 16 to 64 nodes:

| Builds | Scenarios | Verdict | Divergences, client failures | Stalls | Lag | CPU time |
|---|---|---|---|---|---|---|
| Default | 4 of 50,000 | `incomplete`: a stall in `go` | 0 | 46 | 18 | 4.0 hours |
| With `commit-in-votes.patch` | 12 of 16,667 | `clean` | 0 | 19 | 13 | 4.1 hours |

Stalls and lag that both libraries have do not block. In a sample of 18, 11 needed the removal or demotion of a voter, and
7 had a round trip close to the election timeout.

### The stall after a leader's removal

One of two voters commits its own removal or demotion, and has a later entry in its log. If the other voter misses that
commit, it needs a vote that the first must refuse, and the first never campaigns again. The crate recovers, because its
vote requests and rejections carry the commit index. The Go library's do not, and its documentation warns against removing a
member of a two-member cluster.

Stalls of `clients/raft/releases/removed-leader.toml` over 40 seeds:

| Adapters | Every node runs `go` | Every node runs `rust` |
|---|---|---|
| Default | 40 | 0 |
| `go` without `StepDownOnRemoval` | 40 | 0 |
| `rust` discards `commit_term` | 40 | 40 |
| `commit-in-votes.patch`: the Go adapter sends and adopts the commit index | 0 | 0 |

The report hides any other stall of `go`. To search past it, build with the patch:

```sh
forkhunt clients build --protocol raft --output-dir builds --patch clients/raft/releases/commit-in-votes.patch
```

### Bugs in old releases

The `raft-*` patches in `clients/raft/releases/` select another release of the crate from crates.io. They change the adapter, and
never the library.

```sh
forkhunt clients build --protocol raft --output-dir old \
    --patch clients/raft/releases/raft-0.4.0.patch --patch clients/raft/releases/always-sync.patch
printf '\n[search]\nnode_counts = [5]\nnode_count_weights = [1]\n' >> old/campaign.toml
forkhunt run old/campaign.toml --data-dir data --scenarios 150000 --seed 1 --jobs 8
```

| Bug | Patches | Scenarios | Verdict | CPU time |
|---|---|---|---|---|
| A leadership transfer skips the check for unapplied membership changes ([tikv/raft-rs#225](https://github.com/tikv/raft-rs/pull/225)), before 0.4.2 | `raft-0.4.0`, `always-sync` | 2 of 150,000 | `blocked`: no hit with seed 1, and one with seed 2, minimized to 5 atoms | 1,060 s each |
| A follower that applies a voter's removal can commit entries by itself, in 0.4 | `raft-0.4.2`, `always-sync` | 150,000 | `blocked`: 5 hits, minimized to 5 or 7 atoms | 1,059 s |
| `Ready.must_sync` ignores new entries, so a power loss erases acknowledged ones ([tikv/raft-rs#128](https://github.com/tikv/raft-rs/issues/128)) | `raft-0.4.2` | 5,000 | `blocked`: 65 hits in 6 findings, minimized to 1 to 9 atoms | 173 s |
| Its fix | `raft-0.6.0`, `commit-in-votes` | 100,000 | `clean`, with every finding `fixed` | 501 s |

The second row ran on the data directory of the first with seed 1, which had one hit of the second bug. The last row ran on
that of the third. `always-sync` makes the adapter ignore `must_sync`, which keeps the third bug out of the first two rows.
The generator was written with knowledge of the first and third bugs, but it draws each command and fault separately.
`transfer.toml` and `replayed-removal.toml`, beside the patches, show the first two.

- One bug gives several findings. A signature lists the kinds of command in the minimized scenario, and randomized
  timeouts keep some that only affect timing.
- Release 0.4 has no joint consensus, so its adapter traps on a joint change, which is reported as a client failure.
- Release 0.4 depends on `rand` 0.5, which has no entropy source on WebAssembly. A one-function crate replaces it.

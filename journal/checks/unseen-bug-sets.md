# Three unseen bug sets: Ethereum, real daemons and F

Date: 2027-01-10

A model wrote these sets at 6bb0855a, and all labels are model-labelled. It had not read the search, the protocol plug-ins or the daemons' descriptions, and ran
no campaign. It had read the scorer, the recipes' build commands, the manual's pages on benchmarks and scenarios, and the index of set E.
Each is unseen only until the search is changed because of its score.

| Set | Bugs | Checked | Not checked |
|---|---|---|---|
| `ethereum-unseen` | 10 | Each patch applies without fuzz. The changed packages pass `go build` or `node --check`. | No whole client was built or run. That a bug changes behaviour follows from reading the code. |
| `real-unseen` | 6 | All 12 releases were downloaded, and each fix is in their difference. The 4 patches apply, and their packages compile. | No bug was reproduced, and no patch was tested against its bug. |
| `f` | 20 | They build together. Each witness diverges with its bug alone and with all 20, and not on the correct builds. With all 20, none of 60 runs without rules diverged (3 to 10 nodes, 40 heights). | Native builds |

## Ethereum

| Bug | Client | Area | Public report |
|---|---|---|---|
| `slashed-attester-lowers-inactivity-score` | Prysm | State transition | [Related](https://github.com/OffchainLabs/prysm/issues/5897) |
| `skipped-withdrawal-stays-queued` | Prysm | State transition | [The same mistake](https://github.com/OffchainLabs/prysm/pull/14509) |
| `third-finality-rule-takes-older-source` | Prysm | Justification | None |
| `unchanged-vote-keeps-old-balance` | Prysm | Fork choice | [The same mistake](https://github.com/OffchainLabs/prysm/pull/16560) |
| `loaded-state-lacks-pending-deposits` | Prysm | Restart | None |
| `new-validator-missing-from-cached-balances` | Lodestar | State transition | [The same mistake](https://github.com/ChainSafe/lodestar/pull/7255) |
| `previous-checkpoint-read-after-rotation` | Lodestar | Justification | None |
| `equal-weights-prefer-lower-root` | Lodestar | Fork choice | [Related](https://github.com/lambdaclass/lambda_ethereum_consensus/pull/504) |
| `recent-voting-source-not-viable` | Lodestar | Fork choice | [Related](https://github.com/ChainSafe/lodestar/pull/5126) |
| `loaded-cache-omits-inactive-balances` | Lodestar | Restart | [Related](https://github.com/ChainSafe/lodestar/pull/3083) |

The reports were read as excerpts of a search index. Lodestar 2.2.0 uses a compiled state transition by default. Its three bugs outside fork choice are in the
JavaScript one, so they need a run with an even [`variant`](../../docs/ethereum.md). The three bugs in fork choice change a node's head, and need not change what it finalizes.

## Real daemons

The draw was not random. The candidates came from one to four searches of public issue threads for each daemon, and from the changelogs of etcd 3.5, CometBFT 0.38 and
hashicorp/raft. A candidate needed a public report, a released fix and a trigger in a running cluster. Each daemon got one bug, and ZooKeeper two, because the
set `real` has none of it. The format needs no witness scenario.

| Bug | Symptom | Affected | Fixed |
|---|---|---|---|
| [etcd-18810](https://github.com/etcd-io/etcd/issues/18810) | Panic after a failed defragmentation | 3.5.16 | 3.5.17 |
| [cometbft-asa-2025-002](https://github.com/golang/vulndb/issues/3443) | Halt, caused by a faulty peer | 0.38.16 | 0.38.17 |
| [nats-6943](https://github.com/nats-io/nats-server/pull/6943) | Diverging replicas | 2.11.4 | 2.11.5 |
| [hashicorp-raft-606](https://github.com/hashicorp/raft/issues/606) | No leader, although a majority runs | 1.7.0 | 1.7.1 |
| [zookeeper-4785](https://github.com/apache/zookeeper/pull/2111) | Lost transactions | 3.9.1 | 3.9.2 |
| [zookeeper-4925](https://github.com/apache/zookeeper/pull/2266) | Diverging replicas | 3.9.3 | 3.9.4 |

nats-6943 has the same releases as nats-6944 of the set `real`, so only its patch tells the two apart. The ZooKeeper bugs have no patch, because its recipe takes none.
[Their trials](real-bug-trials.md) came later.

| Discarded | Reason |
|---|---|
| etcd 13766, 14685, 17780 and 18667; NATS 5939, 6459 and 6944; CometBFT ASA-2024-009, ASA-2024-011 and ASA-2025-003 | They are in the set `real`. |
| etcd 18679 | It needs a write transaction that fails after its checks, and the report has no reproduction. |
| etcd 21178, 20269 and 20059; hashicorp/raft 85 and 696; NATS 8319 and 7791; ZOOKEEPER-4352 | No released fix was found. |
| etcd 21387, 21421 and 22652 | Stale reads |
| etcd 19563 | The changelog names no symptom except stored membership. |
| CometBFT 3406 and ASA-2025-001 | A node stays in block sync, which is lag. |
| CometBFT 3565 | The reports involve remote signers and vote extensions. |
| hashicorp/raft 609 | Its report calls it theoretical. |
| NATS 5362 and 6053; ZOOKEEPER-3911 and ZOOKEEPER-3642 | They may qualify, but their daemons had their share. Their releases were not checked. |

## Set F

Go and Rust have 7 bugs each, and C has 6. There are 12 in execution, 4 in recovery, 3 in locking and 1 in catch-up. `index.json` has the condition of each.
None follows a public report. They were compared with the index of E, and only with the names of the bugs in the other sets, so some are near an earlier bug:
`round-skip-releases-lock` has counterparts in the Tendermint sets. Only 4 need three rounds, a capacity limit or a particular value, against 16 of 30 in E with such
conditions. So F is probably easier than E, and their scores cannot be compared.

F was scored once, at 84f8ae80 and 7df98ba, with 2 core-hours on 32 cores and seeds 1 to 3. All six trials saved 19, and missed `stake-changes-precede-rewards`. It needs
a reward for a signer without an account, whose unbond is due in that block. Whether a stored hit showed it was not tested. Nothing was changed because of this score.

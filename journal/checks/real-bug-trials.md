# Trials on real bugs, known and unseen

Date: 2027-01-10

[docs/benchmarks.md](../../docs/benchmarks.md#real-bugs) has each trial. The machine had a load of 45 to 217 on 32 cores, and the trials were stopped at one wall time,
well before their budgets. The scorer has counted blocking stalls since just before these trials.

## Known bugs, before and after the cheaper triage

Each cell is one trial with seed 1, in core-seconds, with the search's share of the completed tasks. That share includes the stages `threads` and `messages`, which
the earlier figure of 8 to 51% omitted. Both commits had the descriptions of 45373971.

| Bug | 1950495f | 92b6e04e |
|---|---|---|
| etcd 14370 | Not saved in 1,400 | Saved at 1,390; 64% |
| etcd 14382 | Not saved in 1,800; 27% | Saved at 595; 37% |
| etcd 14571 | Not saved in 1,800; 55% | Not saved in 1,622; 56% |
| NATS 5939 | Not saved in 1,800; 23% | Not saved in 1,425; 41% |
| etcd 14685 | Saved at 373; 23% | Saved at 349; 21% |
| etcd 18667 | Saved at 913; 51% | Saved at 257; 74% |
| etcd 13766 | Saved at 942; 20% | Not saved in 666; 41% |
| NATS 6888 | Saved at 1,102; 12% | Saved at 750; 11% |
| ASA-2025-003 | Saved at 343; 82% | Saved at 362; 88% |
| ASA-2024-011 | Saved at 354; 82% | Not saved in 362; 85% |

Single trials vary more than most of these differences. The gain for 18667 is that of d9561e12. The first finding of at least three etcd trials had an original below the limit of
[half a second of work](../decisions/daemon-minimization.md), and so took 160 s for both forms. A lower limit was not tried.

## Unseen bugs

The trials ran on e00db23f with only the scorer changed, and the bugs' files were read afterwards. Their names were known, and that two are halts.

- **A false report.** The minimization of a lag of NATS tried a cluster of one node. NATS refuses to start alone, and that became a blocking `client_failure`, which the fixed release
  reproduces too. The minimizer must respect `single_node`.
- A scenario of ZooKeeper takes about 25 core-seconds, so its trials had 20 and 73. Minimizing three reports took 1,083 s, and left up to 24 rules.
- ZooKeeper takes no patch, so each report that passes on the fixed release needs the test of timing. That had not ended after 1,241 and 2,356 core-seconds.
  That a report passes there is inferred: no other step of the attribution takes more than six runs.
  Such a report can be the trial's bug, and does not count.

## Capabilities that the misses lack

None of these was built.

| Capability | Misses | Assessment |
|---|---|---|
| Progress of a running majority during a fault | hashicorp/raft 606 | Every outage ends, and the stall timeout starts afterwards. It needs a rule for when a minority's absence excuses nothing. |
| Failed writes, as on a full disk | etcd 18810 | Most daemons exit on purpose then, so a description would have to say which exits are correct. |
| A pause of `submit` | etcd 17780 | By an estimate from the templates' weights, the search would then hit it once in 2,500 runs, which no remaining budget could have shown. |
| A comparison of other state than the query's | NATS 6459 | Expiry makes correct replicas differ, and there was no CPU to trace the reports of a new check on the latest releases. |

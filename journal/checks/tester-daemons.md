# Independent check of edits, suspensions, traced causes and the step cache

Date: 2027-01-10

A model that wrote none of these features ran them and read their code, on a host at a load of 40 to 110. Each fix has a test that failed
without it, except that of a check's stalls, whose test sets a new field. "Read" means that nothing ran.

## Campaigns on the latest releases

Each was `forkhunt run` with seed 0, on one release and its copy. None had a finding or an error that blames no client, and none was `clean`.

| Release | Commit | Size | Blocking reports | Traced to |
|---|---|---|---|---|
| CometBFT 0.40.1 | 804ca638 | 291 scenarios, 2,182 core-seconds | 4 of a database that does not reopen | The software, as documented |
| | | | 3 crashes by a signal | **The simulator.** Fixed in fdb9ecb8, where none of the three bundles reproduces. |
| CometBFT 0.40.1 | fdb9ecb8 | 382 scenarios, 1,861 core-seconds | The same 4 of the database | The software |
| NATS 2.15.3 | 804ca638 | 423 scenarios, 2,451 core-seconds | 2 lags | The software, by its log and file operations. Both remain if no crash loses a write. Not confirmed outside the simulator. |

The crashes came from two features together. The log filter writes a jump over a function's first bytes. The stage `threads` hooks the entry
of every function, and then restored the file's byte instead of the jump's. A surveyed node then crashed in its logger, and the stage
discards such a survey.

## Promises

| Promise | Commit | What ran | Result |
|---|---|---|---|
| The search's own suspension does not hold a correct build | 804ca638 | A C daemon with a counted spin lock | **Failed.** Fixed for the search ([options](../decisions/thread-suspensions.md)). It stays a known issue for stall tests and reruns. |
| An endless loop during a suspension is reported | 804ca638 | That daemon with such a loop | It was an error that advised switching the stage off. It is now a `busy loop` that replays. |
| A skipped stall is stored | 804ca638 | Read, then a test | **Failed in checks of pull requests.** A hit of the base made them test one stall in 50, and they store no scenario. They now test each. |
| A hit under a `self_disagreement` report is not lost | 804ca638 | A daemon that disagrees with itself, with a pause | **Failed** for hits that got the test: only the scenario without faults was stored. Fixed. |
| A hit near a known cause is stored for later builds | 804ca638 | Read | Holds: every distance makes it ambiguous. |
| Stored reports with a hash in their key keep their meaning | 804ca638 | Read, then a test | They replay, but the test of a fix did not recognize a recurrence. Fixed. |
| No result depends on the step cache | 804ca638 | One unit of 10 NATS scenarios with 0, 20 and 1,024 MiB | Equal corpus, statistics and audit sample. Confirmations and audits use no cache (read). |
| The cache keeps its size, and leaks no process | 804ca638 | That unit, and both campaigns | 13 of 20 MiB. The child processes of an executor had up to 752 MiB, running nodes included. No orphan remained. |
| A wrong name is an error before the campaign | 804ca638 | CometBFT with a wrong function, encoding and field path | Each is named. `campaign submit` accepted a suspension's wrong function, which then had no effect. Fixed. |
| An honest node edits nothing, and edits beyond the budget give no finding | 804ca638 | One CometBFT scenario each | The first is refused. The second had no fork, so it shows little. |
| Bundles of released commits keep their digests | Just before 0ad12edb | tests/native/test_earlier_recordings.py | Passes |
| The score counts no other bug more easily | 804ca638 | Scripted results, and simulated sign tests | **Failed** in two ways, which are [fixed](../decisions/real-bug-score.md). No real form was scored again. |

## Not checked

- A campaign on etcd, hashicorp/raft or ZooKeeper, and a waiver that 7df98ba wrote for a key with a hash.
- A nondeterministic daemon with the cache. A repeated step that differs disables the cache without a report, so only audits show it.
- A counted spin loop in Go or on the JVM, and the non-blocking stall of the CometBFT campaigns.
- A Go crash that dumps over 64 KiB loses its first lines, so one cause got two keys. The console now keeps the panic line and its excerpt when it shortens the log of a step.

# A check of the regression set, retirement and pull-request checks

Date: 2027-01-10

A model that wrote none of that code ran these, on four contended cores. "Before" is a492ece3. Nothing here measures speed.

| Promise | Commit | What ran | Result |
|---|---|---|---|
| A rare bug behind a frequent one blocks the next release | Before | A campaign of 10 s on `frequent.patch`; two new cases of `test_regression_set.py` | **Failed.** 25 untested scenarios were dropped, and the correct builds read `clean`. Both cases read `clean`. [Fixed](../bugs/dropped-untested-hits.md) in 9d765979, except for tied hits. |
| No test that keeps a bug out is weaker | Before | A review of the changed tests of the cluster and the history check | **Failed** for `test_masking_property.py`, `test_counted_occurrences.py`, the tests of omitted hits and two variants of the history check. They are back, and accept `omitted_hits` where they expected a regeneration. |
| The same, for ranges and `revive` | Before | The same review | They follow the new mechanisms. The middle of the diff of `test_reruns.py` was not read. |
| A correct release gets `clean` after a frequent bug | 386eb123 | `cluster_fleet.py --hours 72 --recent-units 30 --units-per-hour 1 --steps steady next-release --agents 8 --executors 64 --seconds 2 --findings 2 --no-peers` | `clean` after one waiver, with 3,509 core-seconds of reruns (simulated workers) |
| A store of 7df98ba opens whole | 386eb123 | `run` of that release on `frequent.patch`, then `run` on correct builds and on the old ones; the fixture `omitted-hits-7df98ba` | The three findings keep their ids, the correct builds are `clean`, and the old ones `blocked`. Omitted hits need one waiver, and stored waivers hold. |
| Retired builds are never `clean` | Before | `campaign retire`, `submit`, `findings waive`, `gate --wait`, `check` and `campaign revive` on real builds | Held. The waiver and the check are refused, and the revived builds are `clean`. |
| `blocked` is final, and later releases owe the findings of retired builds | 386eb123 | `test_retirement.py` | Held |
| A fix or closure on retired builds holds until the bug returns | ee5244c6 | A new test in `test_closures.py` | Held |
| A finished release waits for a later campaign | Before | `gate` on real builds during a campaign on `frequent.patch` | It changed twice. The reason did not say what the wait or the revival means, and now does. |
| A new bug fails a check | Before; 386eb123 | `lock-round-zero` on a correct base; three rare bugs in the client of a base's frequent bug; `go-7352.patch` | `failed` each time, and the correct base stayed `clean` |
| A bug of the base does not | Before | The base's own build with `frequent.patch` | `passed`, with four causes of the base |
| A check changes a verdict only if the base reproduces | 386eb123 | `go-7352.patch` on a `clean` base of four scenarios that has `expiry-signed` | The base became `blocked`, by its own bug only. |
| A checker cannot waive or close | Before | `findings waive`, `close`, `list`, `gate`, `campaign start`, `stop`, `retire`, `revive`, and `--build` of another client | All refused, with exit code 2 |
| A cancelled check is not `passed` | Before | `--timeout 3s`, before any task had ended | `incomplete`, with exit code 3 |

The wait for a later campaign stays, although the release can have passed all its evidence so far. It errs toward `incomplete`, and the alternative is a verdict that changes with each burst of hits.

## A changed wait in the history check

`Load._wait_for_verdict` now also returns if `omitted_hits` is the only reason, because no task ends that one. Only the variant `omit_all_hits` reaches it.
`ignore_omissions` replaces the broken variant `skip_regeneration`. The author of that change also wrote this page, so nobody else has checked it.

## Not checked

- No daemon ran. That none of their hits is tied comes from reading the code.
- The long history check, retirement by default through the CLI, and a check during a failover.
- The fleet's figures after 27 releases, which each keep 100,000 hits now.

# Check of scheduling, restores and read tokens

Date: 2027-01-10

The checked commit is 858a3f3c. The checker had not written it. Nobody else has checked the fixes that this check led to.

| Entry | What ran | Result |
|---|---|---|
| The four promises under faults | The [long history check](../decisions/history-check.md), twice | No violation. It exited with 1 at 858a3f3c, and with 0 at 361107f5, after [two](../bugs/minimizations-in-a-small-share.md) [fixes](../bugs/lock-convoy-in-the-client.md). |
| That check is as strict as at 7df98ba | The diff of `tests/history` | Limits, faults, load, seeds and checker are unchanged. A recheck counts only if it is `fixed`. The test of a report's fix was a rerun and is now a recheck, so it is no longer recorded as a unit. The checker still reruns every known scenario itself. |
| The short check left a cycle unfinished in CI | The stored log of that run, and repeats | A [gap in the grace period](../bugs/check-backlog.md). One of 3 repeats failed before its fix, and none of 11 after it. The long check has not run with that fix. |
| The short check catches a coordinator that answers from its cache | The whole short check | It once missed the stale `clean`. After a skipped read, that broken variant took a later token for a loss, so nothing was `clean`. The variant now also ignores tokens. The assertion is unchanged. |
| A long campaign does not slow down | The part counter against an exact count, in 3,000 random histories of up to three schedulers, with part numbers up to 10⁹ | Never too high, the same in each tried order, and exact with one scheduler |
| Stored sets of builds cost no scheduling time | A new property test against a full scan, with 90 seeds | [Two defects](../bugs/gaps-in-the-activity-index.md), now fixed: a stale `clean` from an old log, and a campaign that never settled |
| A rejected background request ends no node | Its tests, on the source before the fix | 7 of 13 fail there. All pass now. |
| Concurrent campaigns do not starve downloads; a late copy of a start takes no turn; the fleet benchmark runs | Their tests | They pass. They were not run without their fixes. |
| A result that is held across a restore is kept | An analysis, a confirmation, a minimization, a recheck and a rerun, each of a lost set of builds | The confirmation left no trace, which is [fixed](../bugs/result-of-a-lost-build-set.md). The others were kept. |
| Old copies of all directories give no stale `clean` | The commands, with real builds: an old copy, a deleted directory, another cluster's token, four concurrent commands, and unusual paths | Correct, apart from [four defects of the token file](../bugs/old-copies-of-all-directories.md), now fixed. Another cluster's token is refused. |
| Two tests of restores failed once with "no majority in 2 s" | Ten runs of such tests, with a timer around each read, at a load of about 80 | Not reproduced. No read of the first eight took over 0.3 s, and the slowest of the last two took 0.10 s. The cause is unknown. |

By the code, a cluster that has had a restore accepts and replaces the token of another cluster that has had none. The manual now asks for one file for each cluster.

Not checked: the figures of the fleet benchmark, a real checkpoint above 1 GiB, and the systemd unit under systemd.

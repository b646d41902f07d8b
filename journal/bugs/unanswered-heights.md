# A daemon that stopped answering its query got no report

Date: 2027-01-10

**Symptom.** A node counted as finished although it no longer answered for its last heights, for its first heights without `skip`, or for
any height after a restart, or although its request hung. The values of a node that restarted late were not compared either.

**Cause.** The kernel keeps a node's highest height across restarts. The final query asked only for the heights of the current instance, and
reported only a gap below a later answer.

| Option | Outcome |
|---|---|
| A client failure after a longer timeout | A correct node cannot regain its heights while a partition lasts, or without a quorum. |
| A new kind of report that does not block | It would leave a daemon that loses its last heights `clean`. |
| **The node lags from its first unanswered height (chosen)** | The run waits as for any node, until 8 seconds after the last fault. Triage already tells a build's lag from the protocol's. |

The timeout of a request doubles with each retry, so a slow answer is no lag. A run in which every height has an answer keeps its digest.

**Correct daemons.** Campaigns of 6 minutes on 2 executors, with the bundled descriptions:

| Daemon | Scenarios | Finished runs, with those of triage | Waited for a height | Then lagged |
|---|---|---|---|---|
| etcd 3.6.18 and 3.7.5 | 164 | 386 | 21 | 0 |
| CometBFT 0.38.11, 0.38.21 and 0.40.1 | 226 | 942 | 9 | 0 |
| NATS 2.14.10 and 2.15.3 | 251 | 300 | 7 | 0 |

`raftkv` has no query, and its 770 scenarios were `clean`.

**Cost.** A daemon that prunes old heights now needs `skip`, or it lags. `test_equal_or_missing_answer_is_not_reported` demanded `finished`
for a missing or hanging answer, which the expected failures contradicted. Those two cases now demand `lag`.

**What remains.** A node that is down when the run ends is not asked. `extend_to_restart` gives such a scenario a further height.

**Tests.** `tests/native/test_final_query.py`.

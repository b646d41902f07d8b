# An endless loop got no scenario, or `clean`

Date: 2027-01-10

Errors that blame no client had replaced some `busy loop` reports. Campaigns with default limits on a small C daemon showed three gaps at 858a3e0d.

| The daemon | Result |
|---|---|
| It counts for ever after a restart. | The campaign ended after 0 of 30 scenarios with `task failed 3 times`. It gave no scenario, so no later release would have been tested with one. |
| It makes calls for ever after its clock jumps by over 100 seconds. | `clean` after 300 scenarios. The search had replaced each such jump with one minute. |
| It meets any such error in a variant of an earlier report, or in an experiment on a stall (found by reading, then tested). | The error was dropped, together with those of scenarios that the plug-in rejects. |

## CPU time

| Option | Outcome |
|---|---|
| A report at 5 seconds, as at 7df98ba | A step near the limit passes on one host, and is a report on another. |
| A report at 50 seconds, and no error | The same, at 50 seconds. |
| Wait 45 more seconds for the next call | It misses a loop whose calls are too rare to reach their limit first. Not built. |
| **An error from 5 seconds, and a report from 50 (chosen)** | A step passes on one host and is a report on another only if their speeds differ by more than a factor of 10. |

A minimization cannot afford 50 seconds for each run. So once a build has had such a report, that executor ends its steps at 5 seconds.
The build is blocked by then, so the lower limit cannot blame a correct one. It can attach a merely slow step to the same report.

## Clock jumps

No test tells catching up from an endless loop, so the description has to, with `limits.catches_up`. Without it, the search still tries one
minute, which gives a report if the loop has another cause. If that run passes, the error stands.

With `limits.catches_up`, that hid every loop that needs over a minute. But the key says that the work is proportional to the jump, which can be tested.

| Option | Outcome |
|---|---|
| Extrapolate from the work at one minute | Not built. A client that works once for each epoch does none in a minute, and would be blamed. |
| Raise the limit for the original skew | Not built. An hour of true catching up can need any multiple of it. |
| **Bisect to a skew that passes and one up to twice as large that does not, and give that ten times the limit (chosen)** | Proportional work needs at most twice the limit. The test's loop from 600 s on is an error, with a scenario below 1,200 s. |

The bisection is geometric, so a skew of a day takes four runs. An executor keeps the result for those builds, and later tests only that skew.
A loop beyond the largest skew with which the daemon can catch up remains hidden.

## The scenario of an error

A failure message has at most 2,000 characters, which a scenario with requests exceeds. The executor therefore writes the scenario to its cache,
and the message names the file and the host. An error still has no bundle, and a later release does not rerun its scenario.

Tests: `tests/native/test_endless_loops.py`.

# A vote that was only logged counted as an equivocation

Date: 2027-01-10

**How it showed.** Searches of etcd 3.5.2 and 3.5.5 had a blocking `equivocation` in 3 of about 700 runs. In both traced runs, the first vote never left its node:

| Run | Log |
|---|---|
| A suspension | The member became a candidate, and was suspended in `lessor.Demote` before it wrote its log. It crashed 50 ms later, and then voted for another. |
| A graceful stop | The member logged a vote 600 ms after SIGTERM, when the goroutine that stores and sends votes had ended. |

**Cause.** A crash voided the logged votes of a node's last two steps. That rule precedes suspensions and graceful stops, in which other threads
cause any number of further steps.

**Fix.** The steps during a suspension, and those from SIGTERM on, count as one. A daemon that sends a vote in such a step and then forgets it
breaks no reported rule, but its fork is still found. `tests/native/test_thread_suspensions.py` has both cases, and a forgotten vote after a suspension.

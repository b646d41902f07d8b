# One doubt on an earlier report hid the others

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts. Each case gave a wrong `clean`.

| How it showed | Cause | Fix |
|---|---|---|
| The faulty file stayed as `c-previous`, and the new `c` kept the trap. The only reason was "whose build is unchanged", and its waiver gave `clean`. | The rerun returned its first doubt. A build that showed the report also ended the test of the other successors. | All doubts are stored. The test then runs again without the builds that show the report or have a doubt. |
| The waiver of an inconclusive rerun covered a second trap of the same function, even one that was stored later. | The subject was a hash of the reason's text. | It includes the report. Reports share a subject only if a waiver of one would cover the other. |
| Equal code under new names and digests lost a blocking stall, without any waiver. | The test of a fix saw the stall and left it to the rerun, which had only rotations of the digests' order. | Every rerun also has the bindings that the content of the builds suggests. A remaining stall that no experiment attributes goes on to the timing variants. |

**Cost.** One more run of a scenario if names and content disagree. Waivers of inconclusive reruns must be given again.

**Tests.** `tests/triage/test_report_doubts.py`, and `test_waiver_of_an_inconclusive_rerun_covers_only_reports_of_its_cause`.

Two further leads of that tester were confirmed by tests in the same file:

- A partial fix made a stall too rare to attribute, and the comparison of timings ignored such stalls. One is now a doubt unless the
  cluster waits for timeouts, or that variant also stalls on the old builds without the suspect.
- A `self_contradiction`, and a `value_difference` that needs more fuel, had no test of a fix. They now get the comparison of timings.

A model tester of these fixes found that dropping `c-previous` passed for the fix of a trap on its files: the upgrade became a plain restart.
A report now gets the doubt that a finding already had. A report whose minimization is quarantined gets no comparison of timings at all,
so it now gives later builds the reason `unsaved` (`tests/cluster/test_counted_occurrences.py`).
The same tester then passed both tests with the upgrade of another client. The pair must now consist of successors of the old one.

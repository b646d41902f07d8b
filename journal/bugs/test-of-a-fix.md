# Any changed vote proved a fix

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** independent model testers of the verdicts (four cases) and a model audit of the journal (the last).

| How it showed | Cause |
|---|---|
| A 1 ms change to block timestamps "fixed" an execution bug at height 7. The quoted proof was a prevote at height 1. | The first omitted vote of any node counted. |
| A build that finalized another wrong value was `fixed`. | The successor only had to omit the old value. |
| A finding that named two clients was `fixed` once one was fixed or removed. | The evidence of any suspect counted for all. |
| A `value_difference` or a trap vanished after a timer change. | Only deviations were tested on their old inputs. |
| For Raft, Tendermint and daemons, a timing shift passed. | It sufficed that the same rules fired, and one daemon run used up the search. |

## Fix

`triage/faulty_outputs.py` names the faulty output: the value at the height of the divergence, or the votes of the step in which the rule monitor saw a violation.
Every old and new build shadows that node. An omission counts only if the build acts as a correct old one up to that step, and if an old build, as a shadow,
does make the output. Otherwise the outcome is unknown.

For an unknown outcome, `triage/timing_variants.py` runs the same variants on old and new builds. If a change only moves the bug, the next hit is as likely on
either, so 10 old hits without a new one have a probability of 1 in 1,024. Seeds alone would not do: with batched deliveries, many seeds give the same block ids, so each
variant also skews all clocks. The argument does not cover a change that moves the bug beyond what the variants vary; only the search around the finding does.

| Option | Why not |
|---|---|
| Unknown is always `inconclusive` | No Raft, Tendermint or daemon fix would ever pass. |
| For a report, only its own message is a hit | 3 of 108 variants of raftkv's nine failures without fsync had that message, and 17 had some failure. Any of its kind counts while the new builds have none. |
| The original of a report gets timing variants too | About 200 core-seconds each for raftkv. Only the minimized form of each cause gets them. |
| Shadows also prove a fix without comparable outputs | No correct build says what the node should have done, so another wrong vote would pass. They only refute one. |

The first version had two false `inconclusive` results on correct builds. A shadow of a faulty proposer decided a block of its own, which counted as a
disagreement (the history check found that). A vote that was only early counted as repeated when the fixed build cast it later.

An independent model tester of this change found two gaps. A trap that became a wrong value passed, because nothing was compared in the step that had failed. A stall
that a timer change hid needed no evidence. The first is now compared with the other builds, and the second gets timing variants.

**Cost.** A recheck repeats each form with shadows, and an unknown outcome takes up to 900 core-seconds more.

**True fixes,** one run each. b9eb912 saved the findings.

| Bugs | Findings that read `fixed` | Verdict |
|---|---|---|
| The 46 seeded bugs, each alone, by a recheck of its witness and minimized form | 46 of 46: 45 by shadows, 1 by timing | No campaign |
| raft 0.4.2, then 0.6.0 | 1 of 1 | `clean` |
| The lock and quorum patches of Malachite and CometBFT | 13 of 13 | Three `clean`. One has a stored script on which unmodified CometBFT panics too. |
| raftkv without `-no-sync` | 3 of 3, in 285 core-seconds | One report was `inconclusive` with a limit of 300 core-seconds, in a campaign of 2,050. With the present limit of 900, `replay --builds` finds it fixed in 490. |

**Tests.** `tests/triage/test_fix_evidence.py`.

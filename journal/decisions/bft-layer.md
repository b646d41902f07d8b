# The BFT layer: a vote codec, edits and cohorts

Date: 2027-01-08

**Problem.** The round planner and the forgeries were Nerova code, so a second Tendermint-like protocol would have copied 1,450
lines. The adversary could send only named forgeries: `conflicting-entries-unverified` and `vote-height-unchecked` could not be
expressed. The planner had at most two rounds before the decision, one history for all lockers, and branches for single bugs.

## The codec

Options: derive the codec from the message layouts, or ask for nine small methods. Layouts cannot describe a signature over
canonical bytes or a list without a count, and the Tendermint plug-in has both. So the methods are required, and layouts are
optional. 450 generated scenarios gave equal encodings and trace digests before and after the move.

`inject` from an honest sender is valid only where the plug-in declares `has_signatures`. In Raft the link is the only
authentication, so the default `has_forged_signature` would have let a scenario forge a fork.

## Edits

An edit works on encoded bytes, and parses only along its path. `copy_count` gives repetition, conflicting duplicates and
floods with one mechanism. An author can `set` a signature, so edited messages pass `has_forged_signature` too.

- Correct nodes reject a false batch or justification without a state change. Sending 1 to 6 variants in a row was the cheapest gain.
- The first `borrow` searched all observed messages: 30% of a planned run. It now stops at the index.
- Independent draws of padding, edits and defects made most padded blocks invalid: `certificate-unverified-after-quorum` went
  from 3 to 26 core-seconds. With mostly exclusive anomalies it is 2.4.
- `vote-height-unchecked` was still missed in 2 of 3 trials. A forced edit forked in 35 of 43 runs with a block reward and in 0 of 102
  without, so a forged parent certificate then set a reward. That branch has since been removed.

## Cohorts

With 3f+1 equal nodes, the minority, the decider and the Byzantine nodes form a quorum without the other f lockers. Those are
free to have any history, and any one of them can cause the fork, so they are split into cohorts with independent views.

Rounds that went as planned, in 296 heights of 16 nodes with generated stakes: 373 of 386 `below_quorum` and 203 of 203 `commit`.
With a crash probability of 0.6: 305 of 355 and 148 of 179. With late entry: 291 of 349 and 161 of 176.

Forks in 1,000 single plans on 10 nodes, where the faulty client has most of the stake (one run each, before the last change to
split rounds). A plan costs about 1.5 times as much as before.

| Bug | Before | First version | Tuned |
|---|---|---|---|
| held-out-02 | 2 | 3 | 6 |
| held-out-09 | 2 | 3 | 5 |
| held-out-11 | 81 | 44 | 38 |
| second-vote-after-restart | 16 | 4 | 22 |
| Recovery restores the first lock | 4 | 6 | 13 |
| Recovery restores the lock with round 0 | 11 | 18 | 28 |
| A node with a valid block and no lock precommits without locking | 0 | 7 | 11 |
| A skip of two rounds unlocks | 19 | 59 | |
| A stored quorum of any round justifies its block | 0 | 13 | |

What failed:
- Extra proposals as an option of every commit: the minority decided too, and the later rounds never ran. It is a round of its own again.
- Earlier rounds before a split left locks that kept nodes out of it.
- Redelivery to restarted nodes lets a node that lost its lock take it again. An interrupted decision gets none.
- Late entry first made the honest prevotes a quorum, so every node decided.
- After the decision, a cohort that waits for Byzantine prevotes blocks the round, since the decider's vote is missing.

Branches for single bugs: the torn first write, the fixed crash skip of a decision, and the choice of a block for an equal lock
became general draws. The halved quorum, the order and client alignment after a stake shift, the restart in a split round and the
equivocation round stayed at first, because no general draw built their quorums. [search.md](search.md) has the later measurements,
after which the alignment and the equivocation round were removed.

## Time to a fork

Core-seconds in the cluster stage alone (16 to 64 nodes, no dictionary), each bug alone, median of 3 seeds, cap 60, on a machine
with a load of 25 to 85. "Before" is 60984c2, and "after" also has the transaction generators that landed in between. Treat
the figures as from before the last change to split rounds, and
ratios under 3 as noise: held-out-09 took 3.5 at 60984c2, and 29 with the old planner on a later commit.

| Bug | Before | After |
|---|---|---|
| buffered-lock-wrong-height | no fork | 21 (one seed missed) |
| conflicting-entries-unverified | no fork | 1.3 |
| vote-height-unchecked | no fork | 33 |
| lock-table-full | 10 | 2.5 |
| held-out-02 | no fork (one seed in 0.9) | 13 |
| held-out-04 | 22 | 12 |
| held-out-09 | 3.5 | 6.7 |
| held-out-11 | 0.3 | 1.3 |
| quorum-two-f-plus-one | 3.6 | 6.6 |
| total-power-wraps | 2.5 | 7.2 |
| votes-use-previous-powers | 4.6 | 12 |
| All 81 trials of 27 bugs, geometric mean | 3.0 | 1.6 |

Seven voting bugs that I wrote after designing the planner (five in the table above, a lock that expires after 8 rounds, and
unverified certificate entries from the 97th on) forked in medians of 0.6 to 21. A generated scenario costs 29 ms in place of 19 at
16 nodes, and 66 in place of 63 at 48.

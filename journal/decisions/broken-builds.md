# Broken builds, and what counts as a fix

Date: 2027-01-08

Partly superseded by [blame-by-evidence.md](../decisions/blame-by-evidence.md).

## Problem

Of 379 single-edit mutants of the C client, 39 trapped and 84 stalled in 2 to 100% of runs, and all were `clean`. A build
that replaced a bug by a trap or a halt was `fixed`. Making every stall block was no option: the specification has a
liveness gap, and correct clients stall in about 0.07% of scenarios.

## Which stalls belong to a build

| Option | Why not, or result |
|---|---|
| One run with the suspect replaced | Each client draws its own timer jitter, so a stall of the protocol can vanish by chance. At 5 million such stalls in a full campaign, any one-run test raises false alarms. |
| Shadows: no deviation, so the protocol's | Exact for sends, but blind to a timer that is never set, and unavailable for Raft and native builds. |
| Repeat with other timing, with and without the suspect | Chosen. 20 stalls in at most 65 trials against none without the suspect. |

The first draft used a cluster of one other build as the reference. For a build whose messages only it can read, that
build finishes alone, so the two correct ones would have been named. Replacing one build at a time names it.

A build that is already known to stall is replaced before the test, so that it costs one run and hides no other build.

## Which deviations are real

A conforming build that writes one more snapshot "finalized without evidence after a restart": one crash rule cut it and
its shadows at different syncs. Giving shadows the node's own disk would hide bugs in what is written. Moving the crash to
the end of its step keeps those, because everything published is durable by then. The price: a bug that needs a cut within
a step gives no deviation report, only a finding once it forks.

## Whether a run reaches the state that mattered

The old check ran the new builds with the old as shadows. A fix that also shifts timing then never reaches the state, and
reads `inconclusive`. The reverse has no such gap: the old run is deterministic, and the new build gets its inputs.

Two wrong guesses, found by running the true fixes of all 43 seeded bugs:

- Reusing the deviation comparison gave 4 false `inconclusive`. It stops comparing a shadow at its first different
  proposal, which in those bugs comes before the vote. The check now compares votes and decisions directly.
- "A finding whose client is unchanged cannot be fixed" failed for `self-transfer-overflow`, which two clients share, so
  that the correct one is named. The rule now applies to forks only.

## A build that finishes can be the wrong one

A build that accepts an invalid block, or half of the stake as a quorum, finishes where correct builds stall. With two builds,
or with that bug in two of three, the reports named the correct one, and followed its digest after the fix.

- A stall or deviation now names one build only against a majority, or if it halts without faults. A reference that breaks a
  safety rule does not count.
- A majority can still be wrong, so such a report stops applying once half of the builds have successors. Relying on the rerun
  alone would let a timing shift clear a real deviation, so all new builds also get the old run's inputs, and must agree.
- A conforming build with deferred snapshots got the others named for a lag of the protocol: a crash at a file operation falls
  elsewhere in it, on every seed. My first guard, more trials unless shadows show a deviation, passed 908 stalls of the protocol
  and then failed in the first real campaign, since that crash also causes deviations. Now, after any such crash, 120 more
  references must finish, with the crash at other writes, syncs and finalizations, and with other latencies.
- Releases of one client count as one vote.
- Scripts are mostly beyond the fault budget, and reruns search around their reports. There, correct CometBFT and Malachite
  differ in whether they finish (73 of 5,460 variants), which kept 3 of 10 true fixes from `clean`. Such stalls now name nobody.

The exemption of differences in execution from "the suspect must change" was wrong too: with the correct builds removed, the
buggy one took their roles and omitted their outputs, which counted as the fix. The omission must now be the suspect's, or all
builds must remain and agree. That also makes the fix of a shared quorum bug `fixed`.

raft-rs 0.6.0 does not write at the height at which 0.4.2 did, so a crash rule stopped firing and a true fix was
`inconclusive`, for 1 of 5 seeds. Such a rule now gets a trigger up to two heights away, and the search runs around both forms.

## Correct builds after buggy ones

`python -m benchmarks.fixed_releases`, with 45 s on two executors for each bug alone, and 180 s on eight for a whole set. Every
Nerova trial ended `clean` with all findings `fixed`, and no report named only a correct build: the 93 bugs of the three sets
alone, and the three whole sets with 161 findings. One Tendermint trial of ten still ended `incomplete` after the change for the
fault budget, with a stall at height 0 that named both correct builds. Four repetitions of it did not, and its scenario was not kept.

# One bounded regression set for each protocol

Date: 2027-01-10

It supersedes the regeneration of [hit-storage.md](hit-storage.md), and the series and chunks of [gate-evidence.md](gate-evidence.md).
[dropped-untested-hits.md](../bugs/dropped-untested-hits.md) has since restored the guarantee for all hits that no experiment ties to a cause.

## Problem

Each set of builds stored 100,000 hits. Beyond that a unit stood for its hits, and every later release ran the unit again to get them.

| At 7df98ba and a0901964 | Cost |
|---|---|
| Two minutes of a frequent bug on 64,000 simulated executors | 37.5 million hits, and 2,084 core-hours for each later release |
| 72 hours of it (extrapolated) | 85 hours of the whole fleet, for each later release |
| A fix on 493 real workers | Reruns took half as much CPU as the search. 17,355 of the 21,583 hits were of one bug. |
| The same run | One rerun task held the verdict for 109 s, while 99.3% of the fleet was idle. |

Regeneration also failed after any upgrade that changed the search, and then needed a waiver.

## What is kept

A hit of a frequent bug is worth one more scenario of search to a later release, and costs about as much. What it adds is coverage of its class. So the bound is for each class
(1,024) and each finding (4,096), with a reserve of 32 for each class and set of builds. Candidates, submitted scenarios and reports have no bound, because triage already limits them.
Samples of duplicates are no longer kept a second time as the scenarios of their analyses.

| Option | Why not |
|---|---|
| Keep regenerating | No bound on the cost of a later release. |
| One bound for each set of builds, as before | A frequent bug fills it in seconds, before a rare class has its first hit. |
| A bound for each protocol only | After one release has filled a class, the hits of its partial fix would never be kept. |
| A reservoir sample, which replaces hits | A cursor needs a list that only grows, in an order that all coordinators share. |

**This gives up a guarantee.** A second bug that shows only in hits beyond the bound, and in the class of the frequent one, is no longer rerun. The later release's own search has to find it.
The verdict shows the number of such hits. Two cases of `test_masking_property.py`, and the history check's variants that omitted every hit, tested the old guarantee and are gone.

Writers apply the bounds, and the reducer keeps every record. Applying them in the reducer would make the set depend on the order of concurrent records.

Hits that an earlier release omitted cannot be rerun any more. They keep their reason and its subject, so stored waivers hold, and nothing that was owed becomes `clean` silently.

## How it runs

The set is a table of segments: one for each origin, finding, kind and stream. A set of builds has one cursor, with the intervals that it has run in each. A task is a range,
and its id names the range, so no task is stored. The scheduler gives each executor at most its share of the open scenarios, so parts shrink from 32 scenarios to one.
A range has as many parts as a unit, and one completion. A failed range is offered again as single scenarios, which replaces the stored tasks of the old split.

## A finished release and a later campaign

One pull request's campaign changed a release's verdict ten times in five minutes, once for each burst of hits and its rerun.

| Option | Why not |
|---|---|
| The release stays `clean` while it is checked in the background | It would be `clean` although an acknowledged scenario diverges on it. The history check forbids that. |
| It is `incomplete` while any other campaign finds evidence | Overlapping campaigns would keep a release from ever getting its first verdict. |

A campaign's start now records which builds were `clean`. Only those wait for it, and only once it has added evidence. They then change twice. A revival ends the wait.

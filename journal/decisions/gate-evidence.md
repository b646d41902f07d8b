# What `clean` has to account for

Date: 2027-01-08

## The problem

With default settings the gate said `clean` in four kinds of cases, each reproduced on the first release:

- A divergence was counted under another finding, and was not among the 8 reproductions that a recheck ran.
- A submitted scenario or a client failure was forgotten at the next rebuild of any client.
- A build that crashed or halted before the saved divergence counted as a fix.
- A 72-hour campaign was stopped after 5 s, or its only executor was frozen for the whole duration.

## Kept scenarios

Every hit is now rerun on every other build set. The question was how a coordinator tracks 1,000,000 hits times
many build sets. Only the third option was built; the first two were rejected on estimates.

| Option | Why not, or result |
|---|---|
| A stored task for each batch and build set | 31,250 batches times 50 sets is 1.6 million task objects in every checkpoint. |
| A set of finished batch ids for each build set | The same product, in strings. |
| Series, chunks and cursors (`coordinator/reruns.py`) | A batch is one integer. A build set holds one cursor for each series, and the chunks in progress. |

Measured with 1,000,000 hits and 50 build sets, on one AMD EPYC core of a busy machine, one run each:

| Hits in a batch | Memory | Checkpoint before compression | One verdict |
|---|---|---|---|
| 32 | 4 MB | 0.19 MB | 0.9 ms |
| 1 (a rare cause in a very long campaign) | 42 MB | 5.1 MB | 0.5 ms |

A cursor needs an order on which all coordinators agree, and the only such order is that of one stream. So a series
belongs to a stream, and the reducer must not drop a repeated record: which copy comes first differs between
coordinators, and their chunks would differ. A hedged submission therefore costs a second rerun of its hits.

Candidates, submitted scenarios and reports already had a payload each, so their series point at those. That also
covers the first release's data without a migration. Its `DuplicateKept` has no build set, and takes that of the next
completion in its stream. Its rechecks could not tell a fix from a halt, so they are run again.

A divergence in a rerun is not kept again, or each new build set would multiply the hits. The exception is the search
around a report, whose scenarios are new.

The first version gave all reruns priority over the search. With N earlier clean releases, each hit of a frequent bug
then costs N more runs before the search continues. Reruns on builds that are not current now get a quarter of a busy
fleet.

## The duration

| Option | Why not |
|---|---|
| CPU seconds divided by the peak fleet | A machine with two executors on each core doubles the duration. Executors that wait for triage would not count. |
| Heartbeats that say which executors use CPU | Workers that are killed before they finish anything would count, and each coordinator sees only its own workers. |
| The real time of completed tasks | The task of a frozen executor counts in full when it thaws. |
| A minimum number of scenarios for each second | It depends on the runtime and the cluster sizes. |

`coordinator/clock.py` takes the real time of completed tasks, limited to twice their CPU time plus 1 s, from the log.
It adds idle executors for as long as another one worked, and divides by 90% of the peak fleet. It never runs faster
than real time, which bounds the error when the workers are divided between coordinators and none sees the true peak.

The peak counts only workers that were certainly alive together. A restarted worker has a new name, and the old one
stays listed for 5 s, which would double the peak of a one-machine fleet for good.

Measured once each, with the correct Nerova clients:

| Run | Result |
|---|---|
| `--duration 40s --jobs 2` | Closed at 42 s of campaign time, and exited after 47 s. |
| `--duration 30s`, one executor, frozen for 35 s | The frozen unit counted 8 s. The campaign ran 785 scenarios, of which 91 came before the freeze. |

A shrunk fleet cannot be told from a dying one, so it takes an admin's request: starting the campaign again resets the
peak. That request does not reopen a stopped campaign, because a hedged copy of the first start can arrive after the
stop.

## Campaign ids

`omit_defaults` compares by identity, so a default that was named was encoded, and was dropped again when the
coordinator decoded it. Ids now compare options by value, in the encoding that the first release gave to a campaign
file without such options. For other stored campaigns, the coordinator maps the new id to the stored one.

## The cost of earlier evidence

Reruns took 138 and rechecks 36 of the 268 core-seconds of the demo's second campaign, because both scenarios of each report got
a search of 1.5 core-seconds. Now one minimized report of each cause gets it, and each original 0.1. In exchange, a deviation is
also tested on the old run's inputs, which no timing shift can evade. One run: reruns 46 for 37 reports, and rechecks 54 for 7
findings, of 189. The search around a finding stays as it is, since only that catches a fix of just the saved input.

Reruns also leave half of a fleet to the search. The first unit still waits for the rechecks, which turn the earlier findings
into known causes.

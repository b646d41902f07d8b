# Scheduling costs what the active work costs

Date: 2027-01-10

## Problem

Every pass built a queue for each stored set of builds, and each queue scanned all other sets for reruns and regenerations. At 7df98ba, with real
servers and 100 simulated workers of 64 executors:

| Stored sets | Seconds to `clean` | The scheduler's gate p50 |
|---|---|---|
| 1 | 40 | 9 ms |
| 1,000 | 84 | 1,900 ms |
| 2,000 and 3,500 | No task in 150 s | Timeout |

`/metrics` computed every campaign's verdict: 16 s at 1,000 sets with one hit each. The policy could be tested only through TLS clusters.

## Design

- `state/activity.py` derives indexes from the state: sets by digest key, origins of evidence by protocol, series by id, *busy* sets, and the *backlog* of sets that
  can have a check. The reducer only marks the sets that it changes, and a reader indexes those. No checkpoint has the indexes.
- One new hit gives every stored set a rerun, so "sets with work" is not small either. A pass serves the awaited and busy sets, and 16 from the head of the backlog.
  Leases and CPU time of the others still count toward the share of old builds.
- `scheduling/policy.py` is `step(event, now) -> actions`, and `scheduler.py` does its I/O. `benchmarks/memory_cluster.py` drives the real policy, recorder and reducer
  through 2,500 campaigns in 12 s. `test_stored_history.py` counts the executed lines at 512 and 2,000 sets, and compares the index with a full scan in random histories.
- `/metrics` has the open campaigns, the last 20, and the last of each other active set.

| Option | Why not |
|---|---|
| Skip every set whose verdict is not awaited | It gave `clean` in 45 s at 3,500 sets, but old sets then never run their checks, and settlement waits for those. |
| Mark every set for each new hit | A young campaign keeps hits 80 times a second. Instead, a new series moves the sets without checks to the backlog once, and only a visit moves one back. |
| Let the first 16 sets run to their end | A search can add reruns for hours. The first set gives way in each pass, and so does any that left executors idle. |
| Keep the index in the checkpoint | It would depend on the order of records, and building it is one scan. |

The gate now also relies on `rerun_batch_count` to know that a set owes no stored scenario. Before, only the scheduler did.

## Results

`cluster_fleet.py --build-sets N --findings 20 --no-bug --agents 100 --no-peers --seconds 10` at 1500ae50. Both runs shared four cores of a busy machine,
where the servers waited for a core 9 to 36% of the time. The history has less evidence than that above, and all its records.

| Stored sets | Busy executors | The scheduler's gate p50, p99 | `/metrics` | Scheduler | A further 10 s campaign is `clean` |
|---|---|---|---|---|---|
| 2,000 | 99.8% | 16 ms, 49 ms | 0.10 s | 219 MiB | 34 s |
| 3,500 | 99.9% | 19 ms, 57 ms | 0.08 s | 289 MiB | 34 s |

## What still grows

Every set still owes every other, which only one regression set for each protocol and retirement can change. Those belong in `ProtocolEvidence` and the backlog.

- A saved finding adds a recheck to every set, in one step of the reducer.
- A verdict visits every set that has evidence. With 3,500 sets that each have one hit and owe all others, a pass took 12 ms, a status 67 ms, and the statuses of one scrape 1.6 s, in memory.
- Memory, the list of campaigns, the occurrences of a finding, and a storage node's check of its builds.

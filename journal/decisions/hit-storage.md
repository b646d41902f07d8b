# Traffic and storage that do not grow with hits

Date: 2027-01-08

## The problem

The limit of 1,000,000 hits dropped only those that an experiment had tied to a cause. With
`benchmarks/patches/frequent.patch`, 145 of 145 sampled hits were ambiguous, and a real cluster kept 1,148,153 and dropped
none. A hit traveled as 20 kB of base64 and cost the scheduler 0.23 ms. At 17,900 hits per core-hour, that saturates a
coordinator at 870 executors, and fills 100 GB in 4 hours (extrapolated). Dropped hits were also gone for good.

The simulated fleet had not shown this, because its searches had no hits, and two small corpus entries a second in all.

## What to store

Only the last option was built. The others were rejected on estimates.

| Option | Why not, or result |
|---|---|
| Compress on the worker, and keep everything | 1.5 kB a hit is still 15 TB for 8,000 cores. Kept hits now travel this way. |
| Close a blocked campaign at the limit | The fleet reaches any limit within a minute, and would never find the second bug. |
| Keep a sample, and count the rest | A later build could be `clean` with a divergence that was seen. |
| A seed for each hit | A scenario depends on the corpus, and on the feedback of all earlier runs in its unit. |
| The unit stands for its hits | One record of 400 bytes: the unit's inputs, a count, and a digest of each part's hits. |

The digest replaces a version check. It accepts a later version whose search is unchanged, and it rejects a search that
is not pure after all, which a version number would not. A mismatch is a task failure, so it is retried on other machines.
After 16 quarantined units, the rest of that origin is not tried. Five real units, run again in reverse order in another
process, gave equal hits and counters.

Regeneration needs old generations of the corpus. The coordinator used to serve empty entries for those. It now keeps
the positions of their records, and reads them from storage.

## What a later release owes

A frequent bug is in every unit, so regenerating its hits costs more than the old campaign, for every later release.
No design avoids that and still reruns every hit. So the costs are separated:

- `fixed` needs the recheck and the stored hits, about one core-hour.
- Regeneration comes next, on half of a busy fleet, and stops once the builds are blocked. At first it waited for the
  end of the search. The total time is the same, but an unregenerable unit then showed only after 72 hours.
- `clean` needs it, or a waiver. That waiver holds for all builds, or each release would need one for each earlier bug.

The history test with every hit omitted found a starved release: builds without the latest campaign got only idle
executors, oldest first. Those that follow the hits now get a quarter of the fleet, latest first.

I considered letting one complete regeneration settle the hits for all later builds. That is wrong in a likely case: the
next release rolls the faulty client back, and the one after it ships that client with only the frequent bug fixed.

A chunk of reruns was a list of integers, at 42 MB for a million. The 21.6 million units of 72 hours took 5 bytes each in
a `bytearray`, and now take about one, as differences.

## The rest of a result

A real unit of 3 s with that bug had 600 kB of hits and samples, 200 kB of corpus entries, and a 12 kB audit sample.

| Part | Limit beyond 90 executors |
|---|---|
| Samples of duplicates | A worker sends one for the 1st, 4th, 16th and so on of its results with that class, at most two at once, rarest first. They are stored as hits too. |
| Corpus entries | 250 kB a second for the whole fleet. Unlimited, a full corpus would be offered about 90 MB a second (extrapolated), and discard it. |
| Audit samples | Only as many as the coordinator would store |

Merging the parts of a unit kept one sample for each signature, and so lost the rare classes. It now keeps one for each class.

Every worker reads the whole corpus, and each page was compressed for each reader. Blocks of 64 entries are now
compressed once. Log entries above 2 KiB are compressed too, since audits and the corpus were 10 of the 36 GB of 72 hours (computed).

## One run with 612 candidates

The first campaign with the new stages, on 100 real one-core workers with 11 bugs, searched for only 9% of the time.
Analyses took 59%, and 26% was idle. A restarted node with a wrong state finalizes every earlier height again, so one run of
many heights had 612 divergences, and each became a candidate of 17 core-seconds. Known causes did not end this: 4,000
scenarios gave 55,000 hits, each with its own copy of the scenario. The backlog stopped the search, while the limit on
analyses of one split left 60 executors idle.

- Of one run's divergences with equal symptoms, only the 1st, 2nd, 4th and so on are hits. A real run with 228 now has 17.
  Keeping only the first would hide a second bug of that client at a late height.
- Once a finding is saved, a large fleet clears a backlog on all its idle executors.
- Before that, 128 candidates stop the search, however large the fleet is.

Gate p99 in that campaign was 24 ms at start-up, 24 ms afterward, and 34 ms after the kills, with no violation in 61,000 requests.

**These three changes have not run on many machines.** The next campaign must show that analyses stay below the backlog
limit, and measure the efficiency, which was 7%, and the survivors' rate after the kills. In 300 s, this one saved 6 of the 11 bugs,
after 17 to 63 s. Five builds of 100 MB reached its 100 workers in 26 s.

## Simulated workers with a frequent bug

`cluster_fleet.py --agents 1000 --seconds 40`: 8,000 executors with 40,000 hits a second, on a 32-core machine at a load
average of 43 to 55, one run each. The second row's changes were not measured apart.

| Variant | Gate p99 on the first choice of clients; on the scheduler | Busy executors |
|---|---|---|
| 1 MB of corpus entries a second, and a poll and a submission for each part | 47; 117 ms | 92.9% |
| 250 kB, and one of each for a unit | 15; 38 ms | 97.4% |

While the 1,000 agents connected, p99 was 68 to 216 ms. All searched after 26 s, so executors were busy for only 73% of
the first 80 s. A real cluster on one machine regenerated 14 units with 120 hits of 11 bugs, all with equal digests.

## A store of 72 hours

`fleet_store.py DIR --hours 72` writes 21.6 million units with 10.4 billion hits: 27.2 GB, and a checkpoint of 86 MB. On three
machines, from tmpfs, a starting storage node needed about 5 minutes to verify it. The coordinators served 4 s after the second.

With the changes of [fleet.md](fleet.md#a-coordinators-memory), a node's start took 174 and 187 core-seconds on two machines, and
191 s on the third. Then 1,000 simulated workers ran on one 8-core machine against three 2-core coordinators, once for each column.

| | c914a88, a store of 1 hour | The changes of a6de968, 72 hours |
|---|---|---|
| All workers search after | 24 s | 34 s, because the slow start counts parts |
| Gate p99 while they connect, the worst 10 s | 176 ms | 668 ms |
| Gate p99 in the search: the clients' first choice; the scheduler | 55; 144 ms | 41; 133 ms |
| All findings are `fixed` on the next release | 58 s | 36 s |
| Gate p99 during its regeneration | 45 ms | 19; 103 ms |
| Refused queries | 0 | 0 |
| Peak memory of the scheduler | 1,171 MiB | 976 MiB |

The old code was not run on 72 hours again. Workers now read payloads from any coordinator, and not
from the scheduler, which is the likely cause of the 36 s. That was not measured apart. The first measurement during the
regeneration gave 448 ms: the simulating machine ran out of memory. The table has a repeat, after equal simulated units shared their results.

The scheduler takes 0.8 cores, mostly for HTTP and system calls. Its memory follows
the connections. A handshake costs a server 4.4 ms with OpenSSL 3.0, which was 62% of its profile while the workers connected.

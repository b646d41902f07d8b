"""The coordinator's tuning constants. The reducer reads some: see `checkpoint.VERSION` before a change."""

from typing import Final

# A query is refused after this long without a majority, before a client's 5 s timeout.
READ_TIMEOUT_S: Final = 2.0
# A longer wait for a majority misses the failover target in any case. A shorter one can be a slow fsync.
MIN_OUTAGE_S: Final = 1.0
# In an outage, the queries beyond this many are refused after `MAX_QUERY_STALL_S`.
MAX_STALLED_QUERIES: Final = 16
MAX_QUERY_STALL_S: Final = 0.5
# Allows for a slow fsync, and ends before a client's 15 s timeout.
WRITE_TIMEOUT_S: Final = 10.0
# An idle coordinator reads this often, so that a query after a failover has little to apply.
REFRESH_INTERVAL_S: Final = 1.0
# A request to a storage node is hedged or replaced after this long, so that a paused node costs little.
STORAGE_HEDGE_DELAY_S: Final = 0.2
# Each concurrent read of payloads needs a connection. A burst of handshakes would delay every query.
MAX_STORAGE_READS: Final = 16
# These bound the memory for records that await a majority, and for those that await their dependencies.
MAX_UNSAVED_SIZE: Final = 256 << 20
MAX_PENDING_SIZE: Final = 128 << 20
# Copying a page from one node to another takes two exchanges, of which the first changes nothing.
MAX_EXCHANGES_WITHOUT_PROGRESS: Final = 4
# Short, so that a storage node that returns completes a majority at once.
MAX_STORAGE_RETRY_DELAY_S: Final = 0.1

# Ends before a client's 150 s timeout.
BUILD_SAVE_TIMEOUT_S: Final = 120.0
# Longer than a usual download, which a second one would slow down.
BUILD_HEDGE_DELAY_S: Final = 2.0
# More transfers at once finish no sooner in total, but each delays the queries and makes its worker hedge.
MAX_WORKER_TRANSFERS: Final = 4
# A worker waits for a slot this long at most. A slow or paused worker holds one for no longer.
TRANSFER_SLOT_TIMEOUT_S: Final = 10.0
# A worker is offered as a source for this long after its last download. Later, it may be gone.
SOURCE_LIFETIME_S: Final = 600.0
# A worker verifies what it receives, so the cached file is not hashed again for each one.
VERIFICATION_INTERVAL_S: Final = 10.0

# The poll interval grows with the fleet, to keep a coordinator below this rate.
POLLS_PER_SECOND: Final = 500
MIN_POLL_INTERVAL_S: Final = 1.0
# A worker loses its leases after this many intervals, so that a few slow polls repeat no work.
MISSED_POLL_LIMIT: Final = 5
# After this many intervals, all workers have followed the first one to another coordinator.
FAILOVER_POLL_COUNT: Final = 5
# A paused coordinator delays a scheduling pass this long before the finder's machine gets a confirmation.
REMOTE_WORKERS_TIMEOUT_S: Final = 0.5
# A lease can expire for reasons unrelated to its task, so this many expiries count as one failure.
LOST_LEASES_PER_FAILURE: Final = 4
# Bounds the memory for those expiries in a pre-emptible fleet.
MAX_LOST_WORKERS: Final = 10_000
# In a large fleet, polls are collected for up to this long and served together.
MAX_PASS_INTERVAL_S: Final = 0.05
PASS_INTERVAL_PER_WORKER_S: Final = 0.0001
# Of the build sets whose verdict is not awaited, a pass serves this many with checks, and visits that many.
MAX_SERVED_OLD_BUILD_SETS: Final = 16
MAX_OLD_VISITS: Final = 256
# A release retires by default once this many later ones are active. Each checks all new evidence.
MAX_LATER_RELEASES: Final = 16
# A pass packs no more, so that the first one on a long history delays no query.
MAX_RETIREMENTS_PER_PASS: Final = 64
# A task is quarantined after this many failures, so that it cannot occupy the fleet.
MAX_ATTEMPTS: Final = 3
# A duration advances in real time from this fraction of the peak fleet on. The rest is time between tasks.
FULL_RATE_SHARE: Final = 0.9
# In CPU seconds: how long a build set's use of the fleet counts against it. Longer than most tasks.
USAGE_WINDOW_S: Final = 60.0
# In CPU seconds: how long settled builds keep their share. Their next check can precede any reader's query.
SETTLEMENT_GRACE_S: Final = 120.0

# The events of one unit: about three core-seconds.
BASE_EVENT_BUDGET: Final = 3_000_000
EVENTS_PER_CORE_SECOND: Final = 1_000_000
# A unit grows by one base budget for each this many executors, which keeps the fleet near 30 units a second.
EXECUTORS_PER_BASE_BUDGET: Final = 90
# A unit pins its corpus and reports at its end, so new coverage needs up to two durations to reach a worker.
MAX_BUDGET_FACTOR: Final = 4
# Beyond 1,000 workers that limit rises, which keeps the scheduler below 100 units a second.
WORKERS_PER_BUDGET_FACTOR: Final = 250
# Early units are short, because each round of the slow start lasts as long as a unit.
COMPLETED_UNITS_PER_BUDGET_STEP: Final = 500
# In this last part of a duration, the longest loops of the search could outlast their campaign.
FINAL_PHASE_S: Final = 60.0
# A smaller unit would cost more to schedule than to run.
MIN_SCENARIO_LIMIT: Final = 4
# Slow start: until the first causes are known, every unit on a frequent bug ends with candidates.
INITIAL_UNIT_WINDOW: Final = 64
# For each completed part, so that 1,000 executors search in the third round.
UNIT_WINDOW_GROWTH: Final = 3
# Subtracted while a candidate awaits analysis, so a part that ends with two candidates shrinks the window.
UNIT_WINDOW_PER_CANDIDATE: Final = 2
# These parts show whether the known causes explain the hits by now.
MIN_UNIT_WINDOW: Final = 8
# The analyses of a split that run until one has ended. The second is for a first that is slow.
MAX_FIRST_ANALYSES: Final = 2
# A busy fleet repeats another coordinator's unit after this multiple of its nominal duration.
OVERDUE_UNIT_FACTOR: Final = 5
# Bounds the memory for their ages. A large fleet takes minutes to issue this many.
MAX_FOREIGN_UNITS: Final = 50_000
# A small fleet keeps searching while a few candidates await analysis.
MIN_CANDIDATE_BACKLOG: Final = 4
# Fewer can be due to single seeds, and not to the builds.
MIN_QUARANTINED_UNITS_TO_CLOSE: Final = 4
# Every worker and executor holds the corpus in memory, and every coordinator holds it compressed.
MAX_CORPUS_SIZE: Final = 64 << 20
# A full corpus is distilled at most once in each such interval, which bounds what the storage nodes keep.
CORPUS_GENERATION_INTERVAL_S: Final = 3600
# What a large fleet offers to the corpus. Concurrent units mostly find the same features, and every
# worker downloads whatever is accepted.
CORPUS_BYTES_PER_SECOND: Final = 250_000
# Audits are stored, so their rate must not grow with the fleet.
AUDITS_PER_SECOND: Final = 1.0
AUDIT_BURST: Final = 100

# A class of duplicates is sampled until this many analyses in a row find no new cause. Further ones need
# analysis and confirmation to be below their share of the CPU.
MIN_SAMPLES_PER_CLASS: Final = 3
ANALYSIS_SHARE: Final = 0.1
# From this multiple of that share, most samples wait after one such analysis, so that the search goes on.
MAX_ANALYSIS_LOAD: Final = 2
# From then on, a build set gets this many samples, and that many for the square root of its search's seconds.
MIN_OVERLOAD_SAMPLE_COUNT: Final = 60
OVERLOAD_SAMPLE_FACTOR: Final = 2.0
# The limits of samples from `MAX_ANALYSIS_LOAD` on. Costs are in events times atoms
# (journal/decisions/signatures.md).
MAX_OVERLOAD_SAMPLE_COST: Final = 3_000_000
# A small hit that fits no known cause is the likeliest to have a new one, and the cheapest to analyze.
SMALL_SAMPLE_COST: Final = 300_000
# An analysis counts this often if interventions had already explained its hit.
EXPLAINED_SAMPLE_WEIGHT: Final = 12
# In events times atoms. A costlier sample must wait proportionally longer.
CHEAP_SAMPLE_COST: Final = 10_000_000
# A daemon's hit that lacks this percentage of its nearest cause's lines is analyzed while triage has less
# than the larger of these shares of the CPU. The limit of a closer hit falls toward the smaller one.
NOVEL_DISTANCE: Final = 25
MIN_TRACED_SHARE: Final = 0.1
MAX_TRACED_SHARE: Final = 0.6
# Every executor holds the known causes, so further samples of a class that found nothing new add none.
MAX_CAUSES_PER_CLASS: Final = 32
MAX_SAMPLES_PER_UNIT: Final = 2
MAX_WAITING_SAMPLES: Final = 16

# A finding is saved after this many replays of each of its forms, which fresh processes divide.
REPLAY_COUNT: Final = 100
# This many of the processes avoid the finder's machine. Further ones may use its cores too.
MIN_CONFIRMATION_COUNT: Final = 2
# About 15 core-seconds, beside which the start of a process is small.
EVENTS_PER_CONFIRMATION: Final = 30_000_000
# The replays of about one finding of a daemon precede the search. Beyond that, the two share the CPU.
UNSHARED_CONFIRMATION_S: Final = 600.0
# A further form of a saved cause omits a longer original, whose replays would be most of its cost.
MAX_FURTHER_ORIGINAL_EVENT_COUNT: Final = 5000
# Bounds the forms of a finding that share a recheck's budget. The other hits are only rerun.
MAX_KEPT_REPRODUCTIONS: Final = 8
# Two base budgets, for the search around a finding on other builds.
RECHECK_EVENT_BUDGET: Final = 6_000_000
# For each reproduction that is kept after a finding's first recheck.
LATE_REPRODUCTION_EVENT_BUDGET: Final = 750_000
# Rechecks are sorted in batches of this many, so that a scheduling pass does not visit every finding.
SORTED_RECHECK_COUNT: Final = 64
# Half a base budget, for the search around the minimized form of one blocking report of each cause.
REPORT_EVENT_BUDGET: Final = 1_500_000
# Reruns leave half of a fleet to the search, but get at least this many executors.
MIN_URGENT_RERUN_COUNT: Final = 2
# Each hit of a search is a rerun on every earlier release, so those get a share of a busy fleet only.
EXECUTORS_PER_OLD_RERUN: Final = 4
# The regression set keeps this many hits of a class, and that many of a finding: about 2 core-minutes.
MAX_HITS_PER_CLASS: Final = 1024
MAX_HITS_PER_CAUSE: Final = 4096
# Beyond those, each build set keeps this many of each class, until the class has twice its limit.
RESERVED_HITS_PER_CLASS: Final = 32
# Those bounds apply only once a build set has kept this many hits. Other build sets then need a waiver.
MAX_KEPT_HITS: Final = 100_000
# After that waiver and their retirement, new builds can skip all but this many hits of each segment.
MIN_RERUN_HITS_PER_SEGMENT: Final = 1024
# Once a campaign has this many hits, a small fleet too sends only some samples of each class.
MAX_UNTHINNED_HITS: Final = 100_000
# A worker requests the payloads of a rerun one after the other.
MAX_BATCHES_PER_RERUN: Final = 32
# A copy of a batch of hits is recognized among this many. An unrecognized one is only rerun twice.
MAX_RECENT_BATCHES: Final = 20_000

# The checks of pull requests get this part of a fleet that has an open campaign.
CHECK_SHARE: Final = 0.2
# Each scheduling pass visits every unfinished check.
MAX_CHECKS_PER_IDENTITY: Final = 200
# A check gets a worker, which compiles its builds, and an executor, which loads them, for this much budget.
CHECK_SECONDS_PER_WORKER: Final = 60.0
CHECK_SECONDS_PER_EXECUTOR: Final = 10.0
# A check waits this long for a worker that has its builds. Compiling them elsewhere takes longer.
CHECK_PLACEMENT_WAIT_S: Final = 3.0
# No task is pre-empted, so this is also how long a campaign or another team waits for an executor.
MAX_CHECK_PART_S: Final = 12.0
# Replays get at most this part of a budget. The first task measures their cost.
CHECK_REPLAY_SHARE: Final = 0.5
FIRST_CHECK_REPLAY_COUNT: Final = 4
MAX_FAILED_CHECK_REPLAYS: Final = 16
MAX_CHECK_REPLAYS: Final = 512
MAX_CHECK_CANDIDATE_BACKLOG: Final = 8
# A check that has failed looks for further causes until it has used this multiple of its budget.
FAILED_CHECK_BUDGET_FACTOR: Final = 2
# These bound the triage of a check whose base has a frequent bug.
MAX_CHECK_SAMPLES: Final = 8
MAX_CHECK_REPORTS_PER_SYMPTOM: Final = 3
MAX_CHECK_AUDITS: Final = 2
MAX_LISTED_CHECK_FAILURES: Final = 3

# A gate query takes several iterations of the event loop, and waits for one step in each.
FINDINGS_PER_STEP: Final = 25
# The same for lists of campaigns, each of whose statuses visits every build set. About 30 ms.
BUILD_SET_VISITS_PER_STEP: Final = 2000
# Beside the active campaigns, this many have metrics, so that a scrape sees their final verdicts.
RECENT_CAMPAIGN_METRIC_COUNT: Final = 20
# Bounds the memory for indexes, each of which covers all findings.
MAX_CACHED_INDEXES: Final = 8
# Probing opens a connection to every server, so all readers share one probe.
PROBE_INTERVAL_S: Final = 2.0
# The items that are compressed together: about 50 kB of a corpus, in 1 ms.
FEED_BLOCK_LENGTH: Final = 64
# Two full generations of a corpus, for units that were issued before their generation was evicted.
MAX_CACHED_FEED_BLOCKS: Final = 512
# Compressed bytes. A gate query can wait for the encoding and encryption of several pages.
FEED_PAGE_SIZE: Final = 256 << 10

# After this many waivers, occurrences without evidence are one reason. All symptoms' first ones count as one.
MAX_SEPARATE_WAIVERS: Final = 3
# Of a symptom that has evidence, the search stores this many occurrences that no stored cause explains.
MAX_UNEXPLAINED_REPORTS: Final = 8
# The same for a symptom that blocks only through `blocking_reports`. Its reports cost no minimization.
MAX_UNMINIMIZED_REPORTS: Final = 256
# If no fault fires in a larger share of its scenarios, a campaign has hardly tested any fault.
MAX_UNFIRED_SCENARIO_SHARE: Final = 0.75

"""The tuning constants of the search. Those without a comment share the one above them."""

from typing import Final

from forkhunt.runtimes.work_clock import WORK_PER_SECOND

# The campaign's own sizes must get half of the CPU time, which the work clock only approximates.
MIN_LARGE_SHARE: Final = 0.54
# A unit exceeds its budget for this many iterations, so that every stage runs and an audit is a small part.
MIN_ITERATION_COUNT: Final = 30
# These keep a campaign on slow or looping builds within two minutes of its duration.
MAX_OVERRUN_WORK: Final = 15 * WORK_PER_SECOND
MAX_RUN_WORK: Final = 10 * WORK_PER_SECOND

# Low, because the features saturate early, and mutants then find no more bugs than new scenarios.
MUTATION_PROBABILITY: Final = 0.1
# Most mutants reach their parent's state, and the others try another timing of it.
KEPT_TIMING_PROBABILITY: Final = 0.75
# Shadows double the cost of a run, so only short runs of the smallest clusters get them.
SHADOW_PROBABILITY: Final = 0.7

# Enough scenarios to try most of a plug-in's schedules, for a fraction of a work unit.
BURST_SIZE: Final = 32
# One in this many keeps all rules, in case the wrong vote needs one that no new schedule has.
FULL_RULES_INTERVAL: Final = 8
# After N bursts, a unit runs another with the probability CERTAIN_BURST_COUNT / N.
CERTAIN_BURST_COUNT: Final = 8
FORK_BURST_COUNT: Final = 250
# The scenarios that the corpus keeps for each suspicion.
MAX_STORED_TARGET_COUNT: Final = 4

# Some bugs need a long history. Long runs use the smallest clusters, where a height is cheapest.
LONG_RUN_PROBABILITY: Final = 0.08
LONG_RUN_FACTORS: Final = (2, 4, 4, 4, 8, 8, 16, 32)

# A plug-in's schedules reflect what its author expected, so a few are replaced by general ones.
GENERAL_SCHEDULE_PROBABILITY: Final = 0.04

# A voting bug forks only if its client has most of the stake, and other bugs need an even mix.
SUSPECT_PROBABILITY: Final = 0.5
# Nodes of a client's other releases take power from the build under test, so most scenarios have none.
MIXED_RELEASE_PROBABILITY: Final = 0.25

# Each kind of input is absent from some scenarios, so that a frequent bug in it hides no other.
BYZANTINE_PROBABILITY: Final = 0.8
TRANSACTION_PROBABILITY: Final = 0.7
SCHEDULE_PROBABILITY: Final = 0.55
TWIN_PROBABILITY: Final = 0.15
RESTART_PROBABILITY: Final = 0.5

# Unrelated forgeries often derail a schedule.
SCHEDULED_FORGERY_PROBABILITY: Final = 0.3
FORGERY_PROBABILITY: Final = 0.7

# Cumulative. Real stakes are Zipf; equal and small ones put quorums at exact boundaries.
ZIPF_STAKE_THRESHOLD: Final = 0.55
EQUAL_STAKE_THRESHOLD: Final = 0.8

# Nodes without power, and totals near an integer limit, take code paths of their own.
ZERO_STAKE_PROBABILITY: Final = 0.15
HUGE_STAKE_PROBABILITY: Final = 0.2

# Many light Byzantine nodes matter to a client that counts signers instead of power.
LIGHT_BYZANTINE_PROBABILITY: Final = 0.25

# Cumulative. The default network batches the most deliveries into a step, so it is the cheapest.
DEFAULT_NETWORK_THRESHOLD: Final = 0.8
FAST_NETWORK_THRESHOLD: Final = 0.9

# From well below a round to several rounds.
DURATIONS_MS: Final = (30, 100, 300, 600, 1000, 2000)

# From below a block interval to a day.
SKEWS_MS: Final = (50, 500, 5000, 60_000, 3_600_000, 86_400_000)

# Spreads timed faults over a run.
TYPICAL_HEIGHT_MS: Final = 300

# A process crash matters only before a later power loss, so most crashes lose power.
PROCESS_CRASH_PROBABILITY: Final = 0.25

# A protocol position survives a change of timing, and a time does not.
TIMED_MATCH_PROBABILITY: Final = 0.15

# Most heights have one round, so a rule for a later one rarely fires.
ANY_ROUND_PROBABILITY: Final = 0.6

# A fault that only some nodes see makes their views differ.
RECEIVER_GROUP_PROBABILITY: Final = 0.6

# Recovery bugs need a crash between two file operations.
FILE_CRASH_PROBABILITY: Final = 0.6

# A wipe adds little to a node that is already Byzantine.
WIPE_PROBABILITY: Final = 0.05

# Beyond this many rules, a mutant loses some instead of gaining more.
MUTANT_RULE_LIMIT: Final = 150

# An added attack is a forgery or else a schedule, which finds more.
MUTANT_FORGERY_PROBABILITY: Final = 0.4

# A torn write's length matters near the start or the end of a record, which a random share rarely meets.
TORN_LENGTH_PROBABILITY: Final = 0.5
TORN_FILE_COUNT: Final = 4

# Small clusters assist: a height of 5 nodes has a tenth of the messages of one of 16.
SMALL_NODE_COUNT_WEIGHTS: Final = {4: 3, 5: 3, 6: 1, 7: 2}

# Shadows triple the cost of a deep run.
DEEP_SHADOW_PROBABILITY: Final = 0.12

# The events of a deep scenario. The first takes a third of a second. The rare ones let a long campaign go
# deeper than a short one.
DEEP_EVENT_LIMIT_WEIGHTS: Final = {160_000: 30, 640_000: 1}
# Even in the largest cluster, a deep scenario can pass a window of 64 heights.
MIN_DEEP_HEIGHT_LIMIT: Final = 70
MIN_DEEP_HEIGHTS: Final = 12

# Most deep scenarios have content, and a few are only long, which no bug in a transaction can disturb.
HISTORY_PROBABILITY: Final = 0.9

# Byzantine nodes with power would often leave too little of it for the others to lag.
DEEP_BYZANTINE_PROBABILITY: Final = 0.25
LIGHT_CLIENT_PROBABILITY: Final = 0.7

# The share of the deep scenarios whose episodes restart every honest node, not only the light ones.
RESTART_ALL_PROBABILITY: Final = 0.15

# About a year.
MAX_CLOCK_JUMP_S: Final = 1 << 25

# The number of episodes, such as a series of restarts, in a deep scenario.
EPISODE_COUNTS: Final = (0, 1, 1, 1, 2, 2, 3)

# In restarts or rounds: just beyond the range of a byte.
MAX_EPISODE_LENGTH: Final = 270
# Each restart reads the whole history. The restarts of an episode times its heights take about a second.
MAX_RECOVERED_HEIGHTS: Final = 100_000

# The rounds of a height times the node count. Its messages grow with the square of both.
MAX_NODE_ROUNDS: Final = 1100

# Converts a lag in heights to a duration. With a slower protocol, the lag has fewer heights.
FAULTLESS_HEIGHT_MS: Final = 220

# A parent has passed some conditions already, and a new scenario has other kinds of transactions.
OPERAND_PARENT_PROBABILITY: Final = 0.4

# Each variable costs two runs, and each solution one.
OPERAND_VARIABLE_COUNT: Final = 6
OPERAND_SOLUTION_COUNT: Final = 8

# A step of 1 is exact, and larger ones pass a division.
OPERAND_STEPS: Final = (1, 1, 1, 1, 1000, 1 << 20)

# For operands that were never equal, equal only in solutions, or equal in generated scenarios too. Equal
# operands can matter again when other conditions hold.
OPERAND_SOLUTION_PROBABILITIES: Final = (1.0, 0.25, 0.04)

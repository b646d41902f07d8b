"""The tuning constants of the search. Those without a comment share the one above them."""

from typing import Final

# Some bugs need a long history. Long runs use the smallest clusters, where a height is cheapest.
LONG_RUN_PROBABILITY: Final = 0.08
LONG_RUN_FACTORS: Final = (2, 4, 4, 4, 8, 8, 16, 32)

# A plug-in's schedules reflect what its author expected, so a few are replaced by general ones.
GENERAL_SCHEDULE_PROBABILITY: Final = 0.04

# A voting bug forks only if its client has most of the stake, and other bugs need an even mix.
SUSPECT_PROBABILITY: Final = 0.5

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
SMALL_NODE_COUNTS: Final = (4, 5, 6, 7)
SMALL_NODE_COUNT_WEIGHTS: Final = (3, 3, 1, 2)

# The cost of each assisting stage, relative to the campaign's ordinary scenarios. Depth is cheapest in small
# clusters, but the campaign's own sizes must keep half of the search, whatever other stages there are.
DEEP_WEIGHT: Final = 0.5
SMALL_WEIGHT: Final = 0.1
OPERAND_WEIGHT: Final = 0.1
SMALL_DEEP_WEIGHT: Final = 0.4

# Shadows triple the cost of a deep run.
DEEP_SHADOW_PROBABILITY: Final = 0.12

# A deep scenario's heights times the square of its node count: at most about a third of a second.
MAX_DEEP_LINK_HEIGHTS: Final = 80_000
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

# Just beyond the range of a byte. Rounds get longer, so their cost grows with the square of their count.
MAX_RESTART_COUNT: Final = 270
MAX_ROUND_COUNT: Final = 270

# The rounds of a height times the node count. Its messages grow with the square of both.
MAX_NODE_ROUNDS: Final = 1100

# Converts a lag in heights to a duration. With a slower protocol, the lag has fewer heights.
FAULTLESS_HEIGHT_MS: Final = 220

# Only benchmarks switch these off, to measure the gain of each (journal/search.md).
USES_DICTIONARY: Final = True
USES_SCRIPTS: Final = True

# Probes add about a third to the cost of a deep run.
DEEP_PROBE_PROBABILITY: Final = 0.3
MAX_DEEP_PARENT_NODE_COUNT: Final = 10

# A large deep scenario has the smallest of this many drawn sizes, since its cost grows with their square.
DEEP_SIZE_DRAW_COUNT: Final = 4

# Mutants go deeper, and new scenarios combine more features.
DEEP_MUTANT_SHARE: Final = 0.3

# A parent with this many rules takes about a second, and grows no further.
MAX_DEEP_RULE_COUNT: Final = 4000

# A parent has passed some conditions already, and a new scenario has other kinds of transactions.
OPERAND_PARENT_PROBABILITY: Final = 0.4

# Each variable costs two runs, and each solution one.
OPERAND_VARIABLE_COUNT: Final = 6
OPERAND_SOLUTION_COUNT: Final = 8

# A step of 1 is exact, and larger ones pass a division.
OPERAND_STEPS: Final = (1, 1, 1, 1, 1000, 1 << 20)

# For operands that were never equal, equal only in solutions, or equal in generated scenarios too. Equal
# operands can matter again when other conditions hold.
OPERAND_SOLUTION_PROBABILITIES: Final = (1.0, 0.5, 0.04)

# The share of the parents whose end state is saved, and then continued in many short ways.
CONTINUATION_PROBABILITY: Final = 0.3
CONTINUATION_COUNT: Final = 8
CONTINUATION_HEIGHTS: Final = 9
MAX_CHECKPOINT_HEIGHT: Final = 600

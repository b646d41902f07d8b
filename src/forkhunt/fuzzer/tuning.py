"""The tuning constants of the search. A comment applies to all constants up to the next comment."""

from typing import Final

from forkhunt.runtimes.work_clock import WORK_PER_SECOND

# The generators make every optional choice with one of these. So each kind of input is absent from some
# scenarios, and a frequent bug in it hides no other.
RARE_PROBABILITY: Final = 0.05
OCCASIONAL_PROBABILITY: Final = 0.2
EVEN_PROBABILITY: Final = 0.5
USUAL_PROBABILITY: Final = 0.75

# Scheduling

# The campaign's own sizes must get half of the CPU time, which the work clock only approximates.
MIN_LARGE_SHARE: Final = 0.54
# A unit exceeds its budget for this many iterations, so that every stage runs and an audit is a small part.
MIN_ITERATION_COUNT: Final = 30
# These keep a campaign on slow or looping builds within two minutes of its duration.
MAX_OVERRUN_WORK: Final = 15 * WORK_PER_SECOND
MAX_RUN_WORK: Final = 8 * WORK_PER_SECOND
# A series of a daemon ends with its unit, and the first limit would cut most of them in half.
SERIES_OVERRUN_FACTOR: Final = 3
# For costly daemons, those limits rise to these multiples of a run without faults. A stall lasts several.
MIN_OVERRUN_RUN_COUNT: Final = 2
RUN_WORK_FACTOR: Final = 8
# From this start-up of a run, scenarios share their cluster, and a unit lasts for more runs.
COSTLY_STARTUP_WORK: Final = 2 * WORK_PER_SECOND
SHARED_CLUSTER_USE_COUNT: Final = 3
SHARED_STARTUP_RUN_COUNT: Final = 10
# Deep stages start after this share of a unit, so that an unknown shallow bug gives a short candidate first.
CHEAP_HIT_SHARE: Final = 0.3
# A height of 5 nodes has a tenth of the messages of one of 16.
SMALL_NODE_COUNT_WEIGHTS: Final = {4: 3, 5: 3, 6: 1, 7: 2}

# Feedback

# Low, because the features saturate early, and mutants then find no more bugs than new scenarios.
MUTATION_PROBABILITY: Final = 0.1
# A rolling restart of more nodes would take most of a unit.
MAX_ROLLING_NODE_COUNT: Final = 7
# The share of a daemon's series that extend a parent approaches the first, and is half that at the second.
GUIDED_SERIES_SHARE: Final = 0.6
HALF_SHARE_PARENT_COUNT: Final = 20
# Beyond this many rules, a mutant loses some instead of gaining more.
MUTANT_RULE_LIMIT: Final = 150
# Enough scenarios to try most of a plug-in's schedules, for a fraction of a work unit.
BURST_SIZE: Final = 32
# After N bursts on its only suspicion, a unit runs another with the probability CERTAIN_BURST_COUNT / N.
CERTAIN_BURST_COUNT: Final = 8
# A burst that forks adds this much to N.
FORK_BURST_COUNT: Final = 1000
# The scenarios that the corpus keeps for each suspicion.
MAX_STORED_TARGET_COUNT: Final = 4
# Each variable costs two runs, and each solution one.
OPERAND_VARIABLE_COUNT: Final = 6
OPERAND_SOLUTION_COUNT: Final = 8
# A step of 1 gives an exact slope. A larger one still changes an operand that is a quotient.
OPERAND_STEPS: Final = (1, 1, 1, 1, 1, 1000, 1 << 20, 1 << 32)

# Faults

# From well below a round to several rounds.
DURATIONS_MS: Final = (30, 100, 300, 600, 1000, 2000)
# From below a block interval to a day.
SKEWS_MS: Final = (50, 500, 5000, 60_000, 3_600_000, 86_400_000)
# Converts heights to a duration. With a slower protocol, the duration has fewer heights.
FAULTLESS_HEIGHT_MS: Final = 220

# Deep scenarios

# Weights by event limit. The lower takes a third of a second, and long campaigns also draw the higher.
DEEP_EVENT_LIMIT_WEIGHTS: Final = {160_000: 30, 640_000: 1}
# Divided by the factor of a raised limit (limit_growth.py), which then adds about a tenth of work.
RAISED_LIMIT_WEIGHT: Final = 0.03
# However far the limits are raised. Beyond these, an executor needs 2 GiB, and a recovery runs out of fuel.
MAX_RAISED_EVENT_COUNT: Final = 1_300_000
MAX_RAISED_HEIGHTS: Final = 10_000
# Even in the largest cluster, a deep scenario can pass a window of 64 heights.
MIN_DEEP_HEIGHT_LIMIT: Final = 70
MIN_DEEP_HEIGHTS: Final = 12
# The number of episodes, such as a series of restarts, in one scenario.
EPISODE_COUNTS: Final = (0, 1, 1, 1, 2, 2, 3)
# In restarts or rounds: just beyond the range of a byte.
MAX_EPISODE_LENGTH: Final = 270
# Each restart reads the whole history. This many restarts times heights take about a second.
MAX_RECOVERED_HEIGHTS: Final = 100_000
# The rounds of a height times the node count. Its messages grow with the square of both.
MAX_NODE_ROUNDS: Final = 1100

"""The tuning constants of the Nerova workload. Those without a comment share the one above them."""

from typing import Final

# Only clamped timestamps are predictable, but they keep the proposers' clocks out of the blocks.
CLAMPED_CLOCK_PROBABILITY: Final = 0.06

# A forged transaction needs a Byzantine proposal, which disturbs other schedules at its height.
FORGED_PROBABILITY: Final = 0.35

# A full block or queue multiplies the cost of a short scenario.
BULK_PROBABILITY: Final = 0.1

# Bounds the work for a long scenario, whose later blocks stay empty.
MAX_TARGET_HEIGHT: Final = 5000

# Transactions then wait in mempools while the block before theirs executes.
EARLY_SUBMIT_PROBABILITY: Final = 0.15

# The share of the ledger's features that one scenario enables. A history has hundreds of transactions, so
# it enables fewer: a frequent bug would otherwise end the comparison before the state is deep.
FEATURE_DENSITIES: Final = (0.2, 0.4, 0.4, 0.7)
HISTORY_FEATURE_DENSITIES: Final = (0.0, 0.0, 0.08, 0.08, 0.2, 0.4)

# The share of the constants, small values and memo sizes that come from the builds' own comparisons.
DICTIONARY_PROBABILITY: Final = 0.25

# Just beyond a table of 1,024 or 4,096 entries. The larger hits take minutes to minimize.
PHASE_TRANSACTION_LIMITS: Final = (1100, 1100, 1100, 4300)
MIN_PHASE_TRANSACTIONS: Final = 12

# Each phase of a history ends with a few transactions on the addresses of the first ones.
MAX_REVISIT_TRANSACTIONS: Final = 10

# A phase that ignores the rate of the blocks fills the mempools.
FLOOD_PROBABILITY: Final = 0.15

# The share of the scenarios with a transaction that fails, and succeeds later with equal bytes.
RETRY_PROBABILITY: Final = 0.15

# Extreme balances and nonces make most of a history's transactions fail, so its genesis has fewer traits.
HISTORY_TRAIT_SHARES: Final = (0.0, 0.0, 0.3, 1.0)

# Clients hash every account at every height, which soon costs more than the height's messages.
MANY_ACCOUNTS_PROBABILITY: Final = 0.15

# Only rewards make the state depend on each block's round, proposer and certificate.
HISTORY_REWARD_PROBABILITY: Final = 0.35

# A condition on a large amount is only reached if the sender can pay it.
RICH_SENDER_PROBABILITY: Final = 0.6
VALID_WORKLOAD_PROBABILITY: Final = 0.5

# Most phases have plain transactions, which the fewest bugs disturb.
PHASE_ENVELOPE_PROBABILITY: Final = 0.25

# Only with a cap do the members of the validator set change often.
HISTORY_CAP_PROBABILITY: Final = 0.1

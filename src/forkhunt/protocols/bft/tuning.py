"""The tuning constants of forgeries and planned rounds. Those without a comment share the one above them."""

from typing import Final

from forkhunt.model.scenario import DiskFault

# Edits

# Most defects need one edit. A second can reach code that the first enables.
EDIT_COUNTS: Final = (1, 1, 1, 2, 2, 3)
# Off-by-one and unchecked fields are the most common defects, and a neighbor exposes both.
INTEGER_EDIT_WEIGHTS: Final = {"neighbor": 5, "alias": 2, "extreme": 2, "limit": 1, "borrow": 1}
# Adding such a power of two leaves a value equal in a small table or a narrow integer.
ALIAS_BITS: Final = (2, 3, 4, 5, 6, 7, 8, 10, 16, 31, 32, 63)
# The usual sizes of tables, queues and buffers.
CAPACITIES: Final = (2, 4, 8, 16, 32, 64, 128, 256, 512, 1024)
# Every client has the protocol's limit, and only some have a smaller one.
PROTOCOL_LIMIT_PROBABILITY: Final = 0.4
# The first values seen are those of the current height.
BORROW_INDEX_LIMITS: Final = (2, 8, 64)
# One wrong entry rarely tips a tally, so most edits change a whole group.
SIGNED_ITEM_SELECTORS: Final = ("*", "*", "*", "*", "byzantine", "honest", "0", "-1")
ITEM_SELECTORS: Final = ("*", "0", "-1", "-1", "1")
# Most checks are on single fields, so most edits go on to one.
WHOLE_CONTAINER_PROBABILITY: Final = 0.2
WHOLE_ITEM_PROBABILITY: Final = 0.2
# An edited copy next to its original tests deduplication, and many copies test a capacity.
COPY_PROBABILITY: Final = 0.4
MANY_COPIES_PROBABILITY: Final = 0.3

# Single forgeries

# Catch-up batches need no Byzantine proposer and no quorum, so one wrong check there forks at once.
FORGERY_WEIGHTS: Final = {"proposal": 6, "blocks": 7, "votes": 6, "copy": 2}
# Correct nodes reject each variant and stay as they were, so several in a row test more for the same run.
VARIANT_COUNTS: Final = (1, 2, 4, 6)
MESSAGE_EDIT_PROBABILITY: Final = 0.6
# A list without padding is still below the quorum.
PADDING_PROBABILITY: Final = 0.85
PADDING_FIRST_PROBABILITY: Final = 0.3
# How often a block is unusual: one that gets decided tests execution, and any other only carries votes.
PROPOSED_BLOCK_ANOMALY_PROBABILITY: Final = 0.9
CARRIER_BLOCK_ANOMALY_PROBABILITY: Final = 0.15
# A defect, and often an edit, makes a block invalid, which would hide its other anomalies.
ANOMALY_WEIGHTS: Final[dict[tuple[str, ...], int]] = {
    ("parent_votes",): 4,
    ("edits",): 4,
    ("parent_votes", "edits"): 1,
    ("defect",): 1,
}
# A decided block tests one anomaly, and the rules for an honest proposer's height cost nothing.
OTHER_PROPOSAL_COUNTS: Final = (0, 9, 9)
# One deceived node per client is enough, and leaves a quorum that decides the real block.
ONE_PER_CLIENT_PROBABILITY: Final = 0.7
# Real commits before the forged one, and descendants after it.
EARLIER_COMMIT_COUNTS: Final = (0, 0, 1, 1, 2, 7)
LATER_COMMIT_COUNTS: Final = (0, 0, 0, 1, 2)
# Receivers that lag execute the real commits, and their set changes, right before the forged one.
LAG_PROBABILITY: Final = 0.4
# Receivers that miss the precommits are still undecided when the batch arrives.
MISSED_PRECOMMITS_PROBABILITY: Final = 0.3
# For height offsets 0, 1 (through the next-height buffer) and 2 (beyond it).
HEIGHT_OFFSET_WEIGHTS: Final = (13, 6, 1)
# Without a Byzantine proposer, the forged block is known only to a client that accepts a wrong signer.
BYZANTINE_PROPOSER_PROBABILITY: Final = 0.7
IMPERSONATION_PROBABILITY: Final = 0.2
# Votes repeated between others, which could reset a tally or add to it.
INTERLEAVING_PROBABILITY: Final = 0.4
# Rounds that a small table or a narrow integer could confuse with round 0.
FAR_ROUNDS: Final = (1, 1, 1, 2, 4, 8, 16, 64, 256, 512, 1 << 16)
# From within the pause between heights to past the next height's first round.
LAG_DURATIONS_MS: Final = (60, 120, 160, 200, 300, 500)
# Outlasts the first round of a height, so that its retransmissions do not arrive.
FIRST_ROUND_MS: Final = 500

# Schedules

# A round costs the square of the node count, so a call plans up to this many nodes' worth of heights.
NODE_BUDGET: Final = 48
# The other schedules test more, but only this one needs no stake on the faulty client.
MINORITY_COMMIT_PROBABILITY: Final = 0.25
# How its observers enter the height. After the round, they read all of it from their buffers.
OBSERVER_ENTRY_WEIGHTS: Final = {"on_time": 1, "during_round": 2, "after_round": 3, "by_batch": 4}
# Powers that changed just before a height test which set a client uses.
STAKE_SHIFT_PROBABILITY: Final = 0.4
STAKE_SHIFT_DELAYS: Final = (1, 2, 2, 2, 2, 3)
AFTER_TRANSACTION_PROBABILITY: Final = 0.3
SHIFTED_ORDER_PROBABILITY: Final = 0.7
# A prefix keeps the meaning of the node order. Otherwise a group misses its threshold by the least weight.
PREFIX_GROUP_PROBABILITY: Final = 0.15
SHIFTED_PREFIX_GROUP_PROBABILITY: Final = 0.8
# Each attempt skips one more node of the order, so many would lose its meaning.
TIGHT_GROUP_ATTEMPTS: Final = 3
# How the quorum and the minority differ. A lock bug needs its client in the quorum, and a tally bug outside.
ORDER_WEIGHTS: Final = {"client_first": 3, "client_last": 5, "heaviest_first": 3, "random": 9}
# In a split round. If the threshold is too low, two halves of the honest power are the likeliest to reach it.
HALVED_QUORUM_PROBABILITY: Final = 0.25

# The rounds of a height. Two earlier rounds give every order of two locks, and more give longer chains.
EARLIER_ROUND_COUNT_WEIGHTS: Final = (28, 20, 34, 13, 5)
EARLIER_ROUND_WEIGHTS: Final = {"below_quorum": 7, "idle": 1}
DECIDING_ROUND_WEIGHTS: Final = {"commit": 26, "split": 11, "below_quorum": 3}
LATER_ROUND_COUNT_WEIGHTS: Final = (60, 25, 10, 5)
LATER_ROUND_WEIGHTS: Final = {"idle": 2, "below_quorum": 2, "conflicting_proposal": 2}
# Earlier locks keep nodes out of the other deciding rounds.
SHORT_COUNT_WEIGHTS: Final = (75, 20, 5)
# Idle rounds that take the round number, or the log, past a small capacity. They are slow.
IDLE_RUN_PROBABILITY: Final = 0.04
IDLE_RUN_LENGTHS: Final = (3, 4, 4, 7, 8, 8, 15, 16, 32)
# A third of the rounds have a Byzantine proposer, so this many idle ones usually reach the next.
MAX_WAITING_ROUNDS: Final = 3
# Lockers that enter the height late read its first messages from their buffers.
LATE_ENTRY_PROBABILITY: Final = 0.25

# One deviating locker is enough, so cohorts with different histories test several in one run.
COHORT_COUNTS: Final = (1, 1, 2, 3, 4)
# What a cohort sees of a prevote quorum: see `View`. Locks drive most of the state.
VIEW_WEIGHTS: Final = {"lock": 8, "valid": 2, "stale": 1, "votes": 1, "proposal": 2, "nothing": 3}
# The minority must stay free to vote for another block, so it rarely has the earlier locks.
MINORITY_LOCKS_PROBABILITY: Final = 0.12
# Without a quorum, a round tests thresholds and false justifications.
PREVOTE_QUORUM_PROBABILITY: Final = 0.85
# Byzantine precommits that leave a block just short of a decision.
SHORT_PRECOMMITS_PROBABILITY: Final = 0.5
SHORT_CERTIFICATE_PROBABILITY: Final = 0.3
# How often a Byzantine proposer returns to an earlier block, by the kind of round.
REUSE_PROBABILITIES: Final = {"below_quorum": 0.25, "commit": 0.75, "conflicting_proposal": 0.85}
JUSTIFICATION_PROBABILITY: Final = 0.9
LAST_QUORUM_PROBABILITY: Final = 0.7
# Proposals with a false valid round, which go before the real one.
CLAIM_COUNTS: Final = (0, 1, 2, 4)
# A prevote quorum of an old round that completes only during the conflicting proposal.
LATE_QUORUM_PROBABILITY: Final = 0.4
# Nodes that miss a round's precommits must skip ahead.
SKIP_PROBABILITY: Final = 0.2
# Without nil prevotes, the Byzantine nodes can still prevote in that round later.
NIL_PREVOTES_PROBABILITY: Final = 0.5
# Anomalies derail a plan, so they are rare, except in a round that correct nodes leave undecided anyway.
PLANNED_ANOMALY_PROBABILITY: Final = 0.04
VOTE_NOISE_PROBABILITY: Final = 0.3

# Crashes

# The probability that a cohort crashes in a round. Some heights have none, so that crashes hide nothing.
CRASH_PROBABILITIES: Final = (0, 0, 0, 0.3, 0.6, 0.9, 0.9)
# One late locker ruins a commit, and the minority carries the later rounds, so both crash less.
CRASH_BEFORE_LOCK_PROBABILITY: Final = 0.3
MINORITY_CRASH_FACTOR: Final = 0.15
# A second recovery reads what the first left.
CRASH_COUNTS: Final = (1, 1, 1, 2, 2, 3)
CRASH_POINTS: Final = ("prevote", "precommit", "precommit", "sync", "write", "write")
# A round has a few records to log, and a decision a few more.
FILE_OPERATION_SKIPS: Final = (0, 0, 1, 2, 3, 4)
DECISION_SKIPS: Final = (3, 3, 3, 4, 5)
# After a vote or a sync little is unsynced. At a write, the part that survives decides the outcome.
CRASH_DISKS: Final[tuple[DiskFault, ...]] = ("lose", "lose", "tear", "cache")
WRITE_CRASH_DISKS: Final[tuple[DiskFault, ...]] = ("lose", "tear", "tear", "tear", "keep", "keep", "cache")
# A node that stays down until after the round's timeouts needs retransmissions, which are slow.
DOWN_TIMES_MS: Final = (1, 20, 150)
# Lockers that decide too, and crash while they record it.
INTERRUPTED_DECISION_PROBABILITY: Final = 0.14
# In a split round, a restart between two proposals tests for a second vote.
SPLIT_CRASH_POINTS: Final = (None, None, "prevote", "prevote", "precommit", "sync")
# A restart loses stored messages, so they arrive again this much later.
REDELIVERY_MS: Final = 100

# Timing, for the default network and timeouts of at least 200 ms

# Exceeds the spread of one timeout among the nodes, and stays below the next timeout.
LATE_MESSAGE_MS: Final = 80
# In a split round, the first side votes, crashes and restarts within this time.
SPLIT_MS: Final = 220
SPLIT_DOWN_MS: Final = 70
SPLIT_DROP_MS: Final = 180
# The last round's precommits have this long to decide, before a catch-up batch ends the height.
CONCLUSION_MS: Final = 250

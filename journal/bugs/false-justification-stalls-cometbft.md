# A false justification stalled the correct CometBFT build

Date: 2027-01-09

**Found by** a model developer, in one of 6,912 generated scenarios with an honest stake of 0.1%.

**How it showed.** Correct Tendermint builds got a blocking stall. A cluster of CometBFT failed every round, and one of Malachite finished.

**Cause.** CometBFT counts a validator's second vote only for a value that a peer claims to have a quorum, and takes one claim per peer and round.
In the adapter, only a proposer claims. A Byzantine proposer spent its claim on a false justification, so its later true one was ignored.
The only other node with that quorum rarely proposed. CometBFT's own reactor would have had the claim from that node at once.

**Fix.** The adapter makes each value's claim as a peer of its own.

**Cost.** The CometBFT build's digest changes.

**Test.** `tests/tendermint/test_false_justification.py`, which has that scenario reduced to four rules.

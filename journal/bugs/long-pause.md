# One long pause accused every correct client

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**How it showed.** A submitted scenario paused 24 of 64 correct nodes for two hours. Each client got the blocking report "output
exceeds the capacity of a run", in later releases too.

**Cause.** The other nodes retransmit, and a pause or a hold kept every message. At 4 million pending events, the node with the most output was blamed.

**Fix.** Above 1 million pending events, a message that would wait for over a second is lost, as a real socket buffer would lose it.
The fault model allows any message to be lost. A run that uses up a capacity after an hour or 20,000 heights blames nobody, and is
[truncated](truncated-runs.md).

**Cost.** A scenario with that many waiting messages runs differently. A flood that only a long pause receives is not seen before it
has 8 million messages.

**Tests.** `tests/simulator/test_capacity.py`.

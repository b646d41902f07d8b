# Builds that all halted after a fault did not block

**Found by** a model audit of the code. Two stalls of etcd had been traced to a safety bug on which the gate did not block.

**How it showed.** If every build halted forever after a restart, the report had the reason `protocol`, and the verdict was `clean`.

**Cause.** A stall blocked only if another build finished, if it needed no fault, or if it needed the loss of unsynced writes.

**Fix.** The scenario's crashes, pauses and network faults also run on a default cluster of honest nodes. It blocks if it stalls with
two timings, with twice the time and a further minute, and finishes without the faults. The report names all builds.

Transactions are the hard part. Of about 5,000 generated scenarios each for correct Nerova and Raft builds, and 513 for Tendermint,
none stalled in this form without transactions. With them, one each of Nerova and Raft did, by changing validators. So transactions stay only
if the cluster needs them to advance, or reports weights that never change.

**What remains.** A shared halt that needs a Byzantine node, a wrong clock, a changed validator set or an unusual genesis cannot be told
from a stall of the protocol. It blocks only with `blocking_reports`. The two stalls of etcd were not tried again.

**Cost.** Three more runs for each stall of the protocol.

**Tests.** `tests/simulator/test_stall_blame.py`.

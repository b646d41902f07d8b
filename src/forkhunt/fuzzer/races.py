"""What a daemon's scenario adds while a thread is suspended (journal/decisions/thread-suspensions.md)."""

from random import Random
from typing import Final

from forkhunt.fuzzer.faults import generate_disk_fault
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.model.node_rules import RESUME_EVENT
from forkhunt.model.scenario import Crash, Match

# While one thread is suspended, the others need a CPU.
CPU_COUNTS: Final = (2, 4, 4)
# The other threads finish their work at hand, a periodic task runs, or a timeout expires.
SUSPENSION_DURATIONS_MS: Final = (1, ROUND_MS // 25, ROUND_MS // 8, ROUND_MS // 8, ROUND_MS // 3, ROUND_MS)


def create_start(node: int, restart_count: int) -> Match:
    """Return the start of a process. A first start only initializes, but a restart also recovers."""
    if restart_count:
        return Match(senders=(node,), restarts=restart_count, path="*")
    return Match(senders=(node,), type="finalize")


def create_resumption_crash(random: Random, node: int, restart_count: int, skip: int) -> Crash:
    """The crash keeps what the other threads have done, and the suspended one has not."""
    at = Match(senders=(node,), restarts=restart_count, event=RESUME_EVENT, skip=skip)
    return generate_disk_fault(random, Crash(at=at, nodes=(node,), down_ms=1))

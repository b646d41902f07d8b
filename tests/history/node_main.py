"""The `forkhunt` command, with clocks that a signal makes jump, and optionally a broken variant."""

import os
import random
import signal
import sys
import time

VARIANT_VARIABLE = "HISTORY_VARIANT"
SEGMENT_SIZE_VARIABLE = "HISTORY_SEGMENT_SIZE"
CLOCK_SIGNAL = signal.SIGURG
MAX_WALL_OFFSET_S = 10 * 365 * 86400
# Long enough to end every lease.
MONOTONIC_JUMP_S = 3600


def install_wrong_clocks() -> None:
    """Each `CLOCK_SIGNAL` moves the wall clock either way, and the monotonic clock forward."""
    get_wall_time, get_monotonic_time = time.time, time.monotonic
    generator = random.Random(0)
    offsets = {"wall": 0.0, "monotonic": 0.0}

    def move_clocks(*_: object) -> None:
        offsets["wall"] = generator.uniform(-MAX_WALL_OFFSET_S, MAX_WALL_OFFSET_S)
        offsets["monotonic"] += MONOTONIC_JUMP_S

    time.time = lambda: get_wall_time() + offsets["wall"]
    time.monotonic = lambda: get_monotonic_time() + offsets["monotonic"]
    signal.signal(CLOCK_SIGNAL, move_clocks)


def run_node() -> None:
    install_wrong_clocks()
    from forkhunt.cli.main import main

    if sys.argv[1] == "worker":
        from history.recording_worker import record_acknowledgements

        record_acknowledgements()
    if sys.argv[1] == "coordinator":
        from cluster.fake_engine import accept_fake_scenarios

        accept_fake_scenarios()
    if segment_size := os.environ.get(SEGMENT_SIZE_VARIABLE):
        from forkhunt.cluster.storage import sealing

        sealing.SEGMENT_SIZE = int(segment_size)
    if variant := os.environ.get(VARIANT_VARIABLE):
        from history.broken_variants import VARIANTS

        VARIANTS[variant]()
    main()


if __name__ == "__main__":
    run_node()

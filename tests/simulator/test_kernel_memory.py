"""The kernel does not keep the pages of its longest run."""

from forkhunt.simulator.memory import TRIM_INTERVAL, KernelMemory


def test_pages_of_old_records_are_freed_and_their_neighbors_persist():
    memory = KernelMemory()
    freed_tables = [memory.arena[: 1 << 20], memory.records[10_000:20_000].view("u1")]
    kept_tables = [memory.events[-1:].view("u1"), memory.selection[:1].view("u1"), memory.seen_features]
    for table in freed_tables + kept_tables:
        table[:] = 1
    for _ in range(TRIM_INTERVAL):
        memory.reset_state()
    assert not any(table.any() for table in freed_tables)
    assert all(table.all() for table in kept_tables)

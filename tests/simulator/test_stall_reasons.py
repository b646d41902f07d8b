"""Which builds a stall names, on clients whose whole behavior is a few lines."""

import pytest
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_send, encode_timer, encode_write

from forkhunt.engine.local import LocalEngine
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Drop, Match, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.simulator.run import derive_seed
from forkhunt.simulator.simulator import Simulator

CRASH = Crash(at=Match(time_ms=50), nodes=(0, 1, 2))
UNREACHED_DROP = Drop(at=Match(height=7))


def create_dialect(message_type):
    """Return a client that finalizes once it has both other nodes' messages, in its own dialect."""

    def run_step(item, senders={}):  # noqa: B006
        if item.kind == abi.START:
            senders[item.node] = set()
            return [encode_send(message_type=message_type)]
        if item.kind == abi.MESSAGE and item.payload[0] == message_type:
            senders[item.node].add(item.argument)
        return [encode_finalization(1, b"v")] if len(senders[item.node] - {item.node}) == 2 else []

    return run_step


def create_store(*, syncs, needs_file=True):
    """Return a client that finalizes after 100 ms, or after a restart if it still has its file."""
    has_file = {}

    def run_step(item):
        if item.kind == abi.START and item.time_ms == 0:
            has_file[item.node] = not needs_file
            return [
                encode_write(0, 0, b"data"),
                *[abi.encode_record(abi.SYNC, 0, b"")] * syncs,
                encode_timer(0, 100),
            ]
        has_file[item.node] |= item.kind == abi.FILE and b"data" in item.payload
        is_ready = item.kind == abi.TIMER or (item.kind == abi.START and has_file[item.node])
        return [encode_finalization(1, b"v")] * is_ready

    return run_step


def report_stalls(scripts, clients, *rules, byzantine=(), heights=1):
    runtimes = {name: ScriptedRuntime(script) for name, script in scripts.items()}
    for runtime in runtimes.values():
        runtime.has_protocol_timers = False
    engine = LocalEngine(Simulator(load_protocol("nerova"), runtimes))
    scenario = Scenario(
        version=1,
        protocol="nerova",
        heights=heights,
        clients=clients,
        stakes=(1,) * len(clients),
        rules=rules,
        byzantine=byzantine,
    )
    return engine, engine.run_scenarios([encode_scenario(scenario)], ()).reports


def test_mixed_cluster_that_halts_without_a_fault_blocks_and_names_both_builds():
    scripts = {"a": create_dialect(2), "b": create_dialect(3)}
    # This rule stalls each build alone, but the mixed cluster does not need it.
    engine, (report,) = report_stalls(scripts, ("a", "a", "b"), Drop(), UNREACHED_DROP)
    assert (report.client, report.suspects, report.is_blocking) == (None, ("a", "b"), True)
    assert "together they halt without any fault" in report.message
    assert decode_scenario(report.scenario, engine.simulator.protocol).rules == ()


class CollidingRuntime(ScriptedRuntime):
    """Its nodes finalize after 500 ms. With seed 0, a message of `collision_type` delays that."""

    has_protocol_timers = False

    def __init__(self, message_type, collision_type, delay_ms):
        super().__init__(self.run_step)
        self.message_type, self.collision_type, self.delay_ms = message_type, collision_type, delay_ms
        self.colliding_seeds, self.is_colliding = {derive_seed(0, node, 0) for node in range(4)}, False

    def start(self, seed):
        self.is_colliding = seed in self.colliding_seeds
        return super().start(seed)

    def run_step(self, item):
        if item.kind == abi.START:
            return [encode_send(message_type=self.message_type), encode_timer(0, 500)]
        if item.kind == abi.MESSAGE and item.payload[0] == self.collision_type and self.is_colliding:
            return [encode_timer(0, self.delay_ms)]
        return [encode_finalization(1, b"v")] * (item.kind == abi.TIMER)


@pytest.mark.parametrize(("delay_ms", "is_blocking"), [(20_000, False), (10**9, True)])
@pytest.mark.parametrize("message_types", [(2, 3), (2, 2)], ids=["mixed_cluster", "every_cluster"])
def test_halt_without_a_fault_in_one_timing_blocks_only_if_it_lasts(message_types, delay_ms, is_blocking):
    runtimes = {
        "a": CollidingRuntime(*message_types, delay_ms),
        "b": CollidingRuntime(*reversed(message_types), delay_ms),
    }
    engine = LocalEngine(Simulator(load_protocol("nerova"), runtimes))
    scenario = Scenario(version=1, protocol="nerova", heights=1, clients=("a", "b") * 2, stakes=(1,) * 4)
    (report,) = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert report.is_blocking == is_blocking


def test_halt_after_the_loss_of_unsynced_data_blocks_although_every_build_has_it():
    scripts = {"a": create_store(syncs=False), "b": create_store(syncs=False)}
    engine, (report,) = report_stalls(scripts, ("a", "a", "b"), Drop(), CRASH)
    assert (report.key, report.client, report.is_blocking) == ("data loss in a", "a", True)
    minimized = decode_scenario(engine.minimize_report(report).minimized_scenario, engine.simulator.protocol)
    assert [type(rule) for rule in minimized.rules] == [Crash]


def test_stall_beyond_the_fault_budget_names_no_build():
    scripts = {name: create_store(syncs=True, needs_file=name == "a") for name in "abc"}
    wipe = Crash(at=CRASH.at, nodes=CRASH.nodes, disk="wipe")
    _, (report,) = report_stalls(scripts, ("a", "a", "b"), wipe, byzantine=(1, 2))
    assert (report.named_clients, report.is_blocking) == ((), False)


def test_halt_after_a_wipe_does_not_block():
    scripts = {"a": create_store(syncs=True), "b": create_store(syncs=True)}
    _, (report,) = report_stalls(scripts, ("a", "a", "b"), Crash(at=CRASH.at, nodes=CRASH.nodes, disk="wipe"))
    assert (report.named_clients, report.is_blocking) == ((), False)


@pytest.mark.parametrize(
    ("stalling", "finishing", "expected"),
    [("a", "bc", ["a"]), ("a", "b", ["a"]), ("ab", "c", ["a", "b"]), ("ab", "cde", ["a", "b"])],
)
def test_stall_under_faults_names_the_builds_that_have_it_alone_whatever_their_number(
    stalling, finishing, expected
):
    scripts = {name: create_store(syncs=True, needs_file=name in stalling) for name in stalling + finishing}
    _, reports = report_stalls(scripts, ("a", "a", "b"), Crash(at=CRASH.at, nodes=CRASH.nodes, disk="wipe"))
    assert [(report.named_clients, report.is_blocking) for report in reports] == [
        ((*names,), True) for names in expected
    ]


@pytest.mark.parametrize(("value", "expected_count"), [(b"v", 1), (b"", 0)])
def test_empty_values_do_not_count_as_compared(value, expected_count):
    runtimes = {name: ScriptedRuntime(lambda _: [encode_finalization(1, value)]) for name in "ab"}
    scenario = Scenario(version=1, protocol="nerova", heights=1, clients=("a", "b"), stakes=(1, 1))
    result = Simulator(load_protocol("nerova"), runtimes).run(scenario)
    assert result.compared_counts == {"a": expected_count, "b": expected_count}

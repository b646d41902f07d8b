"""The rules `isolate` and `expire`."""

from scripted_runtime import encode_send, encode_timer, run_script

from forkhunt.model import abi
from forkhunt.model.scenario import Expire, Inject, Isolate, Match

ISOLATION = Isolate(nodes=(0,), duration_ms=499)


def list_inputs(inputs, node, kind):
    return [(item.time_ms, item.argument) for item in inputs if (item.node, item.kind) == (node, kind)]


def set_timers(item):
    delays_ms = {0: 300, 1: 200, 2: 900, 3: 1} if item.kind == abi.START else {}
    return [encode_timer(timer, delay_ms) for timer, delay_ms in delays_ms.items()]


def test_isolation_holds_timeouts_and_releases_them_by_deadline():
    _, inputs = run_script(set_timers, ISOLATION)
    assert list_inputs(inputs, 0, abi.TIMER) == [(1, 3), (500, 1), (500, 0), (900, 2)]
    assert list_inputs(inputs, 1, abi.TIMER) == [(1, 3), (200, 1), (300, 0), (900, 2)]


def test_running_timer_expires_once_at_the_time_of_the_rule():
    times_ms = {2: (50, 60), 0: (400,), 5: (70,)}
    rules = [
        Expire(at=Match(time_ms=time_ms), nodes=(0,), timer=timer)
        for timer in times_ms
        for time_ms in times_ms[timer]
    ]
    _, inputs = run_script(set_timers, ISOLATION, *rules)
    assert list_inputs(inputs, 0, abi.TIMER) == [(1, 3), (50, 2), (400, 0), (500, 1)]


def test_isolated_node_sends_nothing_and_receives_only_injected_messages():
    def broadcast(item):
        return {
            abi.START: [encode_send()] * (item.node > 0),
            abi.MESSAGE: [encode_send()] * (item.node == 0),
        }[item.kind]

    injection = Inject(at=Match(time_ms=100), sender=2, receivers=(0,), data="00")
    _, inputs = run_script(broadcast, ISOLATION, injection)
    assert list_inputs(inputs, 0, abi.MESSAGE) == [(110, 2)]
    assert list_inputs(inputs, 1, abi.MESSAGE) == [(10, 2)]

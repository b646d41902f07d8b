"""Confirms that one build votes or decides alone on equal inputs.

A crash within a step cuts each build's file operations at another point, so builds that conform can recover
different states. Between steps, everything that a build has published is durable, and they cannot.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec import structs

from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import Crash, Match, Rule, Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.result import ClientFailure, NodeCrash, RunResult
from forkhunt.simulator.rule_table import is_timed
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.substitution import replace_client


class ConfirmedDeviation(NamedTuple):
    """A run of `scenario` with shadows shows `deviation`."""

    scenario: Scenario
    deviation: Deviation


def _is_crash_within_step(rule: Rule, node: int) -> bool:
    return isinstance(rule, Crash) and node in rule.nodes and not is_timed(rule)


def has_equal_inputs(result: RunResult, evidence: Deviation | ClientFailure) -> bool:
    """Test whether, up to `evidence` in `result`, its node has crashed only between steps."""
    return not any(crash.is_within_step for crash in list_earlier_crashes(result, evidence))


def list_earlier_crashes(result: RunResult, evidence: Deviation | ClientFailure) -> list[NodeCrash]:
    """Return the crashes of the node of `evidence` that do not follow it, in the run with shadows."""
    crashes = (crash for crash in result.shadow_crashes if crash.node == evidence.node)
    return [crash for crash in crashes if crash.time_ms <= evidence.time_ms]


def list_leading_deviations(deviations: Iterable[Deviation]) -> list[Deviation]:
    """Return the first vote or decision of each node, height and pair of sides. Others are its effects."""
    leading: dict[object, Deviation] = {}
    for item in deviations:
        if item.is_consensus:
            leading.setdefault((item.node, item.height, item.clients, item.other_clients), item)
    return list(leading.values())


def list_confirmed_deviations(
    scenario: Scenario, result: RunResult, *, of_shadows: bool = False
) -> Iterator[Deviation]:
    """Yield the leading votes and decisions that at most half of the builds would make.

    `of_shadows` adds those that only a shadow makes, or only a shadow omits.
    """
    votes = (item for item in result.shadow_deviations if of_shadows and not item.behavior.is_other_decision)
    for deviation in (*list_leading_deviations(result.deviations), *votes):
        is_own = len(deviation.clients) <= len(deviation.other_clients)
        if (is_own or of_shadows) and has_equal_inputs(result, deviation):
            yield deviation


def move_crashes_between_steps(simulator: Simulator, scenario: Scenario, node: int) -> Scenario:
    """Return `scenario` in which `node` crashes after each step in which it crashed."""
    if not any(_is_crash_within_step(rule, node) for rule in scenario.rules):
        return scenario
    times_ms: list[int] = []

    def record_crash(step: TraceStep) -> None:
        if step.node == node and step.has_crashed:
            times_ms.append(step.time_ms)

    result = run_with_shadows(simulator, scenario, (node,), on_step=record_crash)
    rules, fired = [], []
    for index, rule in enumerate(scenario.rules):
        if isinstance(rule, Crash) and _is_crash_within_step(rule, node):
            fired += [rule] if index in result.fired_rules else []
            rule = structs.replace(rule, nodes=tuple(other for other in rule.nodes if other != node))
        if not isinstance(rule, Crash) or rule.nodes:
            rules.append(rule)
    fired.sort(key=lambda rule: rule.at.height or 0)
    for rule, time_ms in zip(fired, times_ms, strict=False):
        rules.append(structs.replace(rule, at=Match(time_ms=time_ms + 1), nodes=(node,)))
    return structs.replace(scenario, rules=tuple(rules))


def list_suspects(clients: Sequence[str], other_clients: Sequence[str]) -> tuple[str, ...]:
    """Return the smaller of two sides that disagree, or both if they are equally large."""
    if len(clients) == len(other_clients):
        return tuple(sorted({*clients, *other_clients}))
    return tuple(sorted(clients if len(clients) < len(other_clients) else other_clients))


def get_minority_client(deviation: Deviation) -> str:
    """Return a build of the smaller side: of those that produce the output, or else of those that do not."""
    is_majority = len(deviation.clients) > len(deviation.other_clients)
    return deviation.other_clients[0] if is_majority else deviation.client


def confirm_deviation(
    simulator: Simulator, scenario: Scenario, deviation: Deviation
) -> ConfirmedDeviation | None:
    """Return a variant of `scenario` in which the node of `deviation` runs a suspect and still deviates.

    Two builds tie when a third has stopped being compared, so a deviation with a majority is preferred.
    """
    restarts = (rule for rule in scenario.rules if isinstance(rule, Crash) and deviation.node in rule.nodes)
    node_clients = {scenario.clients[deviation.node], *(rule.client for rule in restarts)}
    first, tie = get_minority_client(deviation), None
    has_absent_build = (
        len(deviation.clients) == len(deviation.other_clients) < len(simulator.client_names) / 2
    )
    for client in (first, deviation.other_clients[0]) if has_absent_build else (first,):
        variant = (
            scenario
            if client == deviation.client and client in node_clients
            else replace_client(scenario, (deviation.node,), client)
        )
        variant = move_crashes_between_steps(simulator, variant, deviation.node)
        # An earlier deviation of that build must not stand in for this one.
        for confirmed in sorted(
            list_confirmed_deviations(variant, run_with_shadows(simulator, variant)),
            key=lambda item: (item.behavior != deviation.behavior, item.height != deviation.height),
        ):
            if confirmed.client == client and confirmed.is_minority:
                return ConfirmedDeviation(variant, confirmed)
            if confirmed.client == client:
                tie = tie or ConfirmedDeviation(variant, confirmed)
    return tie

"""Finds the faulty output of an old run, and tests whether the current builds still make it.

A build that an unrelated change takes off the old run omits every later output, the faulty one too. So an
omission counts only if the build has followed the run up to that output (journal/test-of-a-fix.md).
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import Final, Literal, NamedTuple

from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import Violation
from forkhunt.observers.node_outputs import BuildOutputs, Output
from forkhunt.observers.symptoms import compare_values, is_fork
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, Hit
from forkhunt.simulator.run import NEVER, get_crashing_nodes
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import list_needed_violations
from forkhunt.triage.succession import NodeComparison, Succession

# For each client on each side. A shadow can leave the run on a node that proposes, and follow it on another.
_COMPARED_NODE_COUNT: Final = 4

# Finalized values by node and client name.
_Values = dict[tuple[int, str], bytes]


class OutputCheck(NamedTuple):
    """What the current builds do with a faulty output.

    - "repeated": `clients` still make it.
    - "disputed": they disagree there in another way, or one fails. `clients` are the likeliest at fault.
    - "uncontested": all make it, and no build descends from one that did not.
    - "corrected": every build that can descend from the faulty one reaches `output`, and does not make it.
    - "unknown": the inputs of the old run show none of these.
    """

    outcome: Literal["repeated", "disputed", "uncontested", "unknown", "corrected"]
    clients: tuple[str, ...] = ()
    output: Output | None = None


UNKNOWN: Final = OutputCheck("unknown")


def _find_finalization(build: BuildOutputs, height: int) -> Output | None:
    outputs = (item for item in build.outputs.values() if (item.kind, item.height) == (abi.FINALIZE, height))
    return next(outputs, None)


def _decode_finalization(build: BuildOutputs, height: int) -> Finalization | None:
    output = _find_finalization(build, height)
    return decode_finalization(output.node, output.client, output.payload) if output else None


def _find_value(build: BuildOutputs, height: int) -> bytes | None:
    report = _decode_finalization(build, height)
    return report.value if report else None


def _list_votes(build: BuildOutputs, end_time_ms: int) -> set[int]:
    """Return the digests of the votes and finalizations of `build` before `end_time_ms`."""
    return {key for key, item in build.outputs.items() if item.payload and item.time_ms < end_time_ms}


def _list_times(build: BuildOutputs) -> dict[int, int]:
    """Return the time of each output, by digest. An output can be faulty only because it is early."""
    return {key: item.time_ms for key, item in build.outputs.items()}


def _select_nodes(scenario: Scenario, nodes: Iterable[int]) -> list[int]:
    by_client: dict[str, list[int]] = {}
    for node in nodes:
        by_client.setdefault(scenario.clients[node], []).append(node)
    return [node for group in by_client.values() for node in group[:_COMPARED_NODE_COUNT]]


def _create_repetition(clients: Iterable[str]) -> OutputCheck | None:
    names = tuple(sorted(set(clients)))
    return OutputCheck("repeated", names) if names else None


def _confirm_correction(run_trial: Callable[[int], OutputCheck]) -> OutputCheck:
    """Return the check of trial 0. A correction must also hold with other random numbers and clocks.

    A rebuild can derive other values from the same ones, and so omit a faulty output that depends on them.
    """
    first = run_trial(0)
    if first.outcome != "corrected":
        return first
    checks = map(run_trial, range(1, tuning.RESEEDED_SHADOW_COUNT + 1))
    return next((check for check in checks if check.outcome != "corrected"), first)


class OutputChecker:
    """Checks the old run of the scenario `encoded`, with its recorded `inputs`. `suspects` are old names."""

    def __init__(
        self, succession: Succession, encoded: bytes, inputs: bytes, suspects: Collection[str]
    ) -> None:
        self._succession, self._lineage = succession, succession.lineage
        self._encoded, self._inputs, self._suspects = encoded, inputs, set(suspects)
        self._is_comparable = succession.simulator.protocol.has_comparable_outputs

    def check_divergence(self, hit: Hit) -> OutputCheck:
        """Check the violations that the fork `hit` needs, or else its finalized values."""
        simulator, sides = self._succession.old_simulator, hit.divergence.sides
        violations = list_needed_violations(simulator, hit)
        if violations := [item for item in violations if item.client in self._suspects] or violations:
            return self.check_violations(violations)
        is_forking = is_fork(simulator.protocol, hit.divergence)
        if self._is_comparable and not is_forking:
            nodes = [node for side in sides for node in _select_nodes(hit.scenario, side.nodes)]
            height = hit.divergence.height
            return _confirm_correction(
                lambda trial: self._check_values(self._compare_nodes(nodes, trial), height)
            )
        # Without comparable outputs, either side of a difference in execution can be the faulty one.
        clients = self._suspects if is_forking and self._suspects else hit.scenario.clients
        nodes = [node for node, client in enumerate(hit.scenario.clients) if client in clients]
        return self._check_all_outputs(self._compare_nodes(nodes).values())

    def check_restarts(self, hit: Hit) -> OutputCheck:
        """Check the values of `hit` on nodes that restart into the current builds just before its height.

        A build may be unable to read another's files, so this can only show a correction.
        """
        divergence, protocol = hit.divergence, self._succession.simulator.protocol
        # After a crash, the fault can be in a write or a recovery that this restart would replace.
        is_testable = self._is_comparable and divergence.height > 1 and not get_crashing_nodes(hit.scenario)
        if is_testable and not is_fork(protocol, divergence):
            for node in (
                node for side in divergence.sides for node in _select_nodes(hit.scenario, side.nodes)
            ):
                check = _confirm_correction(partial(self._check_restart, divergence, node))
                if check.outcome == "corrected":
                    return check
        return UNKNOWN

    def check_violations(self, violations: Sequence[Violation]) -> OutputCheck:
        """Check the votes or decisions with which nodes broke a safety rule."""
        return _confirm_correction(partial(self._check_violations, violations))

    def check_deviation(self, deviation: Deviation) -> OutputCheck:
        """Check an output that only some old builds make. Either those or the others are faulty."""
        return _confirm_correction(partial(self._check_deviation, deviation))

    def check_failure(self, failure: ClientFailure) -> OutputCheck:
        """Check whether a build that can descend from the failed one fails as it did."""
        return _confirm_correction(partial(self._check_failure, failure))

    def _check_restart(self, divergence: Divergence, node: int, trial: int) -> OutputCheck:
        succession, height = self._succession, divergence.height
        expected_values = {side.value for side in divergence.sides}
        comparisons: dict[int, NodeComparison] = {}
        for digest in dict.fromkeys(
            [*succession.old_digests.values(), *succession.simulator.digests.values()]
        ):
            item = succession.compare_restart(self._encoded, self._inputs, node, height, digest, trial)
            # The old builds must have executed the block of the old run as they did there.
            if item is None or {_find_value(build, height) for build in item.old.values()} != expected_values:
                return UNKNOWN
            # A build that has discarded the files catches up later, by other code.
            outputs = (_find_finalization(build, height) for build in (item.actual, *item.old.values()))
            if len({output and output.time_ms for output in outputs}) > 1:
                return UNKNOWN
            # If an old build has another value on these files, the fault is in its own.
            shadows = (item.old[name] for name, key in succession.old_digests.items() if key == digest)
            if any(_find_value(shadow, height) != _find_value(item.actual, height) for shadow in shadows):
                return UNKNOWN
            if item.new:
                # The evidence is the output of an old build with another value.
                value = _find_value(item.actual, height)
                faulty = next(build for build in item.old.values() if _find_value(build, height) != value)
                comparisons[len(comparisons)] = item._replace(actual=faulty)
        return self._check_values(comparisons, height, is_of_shadows=True)

    def _check_violations(self, violations: Sequence[Violation], trial: int) -> OutputCheck:
        comparisons = self._compare_nodes((violation.node for violation in violations), trial)
        checks = [self._check_violation(comparisons[item.node], item) for item in violations if comparisons]
        outcomes = ["repeated", "unknown", "corrected"]
        return min(checks, key=lambda check: outcomes.index(check.outcome), default=UNKNOWN)

    def _check_deviation(self, deviation: Deviation, trial: int) -> OutputCheck:
        comparisons = self._compare_nodes([deviation.node], trial)
        if deviation.behavior.kind == "different_value" or not comparisons:
            return self._check_values(comparisons, deviation.height, is_of_shadows=True)
        comparison = comparisons[deviation.node]
        # The output can be that of a shadow.
        actual, old, new = comparison = comparison._replace(actual=comparison.old[deviation.client])
        faulty = {key for key, item in actual.outputs.items() if item.payload == deviation.payload}
        if not faulty:
            return UNKNOWN
        makers = [name for name in new if faulty <= new[name].outputs.keys()]
        dissenters = [name for name in old if not faulty <= old[name].outputs.keys()]
        if not makers:
            return self._check_omission(comparison, faulty, deviation.time_ms, deviation.clients)
        if len(makers) < len(new):
            others = new.keys() - makers
            return OutputCheck("repeated", tuple(sorted(makers if len(makers) <= len(others) else others)))
        return OutputCheck("corrected" if self._is_contested(dissenters) else "uncontested")

    def _check_failure(self, failure: ClientFailure, trial: int) -> OutputCheck:
        successors = self._lineage.list_successors(failure.client)
        if (comparison := self._compare_nodes([failure.node], trial).get(failure.node)) is None:
            return UNKNOWN
        _, old, new = comparison
        if (actual := old[failure.client]).failure is None:
            return UNKNOWN
        if repetition := _create_repetition(
            name for name in successors if new[name].failure == actual.failure
        ):
            return repetition
        # Removing a check can turn the failure into a wrong value or vote.
        expected = [
            _list_votes(build, NEVER) for build in old.values() if not build.failure and self._is_comparable
        ]
        added = (
            item
            for name in successors
            for key, item in new[name].outputs.items()
            if key not in actual.outputs
        )
        heights = {item.height for item in added if item.kind == abi.FINALIZE}
        if disputing := {name for height in heights for name in self._list_disputing(comparison, height)}:
            return OutputCheck("disputed", tuple(sorted(disputing)))
        is_corrected = all(
            not build.failure
            and actual.outputs.keys() <= build.outputs.keys()
            and (not expected or _list_votes(build, NEVER) in expected)
            for build in map(new.__getitem__, successors)
        )
        return OutputCheck("corrected") if is_corrected else UNKNOWN

    def _compare_nodes(self, nodes: Iterable[int], trial: int = 0) -> dict[int, NodeComparison]:
        return self._succession.compare_nodes(self._encoded, self._inputs, sorted(set(nodes)), trial)

    def _list_successors(self, old_names: Iterable[str]) -> set[str]:
        return {new for old in old_names for new in self._lineage.list_successors(old)}

    def _is_contested(self, changed: Collection[str]) -> bool:
        """Test whether the old builds `changed`, with which no current one agrees, were not just removed."""
        confirmed = self._suspects.difference(changed)
        return not confirmed or all(self._lineage.is_represented(name, confirmed) for name in changed)

    def _check_values(
        self, comparisons: Mapping[int, NodeComparison], height: int, *, is_of_shadows: bool = False
    ) -> OutputCheck:
        """Check that the current builds finalize one value at `height`, wherever an old one had another."""
        protocol, old, new = self._succession.simulator.protocol, _Values(), _Values()
        for node, comparison in comparisons.items():
            actual = None if is_of_shadows else _decode_finalization(comparison.actual, height)
            for table, builds in (old, comparison.old), (new, comparison.new):
                for name, build in builds.items():
                    report = _decode_finalization(build, height)
                    # A shadow of a proposer can decide a block of its own, which no other node has.
                    if report and not (
                        actual
                        and actual.value != report.value
                        and compare_values(protocol, actual, report).is_other_decision
                    ):
                        table[node, name] = report.value
        # Any other value comes from another history, or from a changed or second bug.
        values = set(new.values()) & set(old.values())
        if len(values) > 1:
            trusted = {value for (_, name), value in old.items() if name not in self._suspects}
            repeating = (
                name
                for (node, name), value in new.items()
                if value not in trusted
                and any(old.get((node, suspect)) == value for suspect in self._suspects)
            )
            if repetition := _create_repetition(repeating):
                return repetition
        disputing = {name for item in comparisons.values() for name in self._list_disputing(item, height)}
        if disputing or len(values) > 1:
            return OutputCheck("disputed", tuple(sorted(disputing or {name for _, name in new})))
        changed = [(node, name) for (node, name), value in old.items() if value not in values]
        # Otherwise the fault depends on something that no shadow has, such as a crash within a step.
        faulty = [
            key
            for key in changed
            if is_of_shadows or old[key] == _find_value(comparisons[key[0]].actual, height)
        ]
        if not (values and faulty):
            return UNKNOWN
        changed_names = {name for _, name in changed}
        if not self._is_contested(changed_names):
            return OutputCheck("uncontested")
        for old_name in changed_names:
            nodes = [node for node, name in changed if name == old_name]
            for successor in self._lineage.list_successors(old_name):
                if not any(new.get((node, successor)) in values for node in nodes):
                    return UNKNOWN
        return OutputCheck("corrected", output=_find_finalization(comparisons[faulty[0][0]].actual, height))

    def _list_disputing(self, comparison: NodeComparison, height: int) -> list[str]:
        """Return the current builds that fail, or execute a decision as at most half do."""
        protocol, (_, old, new) = self._succession.simulator.protocol, comparison
        reports = {name: report for name in new if (report := _decode_finalization(new[name], height))}
        old_failures = {build.failure for build in old.values()}
        names = [
            name for name in new.keys() - reports.keys() if new[name].failure not in (None, *old_failures)
        ]
        for name, report in reports.items():
            others = [other for other in reports.values() if other.value != report.value]
            count = sum(not compare_values(protocol, other, report).is_other_decision for other in others)
            names += [name] if count >= len(reports) - len(others) else []
        return names

    def _check_violation(self, comparison: NodeComparison, violation: Violation) -> OutputCheck:
        actual, _, new = comparison
        end_time_ms = violation.time_ms + 1
        history = _list_votes(actual, end_time_ms)
        faulty = history - _list_votes(actual, violation.time_ms)
        # Other protocols also have rules on what a node stores, and its votes in that step can be right.
        if not (faulty and self._is_comparable):
            return self._check_all_outputs([comparison])
        repeating = (name for name in new if history <= _list_votes(new[name], end_time_ms))
        clients = violation.client, *violation.other_suspects
        return _create_repetition(repeating) or self._check_omission(
            comparison, faulty, violation.time_ms, clients
        )

    def _check_omission(
        self, comparison: NodeComparison, faulty: set[int], time_ms: int, clients: Iterable[str]
    ) -> OutputCheck:
        """Check that each successor of `clients` acts as an old build that omits a `faulty` output."""
        actual, old, new = comparison

        def describe_behavior(build: BuildOutputs) -> tuple[set[int], dict[int, int], bool]:
            times_ms = {key: time for key, time in _list_times(build).items() if key in faulty}
            return _list_votes(build, time_ms + 1), times_ms, bool(build.outputs)

        omitting = [build for build in old.values() if not faulty <= _list_votes(build, time_ms + 1)]
        # Otherwise the fault depends on something that no shadow has, such as the files of another build.
        is_reproduced = len(omitting) < len(old)
        expected = list(map(describe_behavior, omitting))
        behaviors = (describe_behavior(new[name]) for name in self._list_successors(clients))
        if not (omitting and is_reproduced and all(behavior in expected for behavior in behaviors)):
            return UNKNOWN
        omitted = faulty - _list_votes(omitting[0], time_ms + 1)
        return OutputCheck(
            "corrected", output=next(item for key, item in actual.outputs.items() if key in omitted)
        )

    def _check_all_outputs(self, comparisons: Collection[NodeComparison]) -> OutputCheck:
        """The faulty output is not known, so it is repeated only if all outputs of all these nodes are."""
        repeating = [
            [name for name in new if _list_times(new[name]) == _list_times(actual)]
            for actual, _, new in comparisons
        ]
        names = (name for group in repeating for name in group if all(repeating))
        return _create_repetition(names) or UNKNOWN

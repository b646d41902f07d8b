"""Finds the faulty output of an old run, and tests whether the current builds still make it.

A build that an unrelated change takes off the old run omits every later output, the faulty one too. So an
omission counts only if the build has followed the run up to that output (journal/test-of-a-fix.md).
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from typing import Final, Literal, NamedTuple

from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import PLAIN_STAKE, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.upgrades import list_upgrades
from forkhunt.model.violation import FINALIZE_QUORUM, Violation
from forkhunt.observers.node_outputs import BuildOutputs, Output
from forkhunt.observers.symptoms import compare_values, is_fork
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, Hit
from forkhunt.simulator.run import NEVER, get_crashing_nodes
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import list_needed_violations
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.replay.inputs.replay import load_recorded_inputs
from forkhunt.triage.verification.succession import NodeComparison, Succession

# For each client on each side. A shadow can leave the run on a node that proposes, and follow it on another.
_COMPARED_NODE_COUNT: Final = 4
# A cluster without faults has this many nodes and heights, so that each node proposes.
_PLAIN_NODE_COUNT: Final = 4

# Finalized values by node and client name.
_Values = dict[tuple[int, str], bytes]


class OutputCheck(NamedTuple):
    """What the current builds do with a faulty output.

    - "repeated": `clients` still make it.
    - "disputed": they disagree there in another way, or one fails. `clients` are the likeliest at fault.
    - "uncontested": all make it, and no build descends from one that did not.
    - "corrected": every build that can descend from the faulty one reaches `output`, and does not make it.
    - "unknown": the inputs of the old run show none of these. With `output`, every successor reaches and
      omits it, but no correct build is comparable. Timing variants must then still pass, but can be rare.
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


def _list_vote_times(build: BuildOutputs, end_time_ms: int) -> dict[int, int]:
    """Return the time of each of `_list_votes`, by digest."""
    return {key: build.outputs[key].time_ms for key in _list_votes(build, end_time_ms)}


def _select_nodes(scenario: Scenario, nodes: Iterable[int]) -> list[int]:
    by_client: dict[str, list[int]] = {}
    for node in nodes:
        by_client.setdefault(scenario.clients[node], []).append(node)
    return [node for group in by_client.values() for node in group[:_COMPARED_NODE_COUNT]]


def _create_repetition(clients: Iterable[str]) -> OutputCheck | None:
    names = tuple(sorted(set(clients)))
    return OutputCheck("repeated", names) if names else None


def _find_timeout_change(old: BuildOutputs, new: BuildOutputs) -> int:
    """Return when an unskewed timer first expires for which `new`, still on the run, set another delay."""
    delays_ms = old.unskewed_timeouts
    changes = (
        key for key, delay_ms in new.unskewed_timeouts.items() if delays_ms.get(key, delay_ms) != delay_ms
    )
    time_ms = min(changes, default=(NEVER,))[0]
    return time_ms if _list_votes(old, time_ms) == _list_votes(new, time_ms) else NEVER


class OutputChecker:
    """Checks the old run of the scenario `encoded`, with its recorded `inputs`. `suspects` are old names."""

    def __init__(
        self, succession: Succession, encoded: bytes, inputs: bytes, suspects: Collection[str]
    ) -> None:
        self._succession, self._lineage = succession, succession.lineage
        self._encoded, self._inputs, self._suspects = encoded, inputs, set(suspects)
        self._is_comparable = succession.simulator.protocol.has_comparable_outputs
        # From this time on, a successor has measured another lateness of a timer than its predecessor.
        self._timeout_change_ms = NEVER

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
            return self._confirm_correction(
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
                check = self._confirm_correction(partial(self._check_restart, divergence, node))
                if check.outcome == "corrected":
                    return check
        return UNKNOWN

    def find_restart_dispute(self, hit: Hit) -> OutputCheck | None:
        """Return the current builds that execute the height of `hit` differently after a restart before it.

        They then have the old chain, which no timing variant has. The hits of a more frequent bug with the
        same symptom can make those conclusive.
        """
        if is_fork(self._succession.simulator.protocol, hit.divergence):
            return None
        return self._find_restart_dispute(hit.divergence.height)

    def check_violations(self, violations: Sequence[Violation]) -> OutputCheck:
        """Check the votes or decisions with which nodes broke a safety rule."""
        check = self._confirm_correction(partial(self._check_violations, violations))
        is_unconfirmed = check.outcome == "corrected" and not self._is_comparable
        return check._replace(outcome="unknown") if is_unconfirmed else check

    def check_deviation(self, deviation: Deviation) -> OutputCheck:
        """Check an output that only some old builds make. Either those or the others are faulty."""
        check = self._confirm_correction(partial(self._check_deviation, deviation), deviation.time_ms)
        if check.outcome == "unknown" and deviation.behavior.kind == "different_value":
            return self._find_restart_dispute(deviation.height) or check
        return check

    def check_failure(self, failure: ClientFailure) -> OutputCheck:
        """Check whether a build that can descend from the failed one fails as it did."""
        return self._confirm_correction(partial(self._check_failure, failure), failure.time_ms)

    def _confirm_correction(self, run_trial: Callable[[int], OutputCheck], time_ms: int = 0) -> OutputCheck:
        """Return the check of trial 0. A correction must also hold with other random numbers and clocks.

        A rebuild can derive other values from the same ones, and so omit a faulty output that depends on
        them. The same holds for a timeout that those clocks cannot vary. `time_ms` is that of the fault, for
        a check without an `output`.
        """
        first = run_trial(0)
        if first.outcome != "corrected":
            return first
        for check in map(run_trial, range(1, tuning.RESEEDED_SHADOW_COUNT + 1)):
            if check.outcome != "corrected":
                return check
        is_same_input = self._timeout_change_ms > (first.output.time_ms if first.output else time_ms)
        return first if is_same_input else UNKNOWN

    def _decode_scenario(self) -> Scenario:
        return load_recorded_inputs(self._succession.simulator.protocol, self._encoded, self._inputs)[1]

    def _find_restart_dispute(self, height: int) -> OutputCheck | None:
        if not self._is_comparable or height == 1:
            return None
        scenario = self._decode_scenario()
        honest = (node for node in range(len(scenario.clients)) if node not in scenario.byzantine)
        # The files of the suspects can have the old build's fault, so their nodes come last.
        nodes = sorted(
            _select_nodes(scenario, honest), key=lambda node: scenario.clients[node] in self._suspects
        )
        for node in take_within_work(nodes, tuning.MAX_RESTART_WORK):
            disputing = self._list_disputing_after_restart(node, height)
            # A build that misreads the files of another does so one height earlier too.
            if disputing and height > 2:
                disputing -= self._list_disputing_after_restart(node, height - 1)
            # Builds also differ on any chain if the suspect wrote a wrong file, and only some discard it.
            if disputing and scenario.clients[node] in self._suspects:
                disputing -= self._list_disputing_after_restart(node, height, is_skewed=True)
            if disputing:
                return OutputCheck("disputed", tuple(sorted(disputing)))
        return None

    def _list_disputing_after_restart(self, node: int, height: int, *, is_skewed: bool = False) -> set[str]:
        builds = self._succession.run_restarts(self._encoded, self._inputs, node, height, is_skewed=is_skewed)
        # A build need not be able to read the files of another, so a failure shows nothing.
        new = {name: build._replace(failure=None) for name, build in builds.items()}
        return set(self._list_disputing(NodeComparison(BuildOutputs({}, None), {}, new), height))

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
        successors = self._list_possibly_faulty([failure.client])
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
        comparisons = self._succession.compare_nodes(self._encoded, self._inputs, sorted(set(nodes)), trial)
        changes_ms = (
            _find_timeout_change(old[name], new[successor])
            for _, old, new in comparisons.values()
            for name in self._suspects.intersection(old) or old
            for successor in new.keys() & self._lineage.list_successors(name)
        )
        self._timeout_change_ms = min([self._timeout_change_ms, *changes_ms])
        return comparisons

    def _list_successors(self, old_names: Iterable[str]) -> set[str]:
        return {new for old in old_names for new in self._lineage.list_successors(old)}

    def _list_possibly_faulty(self, old_names: Iterable[str]) -> set[str]:
        """Another release of a faulty build can have its bug, and have left the old run before it."""
        names = list(old_names)
        releases = map(self._lineage.list_unchanged_releases, names) if self._is_comparable else ()
        return self._list_successors(names).union(*releases)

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
            for successor in self._list_possibly_faulty([old_name]):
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
        is_output_faulty = self._is_comparable or violation.vote_type or violation.rule == FINALIZE_QUORUM
        if not (faulty and is_output_faulty):
            return self._check_all_outputs([comparison])
        if not self._is_comparable:
            return self._check_monitored_output(comparison, violation, faulty)
        # A correct build can make the same output in a later step of that millisecond.
        repeating = (
            name
            for name, build in new.items()
            if history <= _list_votes(build, end_time_ms)
            and all(build.outputs[key].step_number <= actual.outputs[key].step_number for key in faulty)
        )
        clients = violation.client, *violation.other_suspects
        return _create_repetition(repeating) or self._check_omission(
            comparison, faulty, violation.time_ms, clients
        )

    def _check_monitored_output(
        self, comparison: NodeComparison, violation: Violation, faulty: set[int]
    ) -> OutputCheck:
        """Check the `faulty` outputs without a correct build to compare. The rule monitor judges instead."""
        actual, old, new = comparison
        time_ms = violation.time_ms
        history = _list_vote_times(actual, time_ms + 1)
        repeating = (name for name in new if _list_vote_times(new[name], time_ms + 1) == history)
        if repetition := _create_repetition(repeating):
            return repetition
        successors = self._list_successors([violation.client])
        if (
            violation.other_suspects
            or list_upgrades(self._decode_scenario())
            or _list_vote_times(old[violation.client], time_ms + 1) != history
            or not successors
        ):
            return UNKNOWN
        for name in successors:
            build = new[name]
            if (
                build.failure
                or _list_vote_times(build, time_ms) != _list_vote_times(actual, time_ms)
                or faulty <= _list_votes(build, time_ms + 1)
                or _list_vote_times(build, time_ms + 1) != self._list_lawful_votes(violation, name)
            ):
                return UNKNOWN
        omitted = faulty - _list_votes(new[min(successors)], time_ms + 1)
        return OutputCheck(
            "corrected", output=next(item for key, item in actual.outputs.items() if key in omitted)
        )

    def _list_lawful_votes(self, violation: Violation, name: str) -> dict[int, int] | None:
        """Return the votes up to `violation` of the current build `name`, as the node that broke the rule.

        Return None if it fails or breaks a rule in that run. Also if it votes at other times than its
        predecessor without any fault: it may then have only postponed the faulty vote.
        """
        succession, node = self._succession, violation.node
        build, result = succession.run_substitute(self._encoded, self._inputs, node, name)
        if build.failure or any(node in (item.node, *item.violating_nodes) for item in result.violations):
            return None
        clients = (violation.client,) * _PLAIN_NODE_COUNT
        plain = create_scenario(
            succession.simulator.protocol, clients, PLAIN_STAKE, heights=_PLAIN_NODE_COUNT
        )
        actual, _, new = succession.compare_nodes(encode_scenario(plain), b"", [0])[0]
        if _list_vote_times(new[name], NEVER) != _list_vote_times(actual, NEVER):
            return None
        return _list_vote_times(build, violation.time_ms + 1)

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
        behaviors = (describe_behavior(new[name]) for name in self._list_possibly_faulty(clients))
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

"""Gives every build the inputs of the old run, whatever timing it would have by itself.

A build that an unrelated edit takes off that run omits every later output, the faulty one too. So its
agreement counts only if it has followed the run up to the step at which the old builds differ.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from itertools import chain, combinations, product
from typing import Final, NamedTuple

from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.fixes import FixEvidence, FixReason
from forkhunt.model.protocol import Protocol
from forkhunt.model.violation import NO_HEIGHT, Violation
from forkhunt.observers.node_outputs import BuildOutputs, Output
from forkhunt.observers.symptoms import compare_values
from forkhunt.runtimes.interface import Runtime
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.run import NEVER, get_faulty_nodes
from forkhunt.triage import tuning
from forkhunt.triage.detection.stalls import Stall
from forkhunt.triage.faults import list_node_faults, list_run_faults
from forkhunt.triage.substitution import create_uniform_scenario, has_exact_shadows, replace_client
from forkhunt.triage.verification.build_comparison import BuildComparison, NodeComparison
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.exercise import OldHit
from forkhunt.triage.verification.forms import Form

# The time of a step, and its number.
_Step = tuple[int, int]
# Outputs by their step and digest.
_Votes = frozenset[tuple[_Step, int]]

_MAX_NODE_COUNT: Final = 16
_NEVER: Final = NEVER, 0


class _Outcome(NamedTuple):
    """`repeating` builds act as the faulty one did. All reach the step `correction`, and agree there.

    A step is a node and a time.
    """

    disputing: frozenset[str] = frozenset()
    repeating: frozenset[str] = frozenset()
    correction: tuple[int, int] | None = None


def _get_step(output: Output) -> _Step:
    return output.time_ms, output.step_number


def _list_votes(build: BuildOutputs, end: _Step = _NEVER) -> _Votes:
    """Return the votes and finalizations of `build` before `end`. One can be faulty for being early."""
    steps = {key: _get_step(item) for key, item in build.outputs.items() if item.payload}
    return frozenset((step, key) for key, step in steps.items() if step < end)


def _find_difference(left: BuildOutputs, right: BuildOutputs) -> _Step:
    """Return the first step in which two builds vote or finalize differently."""
    return min((step for step, _ in _list_votes(left) ^ _list_votes(right)), default=_NEVER)


def _list_heights(step: _Step, builds: Iterable[BuildOutputs]) -> list[int]:
    outputs = (item for build in builds for item in build.outputs.values())
    return [item.height for item in outputs if item.payload and _get_step(item) == step]


def _is_part_of_hit(hit: OldHit, node: int, name: str, step: _Step) -> bool:
    """Test whether `hit` is a deviation of `node` that the build `name` can have caused in `step`."""
    item = hit.evidence
    return (
        isinstance(item, Deviation)
        and (item.node == node and step[0] <= item.time_ms)
        and name in (*item.clients, *item.other_clients)
    )


def _compare_to_hit(hit: OldHit, step: _Step, pair: tuple[BuildOutputs, BuildOutputs]) -> int:
    """Return -1, 0 or 1 if the difference of `pair` in `step` is before, at or after the symptom of `hit`."""
    match hit.evidence:
        case ClientFailure(time_ms=time_ms):
            return -1 if step[0] < time_ms else 0 if pair[0].failure else 1
        case Stall():
            height = min(hit.result.finalized_heights.values(), default=0) + 1
        case evidence:
            height = getattr(evidence, "height", NO_HEIGHT)
    heights = _list_heights(step, pair)
    # The step that finalizes a height can vote for the next.
    return 0 if height == NO_HEIGHT else -1 if max(heights) < height else int(min(heights) > height + 1)


def _has_equal_timeouts(old: BuildOutputs, new: BuildOutputs, end_ms: int) -> bool:
    """With another delay, a build measures another lateness of a timer, which no shadow clock varies."""
    return all(
        old.unskewed_timeouts.get(key, delay_ms) == delay_ms
        for key, delay_ms in new.unskewed_timeouts.items()
        if key[0] <= end_ms
    )


def _list_minority(behaviors: Mapping[str, object]) -> frozenset[str]:
    """Return the names whose behavior at most half have, unless all have the same."""
    counts = Counter(behaviors.values())
    return frozenset(name for name, item in behaviors.items() if 2 * counts[item] <= len(behaviors))


def _list_execution_disputes(protocol: Protocol, builds: Mapping[str, BuildOutputs]) -> frozenset[str]:
    """Return the builds that execute a decision differently than at least half of the others."""
    reports = {
        name: {
            item.height: decode_finalization(item.node, item.client, item.payload)
            for item in reversed(build.outputs.values())
            if item.kind == abi.FINALIZE
        }
        for name, build in builds.items()
    }
    counts = Counter(
        name
        for left, right in combinations(reports, 2)
        if any(
            report.value != other.value and not compare_values(protocol, report, other).is_other_decision
            for height, report in reports[left].items()
            if (other := reports[right].get(height))
        )
        for name in (left, right)
    )
    return frozenset(name for name, count in counts.items() if count == max(counts.values()))


class ShadowChecker:
    """Checks the old run of `form`."""

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles) -> None:
        self._comparison, self._form, self._roles = comparison, form, roles
        self._is_exact = all(map(has_exact_shadows, (comparison.simulator, comparison.old_simulator)))
        clients, faulty_nodes = form.scenario.clients, get_faulty_nodes(form.scenario)
        nodes = [node for node in range(len(clients)) if node not in faulty_nodes]
        hit_node = getattr(form.hit and form.hit.evidence, "node", None)
        nodes.sort(key=lambda node: (node != hit_node, clients[node] not in form.culprits))
        self._nodes = nodes[:_MAX_NODE_COUNT]
        self._first = self._run_trial(0)

    def list_disputes(self) -> list[FixReason]:
        """Return what the new builds do wrong on the inputs of the old run."""
        reasons = []
        if self._first.repeating:
            reasons.append(FixReason("repeated_output", tuple(sorted(self._first.repeating))))
        if disputing := self._first.disputing - self._first.repeating:
            reasons.append(FixReason("shadow_dispute", tuple(sorted(disputing))))
        return reasons

    def find_evidence(self) -> FixEvidence | None:
        """A rebuild can derive other values from its random numbers and clocks, so all trials must pass."""
        trial_count = len(tuning.SHADOW_RATE_EXPONENTS)
        outcomes = (self._run_trial(trial) if trial else self._first for trial in range(trial_count))
        if self._first.correction and all(
            item.correction and not (item.disputing or item.repeating) for item in outcomes
        ):
            return FixEvidence("shadows", trial_count, trial_count, *self._first.correction)
        return None

    def run_probed_shadows(self, runtimes: Mapping[str, Runtime]) -> None:
        """Repeat the first trial, with `runtimes` for some new builds."""
        self._comparison.compare_nodes(self._form.run, self._nodes, 0, probed_runtimes=runtimes)

    def _run_trial(self, trial: int) -> _Outcome:
        if not (self._nodes and self._comparison.simulator.protocol.has_comparable_outputs):
            return _Outcome()
        comparisons = self._comparison.compare_nodes(self._form.run, self._nodes, trial)
        outcomes = list(chain.from_iterable(map(self._check_node, self._nodes, comparisons)))
        correction = next((item.correction for item in outcomes if item.correction), None)
        repeating = {item.repeating for item in outcomes}
        if correction and self._roles.has_independent_clients:
            # The faulty step is corrected, so a step that all clients share differs from another old bug.
            repeating.discard(frozenset(self._comparison.simulator.client_names))
        disputing = (item.disputing for item in outcomes)
        return _Outcome(frozenset().union(*disputing), frozenset().union(*repeating), correction)

    def _check_node(self, node: int, outputs: NodeComparison) -> Iterator[_Outcome]:
        old, new = outputs
        yield _Outcome(_list_execution_disputes(self._comparison.simulator.protocol, new))
        # A failure of every build comes from the inputs of the simulator, such as oversized files.
        shared_failures = set.intersection(*({build.failure} for build in old.values()))
        if self._is_exact:
            yield _Outcome(
                frozenset(name for name in new if new[name].failure not in (None, *shared_failures))
            )
        if (hit := self._form.hit) is None:
            return
        # The other old builds can have bugs too, so each has its own first difference from a culprit.
        for culprit, other in product(self._roles.culprits, old):
            pair = old[culprit], old[other]
            if (step := _find_difference(*pair)) == _NEVER or (order := _compare_to_hit(hit, step, pair)) > 0:
                continue
            is_misnamed = _is_part_of_hit(hit, node, other, step) and self._is_fault_of_other(
                node, outputs, culprit, other, step
            )
            faulty = other if is_misnamed else culprit
            if order == 0:
                yield self._check_step(node, outputs, faulty, step)
            elif (culprit, other) not in self._unconditional_pairs:
                yield _Outcome(correction=self._check_step(node, outputs, faulty, step).correction)
        # A broken rule needs no other old build to show its step. All can have left the run by then.
        if isinstance(violation := hit.evidence, Violation) and violation.node == node:
            step = min(_find_difference(old[violation.client], build) for build in new.values())
            if step[0] == violation.time_ms and violation.client in self._roles.culprits:
                yield _Outcome(correction=self._check_step(node, outputs, violation.client, step).correction)

    def _is_fault_of_other(
        self, node: int, outputs: NodeComparison, culprit: str, other: str, step: _Step
    ) -> bool:
        """Test whether independent clients all act as `culprit` up to `step`, where `other` has a fault."""
        if other in self._roles.culprits or not (self._is_exact and self._roles.has_independent_clients):
            return False
        if any(_find_difference(outputs.old[culprit], build) <= step for build in outputs.new.values()):
            return False
        height = max(_list_heights(step, (outputs.old[culprit], outputs.old[other])))
        variant = replace_client(self._form.scenario, (node,), other)
        return any(
            item.client == other for item in list_node_faults(self._form.simulator, variant, node, height)
        )

    @cached_property
    def _unconditional_pairs(self) -> set[tuple[str, str]]:
        """The old builds that also differ without the rules of the form.

        Minimization keeps only the rules that the item needs. So an earlier difference that needs those rules
        leads to the item, and any other is an unrelated bug.
        """
        comparisons = self._comparison.compare_nodes(self._form.run, self._nodes, 0, has_rules=False)
        return {
            (left, right)
            for old, _ in comparisons
            for left, right in product(old, old)
            if _find_difference(old[left], old[right]) != _NEVER
        }

    @cached_property
    def _violating_builds(self) -> set[str]:
        """The old builds that break a rule or compute a wrong value, in the old run or on all its nodes."""
        simulator, scenario = self._form.simulator, self._form.scenario
        variants = (create_uniform_scenario(scenario, name) for name in simulator.client_names)
        return {
            fault.client
            for variant in (scenario, *variants)
            for fault in list_run_faults(simulator, variant)
            if fault.basis in ("broken_rule", "reference_model")
        }

    def _is_repetition_rejected(self, culprit: str) -> bool:
        """Test whether a new build that acts as `culprit` did contradicts a fix.

        In a tie, either side may adopt the other's behavior. If the subject is unchanged, the others can also
        have copied its bug, so that requires evidence against them and none against the subject.
        """
        if self._roles.is_faulty(culprit):
            return True
        return self._roles.is_unchanged_subject(culprit) and (
            not self._violating_builds or culprit in self._violating_builds
        )

    def _check_step(self, node: int, outputs: NodeComparison, culprit: str, step: _Step) -> _Outcome:
        """Compare the builds that have followed the old `culprit` up to `step`."""
        history, end = _list_votes(outputs.old[culprit], step), (step[0], step[1] + 1)
        old, new = (
            {
                name: _list_votes(build, end)
                for name, build in builds.items()
                if _list_votes(build, step) == history
            }
            for builds in outputs
        )
        repeating = frozenset(name for name in new if new[name] == old[culprit])
        is_corrected = (
            new.keys() == outputs.new.keys()
            and len(set(new.values())) == 1
            and not repeating
            and all(
                _has_equal_timeouts(outputs.old[culprit], outputs.new[name], step[0])
                for name in self._comparison.lineage.list_successors(culprit)
            )
        )
        correction = (node, step[0]) if is_corrected else None
        if not self._is_exact:
            # With timers of its own, a correct build can omit an output or make it later.
            return _Outcome(correction=correction)
        # If an old build that is no culprit acts alike, the difference can be the bug of a third one.
        is_own_step = all(name in self._roles.culprits for name in old if old[name] == old[culprit])
        if repeating and is_own_step and self._is_repetition_rejected(culprit):
            return _Outcome(repeating=repeating)
        return _Outcome(_list_minority(new), correction=correction)

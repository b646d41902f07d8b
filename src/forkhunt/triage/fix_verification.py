"""The one definition of `fixed`, for the gate and for `replay --builds`.

A finding is fixed if neither its forms nor a search around them diverge, no build crashes or halts instead,
and the builds that changed act differently in the state that mattered.
"""

from collections.abc import Mapping, Sequence
from contextlib import nullcontext
from itertools import chain
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.formatter import format_indexes, format_nodes
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.runtimes.loader import load_runtime
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import Step
from forkhunt.triage.binding import Binding, bind_scenario, list_bindings
from forkhunt.triage.inputs.replay import use_recorded_inputs
from forkhunt.triage.minimize.goals import Hit
from forkhunt.triage.reproduction import find_divergence
from forkhunt.triage.rerun import generate_neighbors, rerun_scenarios
from forkhunt.triage.stalls import attribute_stall, is_stalled
from forkhunt.triage.unit_result import UnitResultBuilder

# A node's first shadow is the next client by name, and a space sorts before any character of a name.
_NEW_SUFFIX: Final = " (new)"


class ChangedOutput(NamedTuple):
    """A vote or decision of the old `client` that its successor does not make. `record` is as in the ABI."""

    node: int
    client: str
    time_ms: int
    record: tuple[int, int, bytes]


class FixCheck(NamedTuple):
    """The finding is fixed if `reasons` is empty.

    `cause` is the finding's, in current client names, if it reproduces. `evidence` is a vote or decision of
    a replaced build that its successor does not make. `diverging_seed` is the seed of the first run that
    diverged. `missed_rules` and `missed_nodes` refer to the first form.
    """

    tally: UnitResultBuilder
    cause: Cause | None
    reasons: list[str]
    evidence: ChangedOutput | None
    diverging_seed: int | None
    missed_rules: list[int]
    missed_nodes: list[int]


class _Form(NamedTuple):
    """One form under one binding, and what its run on the old builds reached."""

    reproduction: Reproduction
    cause: Cause | None
    scenario: Scenario
    height: int
    nodes: frozenset[int]
    fired_rules: frozenset[int]

    def list_missed_nodes(self, result: RunResult) -> list[int]:
        heights = {**result.faulty_finalized_heights, **result.finalized_heights}
        return sorted(node for node in self.nodes if heights.get(node, 0) < self.height)


def _find_halt(simulator: Simulator, scenario: Scenario, result: RunResult) -> str | None:
    """Describe a client failure in `result`, or a stall that is specific to one build."""
    for failure in result.failures[:1]:
        return f"{failure.client} fails on node {failure.node}: {failure.message.splitlines()[0]}"
    client = attribute_stall(simulator, scenario, result) if is_stalled(result) else None
    return client and f"the run finishes only without {client} ({result.ending})"


class FixVerifier:
    """Compares the `builds` of `simulator` with the `old_builds` on which a finding was saved."""

    def __init__(
        self, simulator: Simulator, builds: Mapping[str, Build], old_builds: Mapping[str, Build]
    ) -> None:
        self._simulator = simulator
        self._digests = {name: build.digest for name, build in builds.items()}
        self._old_digests = {name: build.digest for name, build in old_builds.items()}
        self._bindings = list_bindings(self._old_digests, self._digests)
        loaded = {digest: simulator.runtimes[name] for name, digest in self._digests.items()}
        self._old_runtimes = {
            name: loaded.get(build.digest) or load_runtime(build, daemon=simulator.protocol.daemon)
            for name, build in old_builds.items()
        }

    def verify_fix(
        self, cause: Cause | None, reproductions: Sequence[Reproduction], event_budget: int, seed: int = 0
    ) -> FixCheck:
        """Run `reproductions`, the smallest first, and then search around them for `event_budget`."""
        simulator = self._simulator
        causes = dict.fromkeys(_bind_cause(cause, binding) for binding in self._bindings) if cause else ()
        tally = UnitResultBuilder(simulator, list(causes))
        forms = self._list_forms(cause, reproductions)
        runs: list[tuple[_Form, RunResult]] = []
        halts: list[str] = []
        diverging_seed = None
        parents = [form.scenario for form in forms]
        cost_limit = tally.compute_cost() + event_budget
        for position, (index, scenario) in enumerate(
            chain(enumerate(parents), generate_neighbors(simulator, parents, seed))
        ):
            if position >= len(forms) and (tally.candidates or halts or tally.compute_cost() >= cost_limit):
                break
            result, hit_causes = self._run_variant(tally, scenario, None if index is None else forms[index])
            if same := next(filter(None, hit_causes), None):
                reason = f"with seed = {scenario.seed}, a variant of the scenario still diverges"
                return FixCheck(tally, same, [reason], None, scenario.seed, [], [])
            if result.divergences and diverging_seed is None:
                diverging_seed = scenario.seed
            if index is not None:
                runs.append((forms[index], result))
            if position < len(forms) and not halts:
                halts += filter(None, [_find_halt(simulator, scenario, result)])

        reasons = halts + self._list_unchanged_suspects(cause)
        if tally.candidates:
            found = tally.candidates[0]
            reasons.append(f"with seed = {diverging_seed}, these builds diverge at height {found.height}")
        missed_nodes = forms[0].list_missed_nodes(runs[0][1])
        missed_rules = sorted(forms[0].fired_rules - runs[0][1].fired_rules)
        if all(form.list_missed_nodes(result) for form, result in runs):
            reasons.append(f"the run no longer gets as far on {format_nodes(missed_nodes)}")
        evidence = None
        if simulator.protocol.has_comparable_outputs:
            evidence = next(filter(None, map(self._find_changed_output, reproductions)), None)
            if evidence is None:
                reasons.append(
                    "on the finding's inputs, the new builds vote and finalize as the old ones did"
                )
        elif not any(form.fired_rules <= result.fired_rules for form, result in runs):
            reasons.append(f"rules {format_indexes(missed_rules)} fire only on the old builds")
        return FixCheck(tally, None, reasons, evidence, diverging_seed, missed_rules, missed_nodes)

    def verify_report_fix(self, report: Report, event_budget: int) -> FixCheck:
        """Rerun the scenarios of `report` as the gate does. Any divergence or blocking report is a reason."""
        simulator = self._simulator
        encoded = dict.fromkeys(filter(None, (report.minimized_scenario, report.scenario)))
        request = RerunRequest(tuple(encoded), self._old_digests, event_budget=event_budget, has_shadows=True)
        tally = rerun_scenarios(simulator, self._digests, request)
        reasons = [found.message for found in tally.create_result().reports if found.is_blocking]
        reasons += [f"these builds diverge at height {found.height}" for found in tally.candidates[:1]]
        if not report.is_blocking:
            scenario = bind_scenario(decode_scenario(report.scenario, simulator.protocol), self._bindings[0])
            if (ending := simulator.run(scenario).ending) != "finished":
                reasons.append(f"the run does not finish on these builds either ({ending})")
        elif self._old_digests.get(report.client or "") in self._digests.values():
            reasons.append(f"the report names {report.client}, whose build is unchanged")
        return FixCheck(tally, None, reasons, None, None, [], [])

    def _run_variant(
        self, tally: UnitResultBuilder, scenario: Scenario, form: _Form | None
    ) -> tuple[RunResult, list[Cause | None]]:
        """Run and count `scenario`. If only its seed differs from `form`, it gets the recorded bytes."""
        encoded, inputs = (form.reproduction.scenario, form.reproduction.inputs) if form else (b"", b"")
        with use_recorded_inputs(self._simulator, encoded, inputs) if inputs else nullcontext():
            result = self._simulator.run(scenario)
            if form and form.cause and (divergence := find_divergence(result, form.reproduction)):
                # The recorded values identify the finding better than any experiment.
                tally.add_duplicate(form.cause, Hit(scenario, result, divergence))
                return result, [form.cause]
            return result, tally.add_run(scenario, result, is_unique=False)

    def _list_forms(self, cause: Cause | None, reproductions: Sequence[Reproduction]) -> list[_Form]:
        old_simulator = Simulator(self._simulator.protocol, self._old_runtimes)
        forms: dict[Scenario, _Form] = {}
        for reproduction in reproductions:
            with use_recorded_inputs(old_simulator, reproduction.scenario, reproduction.inputs) as scenario:
                result = old_simulator.run(scenario)
            divergence = result.get_divergence(reproduction.height)
            nodes = {node for side in divergence.sides for node in side.nodes} if divergence else set()
            # A run ends at `heights`, although nodes can go on while others lag.
            height = min(reproduction.height, scenario.heights)
            for binding in self._bindings:
                bound = bind_scenario(scenario, binding)
                counted = frozenset(nodes).difference(failure.node for failure in result.failures)
                forms.setdefault(
                    bound,
                    _Form(
                        reproduction,
                        cause and _bind_cause(cause, binding),
                        bound,
                        height,
                        counted,
                        result.fired_rules,
                    ),
                )
        return list(forms.values())

    def _list_unchanged_suspects(self, cause: Cause | None) -> list[str]:
        """A change to another build can hide a fork, but it cannot fix it.

        A difference in execution is exempt: it ends only if the outputs agree, whichever side changed.
        """
        names = cause.clients if cause and cause.is_fork else ()
        if names and all(self._old_digests.get(name) in self._digests.values() for name in names):
            return [f"the finding names {' and '.join(names)}, whose build is unchanged"]
        return []

    def _find_changed_output(self, reproduction: Reproduction) -> ChangedOutput | None:
        """Repeat the old run with the successors as shadows, and return a vote or decision that they omit.

        They get the inputs on which the old builds failed, whatever timing they would have by themselves.
        """
        protocol = self._simulator.protocol
        successors = {
            old + _NEW_SUFFIX: self._simulator.runtimes[new]
            for old, new in self._bindings[0].items()
            if self._old_digests[old] != self._digests[new]
        }
        layout = protocol.header_layout
        old_outputs: dict[tuple[int, bytes], ChangedOutput] = {}
        new_outputs: set[tuple[int, bytes]] = set()

        def collect_outputs(step: Step) -> None:
            if (shadow_outputs := step.shadow_outputs.get(step.client + _NEW_SUFFIX)) is None:
                return
            new_outputs.update((step.node, payload) for _, _, payload in shadow_outputs)
            for kind, _, payload in step.outputs:
                is_vote = kind == abi.SEND and any(
                    code in layout.vote_types for code in payload[layout.type_offset :][:1]
                )
                if is_vote or kind == abi.FINALIZE:
                    height = int.from_bytes(payload[layout.height_offset if is_vote else 0 :][:8], "little")
                    if height <= reproduction.height:
                        output = ChangedOutput(step.node, step.client, step.time_ms, (kind, 0, payload))
                        old_outputs.setdefault((step.node, payload), output)

        simulator = Simulator(protocol, self._old_runtimes | successors)
        with use_recorded_inputs(simulator, reproduction.scenario, reproduction.inputs) as scenario:
            simulator.run(scenario, has_shadows=True, on_step=collect_outputs)
        return next((output for key, output in old_outputs.items() if key not in new_outputs), None)


def _bind_cause(cause: Cause, binding: Binding) -> Cause:
    return structs.replace(cause, clients=tuple(sorted({binding.get(name, name) for name in cause.clients})))

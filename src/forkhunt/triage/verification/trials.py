"""The runs of a test of a fix. A trial depends only on its request, so any process can run it."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import count
from random import Random
from typing import Final, Literal, NamedTuple, Protocol

from msgspec import structs

from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.neighbors import NeighborGenerator, shift_timing
from forkhunt.model.build import Build
from forkhunt.model.dictionary import DictionaryRandom
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause, Reproduction
from forkhunt.model.fixes import FixReason, get_recorded_run, list_recorded_runs
from forkhunt.model.scenario import Scenario
from forkhunt.model.work import SearchOptions, VerifyRequest
from forkhunt.observers.constants import load_dictionary
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import CatchUpError, StepError
from forkhunt.runtimes.work_clock import WorkBudget, exclude_work
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.replay.reproduction import find_divergence
from forkhunt.triage.substitution import list_scenario_clients
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.binding import Binding, bind_scenario
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.exercise import OldHit, list_missed_inputs, observe_run
from forkhunt.triage.verification.forms import FindingForm, Form, ReportForm
from forkhunt.triage.verification.host_limits import run_with_host_margin
from forkhunt.triage.verification.old_run import follows_old_run
from forkhunt.triage.verification.problems import ProblemFilter
from forkhunt.triage.verification.rerun import bind_all_roles

_SMALL_OPTIONS: Final = SearchOptions(node_counts=(4,), node_count_weights=(1,), heights=6)


class CodeCheck(Protocol):
    """Tracks the code that the old run needed for its bug, and that a successor has kept."""

    def is_pending(self, run_count: int) -> bool:
        """Test whether untested code remains after `run_count` variants."""

    def run_scenario(self, simulator: Simulator, scenario: Scenario) -> bool:
        """Run `scenario` on `simulator`. Return whether it tested more of that code."""

    def find_untested_code(self) -> FixReason | None:
        """Return a reason, with the field "location", if some of that code remains untested."""


class Trial(NamedTuple):
    """The variant `number` of the form at `form_index`.

    A "search" variant runs on the new builds. The others run on the old builds and, if they show the item
    there, on the new ones: "recorded" is the form itself, "timing" only shifts its timing, and "variant" is
    any variant. If the item has a mask, only the hits that it removes count.

    A "replay" is the binding `number` of the stored scenario at `form_index` of `TrialRunner.runs`, on the
    new builds. With "values", only the recorded values of a finding count there, which set `is_hit`.
    """

    kind: Literal["replay", "values", "search", "recorded", "timing", "variant"]
    form_index: int
    number: int = 0


class TrialResult(NamedTuple):
    """`problems` contradict a fix. If the old builds show the item, the new ones lack `missed_inputs`.

    `follows_old_run` is as in old_run.py, and `is_saturated` as in problems.py. `error` is why the
    trial has no result.
    """

    problems: tuple[FixReason, ...] = ()
    is_hit: bool = False
    missed_inputs: tuple[FixReason, ...] = ()
    follows_old_run: bool = False
    is_saturated: bool = False
    work: int = 0
    error: str | None = None


class _BoundRun(NamedTuple):
    """A stored `scenario`, its `variants` in the new names, and a `simulator` with its inputs."""

    simulator: Simulator
    scenario: Scenario
    variants: list[tuple[Scenario, Binding]]


class _Cluster(NamedTuple):
    """`scenario` on `simulator`, with the new builds `successors` as culprits.

    With `old_roles`, the other builds are old ones, and all have their old names.
    """

    simulator: Simulator
    scenario: Scenario
    successors: tuple[str, ...]
    old_roles: tuple[str, ...] = ()


def _generate_small_scenario(random: Random, simulator: Simulator) -> Scenario:
    """Return a scenario that is unrelated to any item."""
    generator = Generator(random, simulator.protocol, simulator.client_names, _SMALL_OPTIONS)
    return generator.generate_scenario(generator.choose_node_count())


def _bind_cause(cause: Cause, binding: Binding) -> Cause:
    # Its classes are those of hits on other builds.
    return structs.replace(cause.rename_clients(binding), hit_classes=())


def _describe_step_error(variant: Scenario) -> TrialResult:
    """The bug can be what follows the error, or be its cause."""
    return TrialResult((FixReason("step_error", (), (("seed", variant.seed),)),))


class TrialRunner:
    """Runs the target of `request`, which was saved on `old_builds`, on the builds of `simulator`.

    `forms` and `roles` have one item for each minimized form that the plug-in accepts.
    """

    def __init__(self, simulator: Simulator, old_builds: Mapping[str, Build], request: VerifyRequest) -> None:
        self.request, self.comparison = request, BuildComparison(simulator, old_builds)
        target, old_simulator = request.target, self.comparison.old_simulator
        self._reproductions = {
            get_recorded_run(item): item for item in (*target.minimized, *target.originals)
        }
        self.runs = list_recorded_runs(target.report) if target.report else list(self._reproductions)
        if not self.runs:
            raise ValueError("a FixTarget needs a report or a reproduction")
        self.minimized_runs = self.runs[
            : 1 if target.report else len(set(map(get_recorded_run, target.minimized)))
        ]
        self.forms: list[Form] = []
        self.roles: list[Roles] = []
        self._all_roles: list[Roles] = []
        for run in self.minimized_runs or self.runs[:1]:
            try:
                scenario = apply_recorded_inputs(old_simulator, run)[1]
            except InputError:
                continue  # Its replay reports that.
            roles = Roles(
                self.comparison.lineage, target, scenario, is_daemon=simulator.protocol.has_connections
            )
            self._all_roles.append(roles)
            if run in self.minimized_runs:
                self.roles.append(roles)
                self.forms.append(
                    ReportForm(old_simulator, run, target.report, roles.culprits)
                    if target.report
                    else FindingForm(old_simulator, self._reproductions[run], roles.culprits)
                )
        self._bindings = bindings = [
            binding for roles in self._all_roles for binding in roles.list_bindings()
        ]
        self.successors = frozenset().union(*(roles.successors for roles in self._all_roles))
        cause = None if target.report else target.cause
        self.causes = list(dict.fromkeys(_bind_cause(cause, binding) for binding in bindings if cause))
        self._parents: dict[int, list[Scenario]] = {}
        self._bound_runs: dict[int, _BoundRun] = {}
        self._filter: ProblemFilter | None = None

    @contextmanager
    def use_builder(self, builder: UnitResultBuilder) -> Iterator[ProblemFilter]:
        """Within the block, `builder` gets all runs of the new builds. It must know `causes`."""
        hits = [form.hit for form in self.forms if isinstance(form, FindingForm) and form.hit]
        self._filter = ProblemFilter(builder, self.request.target, self.causes, hits, self.successors)
        yield self._filter
        self._filter = None

    def list_parents(self, form_index: int) -> list[Scenario]:
        """Return the form under each binding in which a successor has the role of a culprit."""
        if form_index not in self._parents:
            self._parents[form_index] = list(self._bind_variant(form_index, self.forms[form_index].scenario))
        return self._parents[form_index]

    def count_replays(self, run_index: int) -> int:
        """Return how many bindings give each new build each role in the stored scenario at `run_index`."""
        return len(self._bind_run(run_index).variants)

    def replay_run(self, trial: Trial) -> TrialResult:
        """Run a stored scenario under one binding."""
        assert self._filter is not None
        run = self.runs[trial.form_index]
        simulator, scenario, variants = self._bind_run(trial.form_index)
        (variant, binding), reproduction = variants[trial.number], self._reproductions.get(run)
        if trial.kind == "replay":
            self._filter.builder.sink.start_submitted_scenario()
        result = simulator.run(variant)
        if reproduction and self._add_recorded_hit(reproduction, binding, variant, result):
            return TrialResult(tuple(self._filter.list_problems(variant)), is_hit=True)
        if trial.kind == "values":
            return TrialResult()
        problems = self._filter.check_run(simulator, variant, result, is_strict=run in self.minimized_runs)
        form = next((form for form in self.forms if form.run == run), None)
        if not problems and form and form.is_shown_by(simulator, variant, scenario, result):
            problems.append(self._describe_recurrence(variant))
        return TrialResult(tuple(problems))

    def list_returns(self, form_index: int) -> list[FixReason]:
        """Return a reason for each substitution in which one form has its symptom again.

        Other problems do not count, because a later release may differ from the old builds in other ways.
        """
        form, reasons = self.forms[form_index], []
        for cluster in self._list_clusters(form_index, form.scenario) if form.hit else ():
            with suppress(InputError):
                if cluster.old_roles and form.find_hit(cluster.simulator, cluster.scenario):
                    reasons.append(FixReason("substitution", cluster.successors))
        return reasons

    def run_code_check(self, form_index: int, check: CodeCheck) -> list[FixReason]:
        """Run scenarios until they have tested all code of `check`. Return their problems."""
        assert self._filter is not None
        simulator, parents = self.comparison.simulator, self.list_parents(form_index)
        for cluster in self._list_clusters(form_index, self.forms[form_index].scenario):
            with suppress(InputError):
                if check.is_pending(0):
                    check.run_scenario(cluster.simulator, cluster.scenario)
        previous: Scenario | None = None
        for number in take_within_work(count(), tuning.MAX_TRIGGER_SEARCH_WORK):
            if not check.is_pending(number):
                break
            random = self._create_random(Trial("search", form_index, -1 - number), simulator)
            with suppress(InputError):
                if previous:
                    # The bug can need this code together with other timing.
                    variant, previous = shift_timing(random, previous), None
                elif number % 2 == 0:
                    variant = NeighborGenerator(random, simulator, parents).generate_variant()
                else:
                    # A corrected limit needs inputs beyond it, which no variant may have.
                    variant = _generate_small_scenario(random, simulator)
                if check.run_scenario(simulator, variant):
                    if problems := self._filter.check_run(simulator, variant, simulator.run(variant)):
                        return problems
                    previous = variant
        return []

    def run_trial(self, trial: Trial) -> TrialResult:
        """Run `trial`. A variant that the plug-in or a runtime refuses has no result."""
        assert self._filter is not None
        budget = WorkBudget(0)
        try:
            if trial.kind in ("replay", "values"):
                outcome = self.replay_run(trial)
            else:
                outcome = (
                    self._search_variant(trial) if trial.kind == "search" else self._compare_builds(trial)
                )
        except InputError as error:
            outcome = TrialResult(error=str(error))
        return outcome._replace(is_saturated=self._filter.is_saturated, work=max(1, budget.spent))

    def _bind_run(self, run_index: int) -> _BoundRun:
        if run_index not in self._bound_runs:
            lineage, run, bindings = self.comparison.lineage, self.runs[run_index], self._bindings
            simulator, scenario = apply_recorded_inputs(self.comparison.simulator, run, has_other_builds=True)
            variants = bind_scenario(simulator, lineage.old_digests, scenario, bindings) if bindings else {}
            others = bind_all_roles(simulator, lineage.old_digests, lineage, scenario)
            items = list((variants | others | variants).items())
            self._bound_runs[run_index] = _BoundRun(simulator, scenario, items)
        return self._bound_runs[run_index]

    def _create_random(self, trial: Trial, simulator: Simulator) -> Random:
        with exclude_work():
            constants = load_dictionary(simulator) if trial.kind != "timing" else ()
        return DictionaryRandom(f"{self.request.seed} {tuple(trial)}", constants)

    def _search_variant(self, trial: Trial) -> TrialResult:
        assert self._filter is not None
        simulator = self.comparison.simulator
        random = self._create_random(trial, simulator)
        variant = NeighborGenerator(random, simulator, self.list_parents(trial.form_index)).generate_variant()
        try:
            variant, result = run_with_host_margin(simulator, variant)
        except StepError:
            return _describe_step_error(variant)
        return TrialResult(tuple(self._filter.check_run(simulator, variant, result)))

    def _find_old_hit(self, trial: Trial) -> OldHit | None:
        form = self.forms[trial.form_index]
        if trial.kind == "recorded":
            return form.hit
        simulator = self.comparison.apply_new_clock(form.simulator)
        random = self._create_random(trial, self.comparison.old_simulator)
        if trial.kind == "timing":
            hit = form.find_hit(simulator, shift_timing(random, form.scenario))
            return None if hit is None or form.has_other_cause(simulator, hit) else hit
        generator = NeighborGenerator(random, simulator, [form.scenario])
        return form.find_variant_hit(simulator, shift_timing(random, generator.generate_variant()))

    def _compare_builds(self, trial: Trial) -> TrialResult:
        """Each successor needs one cluster in which it faces the inputs of the old hit."""
        if (hit := self._find_old_hit(trial)) is None:
            return TrialResult()
        try:
            return CPU_LIMIT.run_with_margin(lambda: self._run_old_hit(trial, hit), lambda _: True)
        except CatchUpError:
            raise  # The description expects it, and the variant counts as no hit.
        except StepError:
            return _describe_step_error(hit.scenario)

    def _run_old_hit(self, trial: Trial, hit: OldHit) -> TrialResult:
        assert self._filter is not None
        form, protocol = self.forms[trial.form_index], self.comparison.simulator.protocol
        is_recorded = trial.kind == "recorded"
        old_run = observe_run(form.simulator, hit.scenario, has_outputs=True) if is_recorded else None
        rule_indexes = form.hit.result.fired_rules if form.hit else ()
        missed: dict[str, list[FixReason]] = {}
        following: set[str] = set()
        references = self.roles[trial.form_index].list_kept_references()
        for simulator, scenario, successors, old_roles in self._list_clusters(trial.form_index, hit.scenario):
            run = observe_run(
                simulator,
                scenario,
                has_outputs=is_recorded and not (following | references).issuperset(successors),
            )
            if old_roles and form.has_problem(simulator, scenario, run.result, old_roles):
                return TrialResult((FixReason("substitution", successors),), is_hit=True)
            if not old_roles:
                if problems := self._filter.check_run(simulator, scenario, run.result):
                    return TrialResult(tuple(problems), is_hit=True)
                if form.is_shown_by(simulator, scenario, hit.scenario, run.result):
                    return TrialResult((self._describe_recurrence(scenario),), is_hit=True)
            reasons = list_missed_inputs(protocol, hit, run, rule_indexes, successors)
            successors = tuple(name for name in successors if name not in references)
            for name in successors:
                missed[name] = min(missed.get(name, reasons), reasons, key=len)
            if (
                old_run
                and not reasons
                and not following.issuperset(successors)
                and follows_old_run(hit.evidence, form.simulator, old_run, simulator, run)
            ):
                following.update(successors)
        missed_inputs = tuple(dict.fromkeys(reason for reasons in missed.values() for reason in reasons))
        if not missed:
            missed_inputs = (FixReason("no_successor", tuple(form.culprits)),)
        return TrialResult((), True, missed_inputs, bool(following) and following == missed.keys())

    def _bind_variant(self, form_index: int, variant: Scenario) -> dict[Scenario, Binding]:
        comparison, bindings = self.comparison, self.roles[form_index].list_bindings()
        return bind_scenario(comparison.simulator, comparison.lineage.old_digests, variant, bindings)

    def _list_clusters(self, form_index: int, variant: Scenario) -> Iterator[_Cluster]:
        """Yield the clusters of new builds, and the substitutions, for the old `variant`."""
        form, roles = self.forms[form_index], self.roles[form_index]
        simulator = apply_recorded_inputs(self.comparison.simulator, form.run, has_other_builds=True)[0]
        culprits = sorted(list_scenario_clients(variant).intersection(roles.culprits)) or roles.culprits
        for scenario, binding in self._bind_variant(form_index, variant).items():
            # Without the files of the old source, a run shows nothing about an upgrade.
            successors = () if roles.upgrades else sorted({binding[name] for name in culprits})
            yield _Cluster(simulator, scenario, tuple(successors))
        for replacement in roles.list_substitutions():
            mixed = self.comparison.substitute_builds(replacement).copy_with_protocol(simulator.protocol)
            yield _Cluster(mixed, variant, tuple(sorted(set(replacement.values()))), tuple(replacement))

    def _describe_recurrence(self, scenario: Scenario) -> FixReason:
        report = self.request.target.report
        assert report is not None
        return FixReason("same_symptom", (), (("seed", scenario.seed), ("kind", report.kind)))

    def _add_recorded_hit(
        self, reproduction: Reproduction, binding: Binding, scenario: Scenario, result: RunResult
    ) -> bool:
        """The recorded values, from the same roles, identify a finding better than any experiment."""
        assert self._filter is not None
        cause, divergence = self.request.target.cause, find_divergence(result, reproduction)
        if cause is None or divergence is None or (bound := _bind_cause(cause, binding)) not in self.causes:
            return False
        builder = self._filter.builder
        builder.add_duplicate(bound, Hit(scenario, result, divergence))
        return True

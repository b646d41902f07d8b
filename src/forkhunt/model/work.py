"""The work that a cluster hands to an engine. Each result is a pure function of its request."""

import operator
import typing
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Annotated, Final, Literal

from msgspec import Meta, field, structs

from forkhunt.model.build import Build
from forkhunt.model.coverage import Coverage
from forkhunt.model.finding import Cause, KnownReport, Report, Reproduction
from forkhunt.model.fixes import CodeChange, FixResult, FixTarget
from forkhunt.model.scenario import Record

Strategy = Literal["guided", "unguided", "random", "twins", "byzzfuzz"]
Weight = Annotated[int, Meta(ge=0, le=1_000_000)]
# The search around a finding that a fix must pass. About five core-seconds.
RECHECK_EVENT_BUDGET: Final = 6_000_000
# The share of a campaign's nodes whose coverage is measured. Probes slow a node by about 7%.
COVERAGE_SHARE: Final = 0.25
# Above the usual difference between languages.
_SLOW_BUILD_FACTOR: Final = 10


class StageWeights(Record):
    """The stages that apply to a campaign divide its work in these proportions.

    See journal/decisions/scheduler.md.
    """

    # Its runs are the ones that a gate counts, so it cannot be switched off.
    large: Annotated[int, Meta(ge=1, le=1_000_000)] = 25
    large_deep: Weight = 32
    daemon: Weight = 125
    messages: Weight = 70
    threads: Weight = 50
    small: Weight = 8
    small_deep: Weight = 11
    operands: Weight = 4
    sanitizer: Weight = 2
    escalation: Weight = 120
    single_node: Weight = 12
    counters: Weight = 8
    lift: Weight = 30
    # Only a fifth of the units have this stage, so it gets about 5% of a campaign.
    regressions: Weight = 50


class FeedbackSources(Record):
    """What the `guided` strategy learns from."""

    protocol_states: bool = True
    dictionary: bool = True
    shadows: bool = True
    violations: bool = True
    coverage: bool = True


class SearchOptions(Record):
    """`node_counts` and `node_count_weights` give the distribution of cluster sizes.

    `upgrades` lists (old, new) client names: a node that runs the first may restart into the second.
    """

    strategy: Strategy = "guided"
    node_counts: tuple[int, ...] = (16, 24, 32, 48, 64)
    node_count_weights: tuple[int, ...] = (35, 20, 20, 10, 15)
    heights: int = 10
    upgrades: tuple[tuple[str, str], ...] = ()
    stages: StageWeights = StageWeights()
    feedback: FeedbackSources = FeedbackSources()


class CorpusEntry(Record):
    """A scenario, and the coverage features (63-bit hashes) that were new when it ran.

    A merged corpus keeps an entry only if one of its `features` is not yet covered. An entry with a stage's
    `record` has no scenario, and its one feature is that record's key (fuzzer/corpus.py). One with neither
    has the features of scenarios that distillation dropped.
    """

    scenario: bytes
    features: tuple[int, ...]
    record: bytes | None = field(default=None, name="lead")


class Statistics(Record):
    """Additive counters. `unique_scenario_count` counts only scenarios that no other unit can repeat.

    `fired_counts` is by rule action. `compared_counts` gives, by client name, the heights at which
    its value was compared with that of another client. `over_budget_fork_count` counts the runs that
    forked after their Byzantine share had left the fault model. `rejected_scenario_count` counts the stored
    scenarios that the installed plug-in rejects or whose upgrade was omitted, and the truncated runs.
    The `small_` counters are for clusters below the campaign's sizes, whose runs add only failures and
    deviations to the others.
    `script_count` counts the executions of the single-node stage. `build_work` is by client name: the work of
    1,000 events, summed over the units that were slow.
    """

    scenario_count: int = 0
    unique_scenario_count: int = 0
    delivery_count: int = 0
    event_count: int = 0
    height_count: int = 0
    lag_count: int = 0
    stall_count: int = 0
    client_failure_count: int = 0
    deviation_count: int = 0
    over_budget_fork_count: int = 0
    rejected_scenario_count: int = 0
    small_scenario_count: int = 0
    small_event_count: int = 0
    script_count: int = 0
    node_count_histogram: dict[int, int] = {}
    fired_counts: dict[str, int] = {}
    compared_counts: dict[str, int] = {}
    # By state of a described daemon: the scenarios that reached it.
    state_counts: dict[str, int] = {}
    build_work: dict[str, int] = {}
    # By `format_upgrade`: the runs, small ones too, in which a node restarted on another build's files.
    upgrade_counts: dict[str, int] = {}
    # By action: the faults whose trigger never came, or that the search removed or reduced.
    unfired_counts: dict[str, int] = {}
    # Those of `scenario_count` that had faults, none of which fired.
    unfired_scenario_count: int = 0

    def get_fault_counts(self) -> dict[str, int]:
        """Return `fired_counts` without the transactions, which are no faults."""
        return {action: count for action, count in self.fired_counts.items() if action != "submit"}

    def find_slow_builds(self) -> dict[str, int]:
        """Return the builds that are far slower than the others, with the factor over the next one."""
        for faster, slower in pairwise(sorted(self.build_work.values())):
            if slower >= _SLOW_BUILD_FACTOR * faster:
                return {name: work // faster for name, work in self.build_work.items() if work >= slower}
        return {}


class AuditSample(Record):
    """A run to repeat on another worker. `step_digests` locates the first step that differs.

    `versions` are those of the simulator and the plug-in that gave the digests, or None if not recorded.
    """

    scenario: bytes
    trace_digest: str
    step_digests: bytes
    versions: tuple[int, int] | None = None


class ExploreRequest(Record):
    """A search that ends at `event_budget`, `scenario_limit` or `candidate_limit`, whichever is first.

    `event_budget` is in units of the work clock (runtimes/work_clock.py). The scheduler can exceed it.
    `known` must hold only causes that reproduce on these builds. The result's `coverage` is measured in
    `coverage_share` of the nodes of its runs. Unless a node runs out of fuel or a run is stopped, the share
    changes nothing else. One that `is_first` in its campaign begins with a run of each declared upgrade.
    """

    seed: int
    event_budget: int
    scenario_limit: int | None = None
    candidate_limit: int = 2
    options: SearchOptions = SearchOptions()
    corpus: tuple[CorpusEntry, ...] = ()
    known: tuple[Cause, ...] = ()
    known_reports: tuple[KnownReport, ...] = ()
    coverage_share: float = 0.0
    # A native build's coverage has all that this process has executed for that campaign.
    campaign: str | None = None
    is_first: bool = False
    # The scenarios of earlier findings and reports, around which a share of the unit searches.
    regressions: tuple[bytes, ...] = ()
    # A check of a pull request passes despite the hits of its base, and stores no scenario for later builds.
    is_check: bool = False
    # Whether the result has `function_hashes`.
    hashes_functions: bool = False
    # An estimate of the work of the campaign's earlier units, with which the generators' limits grow.
    earlier_work: int = 0
    # Near the end of a campaign's duration, the work of one executor until then. No longer loop starts.
    remaining_work: int | None = None


class DuplicateHits(Record):
    """Hits that evidence attributes to the known cause `signature`, with one of them as `sample`.

    An experiment tied each of `tied_scenarios` to the cause. The evidence for `ambiguous_scenarios` could
    also fit another cause, so dropping one must forbid `clean`. Together they are all `hit_count` hits.
    `hit_class` is `signature` for tied hits, and is empty if `sample` needs no analysis.
    """

    signature: str
    hit_count: int
    sample: Reproduction
    tied_scenarios: tuple[bytes, ...] = ()
    ambiguous_scenarios: tuple[bytes, ...] = ()
    hit_class: str = ""
    # The hits were tested, and fit the evidence of no known cause.
    is_unexplained: bool = False
    # If not 0, the hits lack less than this percentage of the cause's `traced_lines`.
    distance: int = 0


class ExploreResult(Record):
    """`candidates` are divergences that no known cause explains."""

    statistics: Statistics
    corpus: tuple[CorpusEntry, ...] = ()
    candidates: tuple[Reproduction, ...] = ()
    duplicates: tuple[DuplicateHits, ...] = ()
    reports: tuple[Report, ...] = ()
    audit_samples: tuple[AuditSample, ...] = ()
    coverage: Coverage = {}
    # By client name: the result of `encode_function_hashes`.
    function_hashes: dict[str, bytes] = {}


class Analysis(Record):
    """The triage of one candidate, in one of three forms.

    - `cause` and `minimized`: its own analysis. The signature can still equal a known one.
    - `cause` alone: a duplicate of that known cause.
    - `report` alone: the candidate did not reproduce.

    `candidates` are other divergences that the analysis uncovered. `original` is the candidate with its
    recorded inputs, if it had none. For a daemon's costly candidate, it is `minimized`, at any height.
    """

    cause: Cause | None = None
    minimized: Reproduction | None = None
    report: Report | None = None
    candidates: tuple[Reproduction, ...] = ()
    original: Reproduction | None = None


class Confirmation(Record):
    """`report` is set unless every replay gave the expected height, values and trace digest."""

    replay_count: int
    reproduced_count: int
    report: Report | None = None


class VerifyRequest(Record):
    """Tests whether `target`, which was saved on other builds, is fixed.

    `accepted_keys` are the `FixResult.keys` of its fixes and closures in earlier releases, and
    `earlier_changes` the `changes` of those releases. The search around it uses at least `event_budget`.
    `known` and `known_reports` are as in `ExploreRequest`.
    """

    target: FixTarget
    seed: int = 0
    event_budget: int = RECHECK_EVENT_BUDGET
    accepted_keys: tuple[str, ...] = ()
    known: tuple[Cause, ...] = ()
    known_reports: tuple[KnownReport, ...] = ()
    earlier_changes: tuple[CodeChange, ...] = ()


class VerifyResult(Record):
    """`fix` is the outcome, and `result` has every problem that the new builds showed, as for a rerun.

    If a finding reproduces, `reproduction` is its hit, and `cause` its cause in the new client names.
    `regressions` are the minimized scenarios in those names, for `ExploreRequest.regressions`.
    """

    fix: FixResult
    result: ExploreResult
    reproduction: Reproduction | None = None
    cause: Cause | None = None
    regressions: tuple[bytes, ...] = ()


class RerunRequest(Record):
    """Runs `scenarios` that first ran on other builds, whose `digests` are by client name.

    The first variant of each also runs with shadows, and with `has_shadows` all do. A scenario that
    `is_submitted` must not fail even outside the fault model. `old_builds` declare their clients.
    """

    scenarios: tuple[bytes, ...]
    digests: dict[str, str]
    has_shadows: bool = False
    is_submitted: bool = False
    known: tuple[Cause, ...] = ()
    known_reports: tuple[KnownReport, ...] = ()
    old_builds: dict[str, Build] = {}


class SharedHit(Record):
    """A check's `candidate`, which its base has with the same values. `hit_classes` need no attribution."""

    hit_classes: tuple[str, ...]
    candidate: Reproduction
    base_candidate: Reproduction


class SharedReport(Record):
    """A check's blocking `report`, whose scenario has the same trace on its base."""

    report: Report
    base_report: Report


class Observations(Record):
    """What the runs of a task showed besides its result.

    `hit_scenarios` showed a problem that no candidate or report has. Other builds rerun them.
    `untested_counts` has, for identities of reports, the occurrences that were neither tested nor stored.
    Only a check has shared problems, which are in no other field, and `regression_scenarios`, which are those
    of its candidates, minimized forms and reports that the base is shown to pass.
    """

    candidates: tuple[Reproduction, ...] = ()
    duplicates: tuple[DuplicateHits, ...] = ()
    reports: tuple[Report, ...] = ()
    hit_scenarios: tuple[bytes, ...] = ()
    untested_counts: tuple[tuple[KnownReport, int], ...] = ()
    shared_hits: tuple[SharedHit, ...] = ()
    shared_reports: tuple[SharedReport, ...] = ()
    regression_scenarios: tuple[bytes, ...] = ()
    # As those, but their problem shows in too few timings to rule out that the base has it too.
    undecided_scenarios: tuple[bytes, ...] = ()
    # The first error of each task's `Statistics.rejected_scenario_count`.
    rejections: tuple[str, ...] = ()

    def __add__(self, other: "Observations") -> "Observations":
        return Observations(*map(operator.add, structs.astuple(self), structs.astuple(other)))


class Engine(typing.Protocol):
    """Runs work on one set of builds, in the calling process, on one core."""

    # The measured CPU time of the last `explore` in the stages that are listed apart. Results are pure,
    # so it is no part of one.
    stage_cpu_seconds: dict[str, float]

    def take_observations(self) -> Observations:
        """Return what the tasks since the previous call saw besides their results. It must be saved too."""

    def set_base(self, base_builds: Mapping[str, Build]) -> None:
        """Compare what the next tasks find with the base of a check, or with nothing if that is empty."""

    def prepare_builds(self) -> None:
        """Compile the variants of the builds that a search needs, without running any scenario."""

    def explore(self, request: ExploreRequest) -> ExploreResult:
        """Generate and run scenarios."""

    def run_scenarios(self, scenarios: Sequence[bytes], known_causes: Sequence[Cause]) -> ExploreResult:
        """Run scenarios that a user submitted."""

    def analyze(
        self,
        candidate: Reproduction,
        known_causes: Sequence[Cause],
        known_reports: Sequence[KnownReport] = (),
        *,
        is_from_search: bool = False,
    ) -> Analysis:
        """Attribute `candidate` to a known cause, or minimize it and derive its signature."""

    def confirm(self, reproduction: Reproduction, replay_count: int) -> Confirmation:
        """Replay `reproduction`. The caller provides the fresh process."""

    def verify(self, request: VerifyRequest, old_builds: Mapping[str, Build]) -> VerifyResult:
        """Test whether a finding or report that was saved on `old_builds` is fixed on these builds."""

    def rerun(self, request: RerunRequest) -> ExploreResult:
        """Run earlier hits, submitted scenarios or reports, with each build in each role it may have."""

    def minimize_report(
        self, report: Report, known_causes: Sequence[Cause] = (), known_reports: Sequence[KnownReport] = ()
    ) -> Report:
        """Return the blocking `report` with a `minimized_scenario`, which is its own if none is smaller."""

    def audit(self, sample: AuditSample) -> Report | None:
        """Repeat a run, and return a nondeterminism report if its trace differs."""

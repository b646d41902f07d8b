"""An engine that simulates nothing. Its build files say how it behaves.

Select it with `--engine fake_engine:create_engine`, with this directory on PYTHONPATH.
"""

import hashlib
import os
import signal
import time
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec

from forkhunt.model import behavior as behaviors
from forkhunt.model import work
from forkhunt.model.build import Build
from forkhunt.model.coverage import BuildCoverage, CodeSet
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause, Report, ReportKind, Reproduction
from forkhunt.model.fixes import FixReason, FixResult, list_recorded_runs
from forkhunt.model.triggers import Trigger

FACTORY = "fake_engine:create_engine"
# If set, a search hangs once the corpus has this many entries, so that its campaign cannot finish.
HANG_VARIABLE = "FAKE_ENGINE_HANGING_CORPUS_LENGTH"
# If set, a seed gives other scenarios, as after an upgrade of forkhunt.
VERSION_VARIABLE = "FAKE_ENGINE_VERSION"
# If set, the file to which a preparation writes the name of its builds.
PREPARATION_VARIABLE = "FAKE_ENGINE_PREPARATION_PATH"
MAGIC = b"\0asm"
EVENTS_PER_SCENARIO = 100_000
HALT = FixReason("missed_values", fields=(("height", 3),))
WEAK_EVIDENCE = FixReason("weak_evidence", fields=(("hit_count", 2), ("run_count", 20)))
COVERAGE = {"alpha": BuildCoverage(CodeSet({"alpha.c": frozenset([1])}), 8, 0)}

Defect = Literal[
    "unloadable",
    "crashes",
    "never_finalizes",
    "stalls",
    "fails_analysis",
    "fails_replays",
    "fails_audits",
    "halts",
]


class Behavior(msgspec.Struct, omit_defaults=True):
    """`bugs` gives each bug's period: it fires in one scenario of that many. `salt` changes in which."""

    name: str = ""
    bugs: dict[str, int] = {}
    salt: int = 0
    defect: Defect | None = None
    scenario_seconds: float = 0.0
    # Scenarios that diverge, whatever the periods, with the bug that they are attributed to.
    witnesses: dict[str, str] = {}
    # Scenarios in which alpha fails.
    traps: tuple[str, ...] = ()
    # Every scenario gives a report of this kind.
    constant_report: ReportKind | None = None
    # Scenarios that end the executor.
    exits: tuple[str, ...] = ()
    # Scenarios that end the whole worker, which must be a process of its own.
    worker_exits: tuple[str, ...] = ()
    # The test of a fix on this build finds no evidence.
    lacks_evidence: bool = False


def write_builds(directory: Path, behavior: Behavior) -> dict[str, Build]:
    """Write the clients "alpha", which has `behavior`, and "beta", which is correct."""
    directory.mkdir(parents=True, exist_ok=True)
    builds = {}
    for name, item in {"alpha": behavior, "beta": Behavior("beta")}.items():
        content = MAGIC + msgspec.json.encode(item)
        digest = hashlib.sha256(content).hexdigest()
        builds[name] = Build(digest, "wasm", directory / f"{digest}.wasm")
        builds[name].path.write_bytes(content)
    return builds


def accept_fake_scenarios() -> None:
    """Let this process's coordinators take this engine's scenarios, which are not JSON."""
    from forkhunt.cluster.coordinator.http import validation

    validate_scenarios = validation.validate_scenarios
    validation.validate_scenarios = lambda scenarios, build_set: validate_scenarios(
        [scenario for scenario in scenarios if scenario.startswith(b"{")], build_set
    )


def create_cause(bug: str) -> Cause:
    return Cause(
        bug,
        f"alpha has the bug {bug}",
        ("alpha",),
        behaviors.Behavior("different_value", "another value"),
        Trigger(rules=(("a trigger",),)),
    )


def create_reproduction(scenario: bytes, bug: str, atom_count: int = 9) -> Reproduction:
    return Reproduction(
        scenario, 3, ("00", bug.encode().hex()), (("beta",), ("alpha",)), "", atom_count, 1, 1
    )


def create_statistics(scenario_count: int, compared_count: int = 10) -> work.Statistics:
    return work.Statistics(
        scenario_count=scenario_count,
        unique_scenario_count=scenario_count,
        delivery_count=1000 * scenario_count,
        node_count_histogram={16: scenario_count},
        fired_counts={"drop": scenario_count},
        compared_counts={"alpha": compared_count * scenario_count, "beta": 10 * scenario_count},
    )


def create_fix(*reasons: FixReason, keys: tuple[str, ...] = ("alpha",), **fields: Any) -> work.VerifyResult:
    """Return the result of a recheck that found nothing. It is inconclusive if it has `reasons`."""
    fix = FixResult("inconclusive" if reasons else "fixed", reasons, clients=("alpha",), keys=keys)
    return work.VerifyResult(fix, work.ExploreResult(work.Statistics(), **fields))


def create_recurrence(
    reproduction: Reproduction | None = None, cause: Cause | None = None, **fields: Any
) -> work.VerifyResult:
    """Return the result of a recheck in which the item reproduces."""
    fix = FixResult("reproduces", (FixReason("same_cause", fields=(("seed", 0),)),))
    return work.VerifyResult(fix, work.ExploreResult(work.Statistics(), **fields), reproduction, cause)


class FakeEngine:
    def __init__(self, behavior: Behavior, digests: Sequence[str] = ()):
        self._behavior = behavior
        self._digests = digests
        self._is_fresh = True
        self._confirmation_count = 0
        self.stage_cpu_seconds: dict[str, float] = {}

    def take_observations(self) -> work.Observations:
        return work.Observations()

    def set_base(self, base_builds: Mapping[str, Build]) -> None:
        """It shares no problem with a base, so a check triages each."""

    def prepare_builds(self) -> None:
        self._is_fresh = False
        if path := os.environ.get(PREPARATION_VARIABLE):
            Path(path).write_text(self._behavior.name)

    def explore(self, request: work.ExploreRequest) -> work.ExploreResult:
        if self._behavior.defect == "crashes":
            os._exit(9)
        if len(request.corpus) >= int(os.environ.get(HANG_VARIABLE, 1 << 30)):
            signal.pause()
        count = min(
            request.event_budget // EVENTS_PER_SCENARIO, request.scenario_limit or request.event_budget
        )
        seed = request.seed + int(os.environ.get(VERSION_VARIABLE, "0"))
        scenarios = [b"%d-%d" % (seed, index) for index in range(count)]
        result = self._run(scenarios, request.known, request.candidate_limit)
        # Each unit covers one feature more than the corpus that it was given.
        entry = work.CorpusEntry(scenarios[0], (len({item.features for item in request.corpus}),))
        corpus = (entry,) if entry.features[0] < 100 else ()
        return msgspec.structs.replace(
            result, corpus=corpus, coverage=COVERAGE if request.coverage_share else {}
        )

    def run_scenarios(self, scenarios: Sequence[bytes], known: Sequence[Cause]) -> work.ExploreResult:
        return self._run(scenarios, known, len(scenarios))

    def analyze(
        self, candidate: Reproduction, known: Sequence[Cause], known_reports=(), **_
    ) -> work.Analysis:
        self._is_fresh = False
        if self._behavior.defect == "fails_analysis":
            return work.Analysis(report=_create_report("nondeterminism", candidate.scenario))
        cause = create_cause(bytes.fromhex(candidate.values[1]).decode())
        minimized = None if cause in known else msgspec.structs.replace(candidate, atom_count=2)
        return work.Analysis(cause, minimized)

    def confirm(self, reproduction: Reproduction, replay_count: int) -> work.Confirmation:
        # A finding has two forms.
        self._confirmation_count += 1
        if not self._is_fresh or self._confirmation_count > 2:
            raise RuntimeError("a confirmation ran in a process that had done other work")
        if self._behavior.defect == "fails_replays" or not self._find_bug(reproduction.scenario):
            report = _create_report("nondeterminism", reproduction.scenario)
            return work.Confirmation(replay_count, replay_count - 1, report)
        return work.Confirmation(replay_count, replay_count)

    def verify(self, request: work.VerifyRequest, old_builds) -> work.VerifyResult:
        self._is_fresh = False
        if not old_builds or not all(build.path.exists() for build in old_builds.values()):
            raise RuntimeError("a recheck ran without the builds on which its forms were saved")
        target, culprit = request.target, request.target.culprit or "alpha"
        if self._behavior.defect == "halts":
            return create_fix(HALT)
        if target.report:
            scenarios = [run.scenario for run in list_recorded_runs(target.report)]
            result = self._run(scenarios, request.known, len(scenarios))
            if result.reports or result.candidates or result.duplicates:
                return msgspec.structs.replace(create_recurrence(), result=result)
        else:
            scenarios = [form.scenario for form in (*target.minimized, *target.originals)]
            for scenario in (*scenarios, *(b"%d-%d" % (request.seed, index) for index in range(10_000))):
                if self._find_bug(scenario) == target.cause.signature:
                    return create_recurrence(create_reproduction(scenario, target.cause.signature))
        keys, reasons = [culprit], []
        if self._behavior.lacks_evidence and culprit not in request.accepted_keys:
            reasons.append(WEAK_EVIDENCE)
        if target.culprit and old_builds[culprit].digest in self._digests:
            keys.append(f"unchanged {culprit}")
            reasons.append(FixReason("unchanged_culprit", (culprit,)))
        return msgspec.structs.replace(create_fix(*reasons, keys=tuple(keys)), regressions=(scenarios[0],))

    def rerun(self, request: work.RerunRequest) -> work.ExploreResult:
        return self._run(request.scenarios, request.known, len(request.scenarios))

    def minimize_report(self, report: Report, known=(), known_reports=()) -> Report:
        self._is_fresh = False
        return msgspec.structs.replace(report, minimized_scenario=report.scenario[:4])

    def audit(self, sample: work.AuditSample) -> Report | None:
        self._is_fresh = False
        is_different = self._behavior.defect == "fails_audits"
        return _create_report("nondeterminism", sample.scenario) if is_different else None

    def _find_bug(self, scenario: bytes) -> str | None:
        if scenario.decode("latin-1") in self._behavior.exits:
            os._exit(9)
        if scenario.decode("latin-1") in self._behavior.worker_exits:
            os.kill(os.getppid(), signal.SIGKILL)
            os._exit(9)
        if witness := self._behavior.witnesses.get(scenario.decode("latin-1")):
            return witness
        for bug, period in self._behavior.bugs.items():
            if (
                zlib.crc32(hashlib.md5(b"%s%s%d" % (scenario, bug.encode(), self._behavior.salt)).digest())
                % period
                == 0
            ):
                return bug
        return None

    def _run(self, scenarios: Sequence[bytes], known: Sequence[Cause], limit: int) -> work.ExploreResult:
        self._is_fresh = False
        candidates: list[Reproduction] = []
        hits: dict[str, list[Reproduction]] = {}
        count = 0
        while count < len(scenarios) and len(candidates) < limit:
            if bug := self._find_bug(scenarios[count]):
                reproductions = hits.setdefault(bug, []) if create_cause(bug) in known else candidates
                reproductions.append(create_reproduction(scenarios[count], bug))
            count += 1
        time.sleep(count * self._behavior.scenario_seconds)
        defect = self._behavior.defect
        reports = [_create_report("stall", scenario) for scenario in scenarios[:1] if defect == "stalls"]
        if kind := self._behavior.constant_report:
            first, *others = scenarios
            reports.append(
                msgspec.structs.replace(_create_report(kind, first), other_scenarios=tuple(others))
            )
        traps = [scenario for scenario in scenarios if scenario.decode("latin-1") in self._behavior.traps]
        return work.ExploreResult(
            create_statistics(count, 0 if defect == "never_finalizes" else 10),
            candidates=tuple(candidates),
            duplicates=tuple(_create_duplicate(bug, reproductions) for bug, reproductions in hits.items()),
            reports=(*reports, *(_create_report("client_failure", scenario) for scenario in traps[:1])),
            audit_samples=tuple(work.AuditSample(scenario, "", b"") for scenario in scenarios[:1]),
        )


def create_engine(protocol_name: str, builds: Mapping[str, Build]) -> work.Engine:
    behavior = msgspec.json.decode(builds["alpha"].path.read_bytes()[len(MAGIC) :], type=Behavior)
    if behavior.defect == "unloadable":
        raise InputError("build alpha is not a valid module")
    return FakeEngine(behavior, [build.digest for build in builds.values()])


def _create_duplicate(bug: str, hits: Sequence[Reproduction]) -> work.DuplicateHits:
    """The first hit is ambiguous, and the others are tied."""
    scenarios = tuple(hit.scenario for hit in hits)
    return work.DuplicateHits(bug, len(hits), hits[0], scenarios[1:], scenarios[:1])


def _create_report(kind: ReportKind, scenario: bytes) -> Report:
    return Report(kind, "alpha", "alpha", f"{kind} in alpha", scenario)

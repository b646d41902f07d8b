"""Wraps a worker's engine, so that the history shows which units ran, independently of the cluster."""

import hashlib
import os
import pkgutil
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from forkhunt.model.build import Build
from forkhunt.model.finding import Cause
from forkhunt.model.work import (
    Analysis,
    ExploreRequest,
    ExploreResult,
    RerunRequest,
    VerifyRequest,
    VerifyResult,
)
from history.events import (
    Diagnosis,
    Recheck,
    Recorder,
    UnitFinished,
    UnitStarted,
    compute_builds_key,
    get_time,
)

FACTORY = "history.recording_engine:RecordingEngine"
PATH_VARIABLE = "HISTORY_UNITS_PATH"


class RecordingEngine:
    def __init__(self, protocol_name: str, builds: Mapping[str, Build]):
        module = "cluster.fake_engine" if protocol_name == "fake" else "forkhunt.engine.local"
        self._engine = pkgutil.resolve_name(f"{module}:create_engine")(protocol_name, builds)
        self._builds = compute_builds_key(build.digest for build in builds.values())
        self._recorder = Recorder(Path(os.environ[PATH_VARIABLE]))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._engine, name)

    def explore(self, request: ExploreRequest) -> ExploreResult:
        # Hashing a whole corpus would slow a measured worker.
        inputs = msgspec.structs.replace(request, corpus=(len(request.corpus), *request.corpus[-100:]))
        return self._record_unit(inputs, lambda: self._engine.explore(request))

    def run_scenarios(self, scenarios: Sequence[bytes], known: Sequence[Cause]) -> ExploreResult:
        return self._record_unit(scenarios, lambda: self._engine.run_scenarios(scenarios, known))

    def rerun(self, request: RerunRequest) -> ExploreResult:
        settings = request.digests, request.has_shadows
        keys = tuple(self._compute_key((scenario, settings)) for scenario in request.scenarios)
        return self._record_unit(
            (request.scenarios, request.digests), lambda: self._engine.rerun(request), keys
        )

    def analyze(self, *arguments, **options) -> Analysis:
        analysis = self._engine.analyze(*arguments, **options)
        if analysis.cause:
            self._recorder.record_event(Diagnosis(self._builds, analysis.cause.signature, get_time()))
        return analysis

    def verify(self, request: VerifyRequest, old_builds) -> VerifyResult:
        result = self._engine.verify(request, old_builds)
        if (cause := request.target.cause) and result.fix.status in ("fixed", "inconclusive"):
            is_conclusive = result.fix.status == "fixed" and set(result.fix.keys).isdisjoint(
                request.accepted_keys
            )
            self._recorder.record_event(Recheck(self._builds, cause.signature, get_time(), is_conclusive))
        elif cause and result.fix.status == "reproduces":
            self._recorder.record_event(Diagnosis(self._builds, cause.signature, get_time()))
        return result

    def _compute_key(self, inputs: object) -> str:
        return hashlib.sha256(msgspec.msgpack.encode((self._builds, inputs))).hexdigest()[:16]

    def _record_unit(
        self, inputs: object, run_unit: Callable[[], ExploreResult], scenario_keys: tuple[str, ...] = ()
    ) -> ExploreResult:
        unit = self._compute_key(inputs)
        self._recorder.record_event(UnitStarted(unit, self._builds, get_time(), scenario_keys))
        result = run_unit()
        hit_count = sum(item.hit_count for item in result.duplicates)
        listed_count = sum(len(item.tied_scenarios + item.ambiguous_scenarios) for item in result.duplicates)
        repeatable_count = result.statistics.scenario_count - result.statistics.unique_scenario_count
        event = UnitFinished(
            unit,
            get_time(),
            scenario_count=result.statistics.unique_scenario_count,
            divergence_count=len(result.candidates) + hit_count,
            blocking_report_count=sum(report.is_blocking for report in result.reports),
            unlisted_hit_count=hit_count - listed_count,
            mutant_count=repeatable_count if isinstance(inputs, ExploreRequest) else 0,
            symptoms=tuple((report.kind, report.key) for report in result.reports if report.is_blocking),
        )
        self._recorder.record_event(event)
        return result

"""Finds values that differ between undisturbed nodes of one build: a bug of the daemon or its description."""

from itertools import cycle
from typing import Final

from msgspec import structs

from forkhunt.files.build_settings import read_settings
from forkhunt.model.finding import KnownReport
from forkhunt.model.node_rules import SUSPEND_EVENT
from forkhunt.model.requests import DaemonRequest, get_request
from forkhunt.model.scenario import Match, Scenario, Submit
from forkhunt.simulator.result import Hit, RunResult, SelfDisagreement
from forkhunt.simulator.simulator import Simulator, suppress_step_errors
from forkhunt.triage.causes.spectra import CLOSE_DISTANCE, collect_spectrum, measure_distance
from forkhunt.triage.detection.variants import ReportFilter
from forkhunt.triage.substitution import create_uniform_scenario

# A value that depends on local state differs only with some timings. Most hits with faults are real forks,
# for which every trial is wasted.
_TRIAL_COUNT: Final = 2
_SUSPECT_TRIAL_COUNT: Final = 12
_MIN_HEIGHTS: Final = 12


def list_faultless_requests(scenario: Scenario, result: RunResult) -> tuple[Submit, ...]:
    """Return the `submit` rules. One that waits for a fault starts at the height that it had in `result`."""
    rules = []
    for index, rule in enumerate(scenario.rules):
        if isinstance(rule, Submit):
            time_ms, at = result.rule_start_times.get(index), rule.at
            if time_ms is not None and (at.restarts or at.event == SUSPEND_EVENT):
                heights = (event.height - 1 for event in result.events if event.time_ms <= time_ms)
                at = Match(min(max((1, *heights)), scenario.heights), type="finalize")
            rules.append(structs.replace(rule, at=at))
    return tuple(rules)


def find_self_disagreement(
    simulator: Simulator, hit: Hit, *, is_suspected: bool = False
) -> SelfDisagreement | None:
    """Repeat the workload of `hit` without faults, on each of its builds alone.

    There are more trials if a disagreement `is_suspected`, or `hit` has no faults itself. Only a description
    can choose a value that is no function of the height, and a broken rule shows that the fork is real.
    """
    if not simulator.protocol.has_connections or hit.result.violations:
        return None
    workload = list_faultless_requests(hit.scenario, hit.result)
    heights = max(hit.scenario.heights, _MIN_HEIGHTS)
    faultless = structs.replace(hit.scenario, rules=workload, byzantine=(), twins=(), heights=heights)
    sides = sorted(hit.divergence.sides, key=lambda side: len(side.nodes))
    clients = cycle(dict.fromkeys(client for side in sides for client in side.clients))
    is_suspected |= workload == hit.scenario.rules
    for trial in range(_SUSPECT_TRIAL_COUNT if is_suspected else _TRIAL_COUNT):
        client = next(clients)
        scenario = create_uniform_scenario(structs.replace(faultless, seed=faultless.seed ^ trial), client)
        with suppress_step_errors():
            divergences = simulator.run(scenario).divergences
        if divergences:
            return SelfDisagreement(client, scenario, divergences)
    return None


def match_self_disagreement(
    simulator: Simulator, hit: Hit, report_filter: ReportFilter
) -> KnownReport | None:
    """Return the stored self-disagreement of the smallest side's build, if `hit` has its traced lines."""
    client = min(hit.divergence.sides, key=lambda side: len(side.nodes)).clients[0]
    identity = KnownReport("self_disagreement", client, client)
    causes = (form.cause for form in report_filter.list_forms(identity) if form.cause)
    for lines in (cause.traced_lines for cause in causes if cause.traced_lines and not hit.result.violations):
        if measure_distance(lines, collect_spectrum(simulator, hit.result)) < CLOSE_DISTANCE:
            return identity
    return None


def _format_request(request: DaemonRequest) -> str:
    method = request.method or ("GET" if request.body is None else "POST")
    parts = (method, request.path, request.body) if request.path else request.command
    steps = (step.send or step.send_hex for step in request.tcp)
    return " ".join(" ".join(filter(None, (*parts, *steps))).split())


def list_described_requests(simulator: Simulator, evidence: SelfDisagreement) -> tuple[tuple[str, str], ...]:
    """Return the description's key and text of each request that the scenario of `evidence` sends."""
    build = simulator.builds.get(evidence.client)
    if (description := build and read_settings(build).daemon) is None:
        return ()
    rules = [rule for rule in evidence.scenario.rules if isinstance(rule, Submit)]
    names = [request.request for request in map(get_request, rules) if request]
    requests: dict[str, DaemonRequest | None] = {
        f"requests.{name}": description.requests.get(name) for name in names
    }
    if description.submit and (description.submit.interval_ms or len(names) < len(rules)):
        requests["submit"] = description.submit
    requests["query"] = description.query
    return tuple((key, _format_request(request)) for key, request in requests.items() if request)

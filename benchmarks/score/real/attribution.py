"""Decides whether a minimized scenario shows one particular bug (journal/decisions/real-bug-score.md).

A release has many bugs, and the next one fixes many. So the scenario must also pass when only this bug is
fixed. Another build can miss a narrow window by chance, so that pass needs evidence of its own.
"""

from collections.abc import Callable, Mapping
from functools import cache, partial
from math import comb
from pathlib import Path
from typing import Final, Literal

from msgspec import structs

from benchmarks.score.real.bugs import RealBug, Role
from forkhunt.builder.build import COPY_SUFFIX
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.failures import mask_values
from forkhunt.model.scenario import Crash, Match, Partition, Pause, Rule, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage.detection.stalls import extend_timeout, is_stalled

Attribution = Literal["saved", "no symptom", "other bug", "fails on the fixed release", "unconfirmed"]
Runner = Callable[[Role, Scenario], RunResult]

MAX_SEED_COUNT: Final = 96
# The test ends early if this many seeds show no symptom.
_MAX_EMPTY_SEED_COUNT: Final = 32
# It also ends once the patched build has this many symptoms, and half as many as the affected one.
_MAX_PATCHED_COUNT: Final = 3
# The test is repeated after each seed, so about 0.6% of the forms that a patch does not affect pass it.
SIGNIFICANCE_LEVEL: Final = 0.005
_RECOVERY_TIMEOUT_MS: Final = 60_000
_HALT_MESSAGE: Final = "halt"


def list_symptoms(result: RunResult) -> set[str]:
    """Return what is wrong in `result`, in terms that do not depend on the build or the seed."""
    symptoms = {mask_values(failure.message.partition("\n")[0]) for failure in result.failures}
    symptoms |= {violation.rule for violation in result.violations}
    return symptoms | ({"fork"} if result.divergences or result.contradictions else set())


def _run_with_halts(run: Runner, role: Role, scenario: Scenario) -> RunResult:
    """Like `run`, but a stall or lag that outlasts a longer timeout is a failure, and so a symptom."""
    if not is_stalled(result := run(role, scenario)):
        return result
    extended = run(role, extend_timeout(scenario, 2 * result.duration_ms + _RECOVERY_TIMEOUT_MS))
    if extended.ending == "finished":
        return extended._replace(rule_start_times=result.rule_start_times)
    return result._replace(failures=(ClientFailure(0, role, result.duration_ms, _HALT_MESSAGE),))


def _has_passed(result: RunResult) -> bool:
    # A cluster that finalizes nothing shows no symptom either.
    return not list_symptoms(result) and result.ending in ("finished", "lag")


def _has_equal_faults(first: RunResult, second: RunResult) -> bool:
    """Return whether both runs have the same logged events and file operations until their last rule."""
    if not first.rule_start_times or first.rule_start_times != second.rule_start_times:
        return False
    last_time_ms = max(first.rule_start_times.values())
    first_events, second_events = (
        [(item.time_ms, item.node, item.name) for item in result.events if item.time_ms <= last_time_ms]
        for result in (first, second)
    )
    return first_events == second_events


def _pin_faults(run: Runner, role: Role, scenario: Scenario, start_times: Mapping[int, int]) -> Scenario:
    """Give faults the delays that they have in `start_times`, after the last request before them.

    A log event, such as one node's candidacy in one term, seldom recurs with another seed.
    """
    fired = {index: rule for index, rule in enumerate(scenario.rules) if index in start_times}
    times = {index: start_times[index] for index, rule in fired.items() if _can_be_pinned(rule)}
    anchors = [
        index
        for index, rule in fired.items()
        if isinstance(rule, Submit) and start_times[index] <= min(times.values(), default=-1)
    ]
    if not anchors:
        return scenario
    anchor, rules = max(anchors, key=start_times.__getitem__), list(scenario.rules)
    # Each build gets its own run, so that the times favor neither.
    if (anchor_ms := run(role, scenario).rule_start_times.get(anchor)) is None:
        return scenario
    for index, time_ms in times.items():
        at = Match(time_ms=max(1, anchor_ms + time_ms - start_times[anchor]))
        rules[index] = structs.replace(rules[index], at=at)
    return structs.replace(scenario, rules=tuple(rules))


def _can_be_pinned(rule: Rule) -> bool:
    # A time cannot fall between two file operations of one step.
    return isinstance(rule, Crash | Partition | Pause) and rule.at.path is None


def _is_rarer_with_patch(run: Runner, scenario: Scenario, affected: RunResult, patched: RunResult) -> bool:
    """Return whether, with other seeds, the patch makes the symptoms significantly rarer, by a sign test."""
    counts: dict[Role, int] = {"affected": 0, "patched": 0}
    start_times = {"affected": [affected.rule_start_times], "patched": [affected.rule_start_times]}
    # The delays of one build are tuned to it. A patch can move an event, and another bug's window with it.
    if patched.rule_start_times != affected.rule_start_times:
        start_times["patched"].append(patched.rule_start_times)

    @cache
    def has_symptom(role: Role, index: int) -> bool:
        # The scenario's own seed was selected for its result, so it is no sample.
        variant = structs.replace(scenario, seed=((scenario.seed ^ 1) + 2 * index) % (1 << 63))
        pinned = (_pin_faults(run, role, variant, times) for times in start_times[role])
        samples = pinned if index % 2 else [variant]
        return any(list_symptoms(affected) & list_symptoms(run(role, item)) for item in samples)

    if not any(has_symptom("affected", index) for index in range(_MAX_EMPTY_SEED_COUNT)):
        return False
    for index in range(MAX_SEED_COUNT):
        for role in counts:
            counts[role] += has_symptom(role, index)
        if counts["patched"] >= max(_MAX_PATCHED_COUNT, counts["affected"] / 2):
            return False
        total = sum(counts.values())
        if sum(comb(total, count) for count in range(counts["patched"] + 1)) <= SIGNIFICANCE_LEVEL * 2**total:
            # A fix that leaves a quarter of the occurrences is not the fix of this cause.
            return 4 * counts["patched"] < counts["affected"]
    return False


def attribute_scenario(run: Runner, scenario: Scenario) -> Attribution:
    """Return "saved" if `scenario` shows the bug whose three builds `run` runs, and else why not."""
    affected = run("affected", scenario)
    if is_stalled(affected) and not list_symptoms(affected):
        run = partial(_run_with_halts, run)
        affected = run("affected", scenario)
    if not (symptoms := list_symptoms(affected)):
        return "no symptom"
    patched = run("patched", scenario)
    if symptoms & list_symptoms(patched):
        return "other bug"
    if not _has_passed(run("fixed", scenario)):
        return "fails on the fixed release"
    is_confirmed = _has_passed(patched) and (
        _has_equal_faults(affected, patched) or _is_rarer_with_patch(run, scenario, affected, patched)
    )
    return "saved" if is_confirmed else "unconfirmed"


@cache
def _load_simulator(campaign_path: Path, release: str) -> Simulator:
    """Return a simulator in which the builds of `campaign_path` have the names of those of `release`."""
    campaign, builds = load_campaign(campaign_path)
    renamed = dict(zip((release, release + COPY_SUFFIX), builds.values(), strict=True))
    return create_simulator(load_protocol(campaign.protocol), renamed)


def load_role(bug: RealBug, builds_directory: Path, role: Role) -> Simulator:
    """Return the simulator of the build `role`, which runs the scenarios of the affected release."""
    return _load_simulator(bug.get_campaign_path(builds_directory, role), bug.details.affected)


def attribute_form(bug: RealBug, builds_directory: Path, form: bytes) -> Attribution:
    """Like `attribute_scenario`, for an encoded scenario of a campaign on the affected release."""
    load_simulator = partial(load_role, bug, builds_directory)
    scenario = decode_scenario(form, load_simulator("affected").protocol)
    return attribute_scenario(lambda role, variant: load_simulator(role).run(variant), scenario)

"""Turns a divergence into a minimized scenario and a cause.

One bug has many minimal forms. Each form gives its own trigger, which recognizes later hits cheaply,
and forms that the evidence connects share one signature.
"""

from collections.abc import Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.header import generate_seed, generate_stakes
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import MAX_UINT64, Crash, Scenario
from forkhunt.model.triggers import (
    count_rules,
    describe_scenario,
    is_distinctive,
    is_part_of,
    is_self_contained,
    match_trigger,
    widen_trigger,
)
from forkhunt.model.work import Analysis
from forkhunt.simulator.deviations import RESTART_SUFFIX
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution import (
    create_cause,
    derive_execution_cause,
    derive_plain_fork_cause,
    find_causal_deviation,
)
from forkhunt.triage.duplicates import explain_divergence
from forkhunt.triage.minimize.goals import DeviationGoal, DivergenceGoal, ExecutionGoal, Hit
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.reproduction import attach_inputs, create_reproduction
from forkhunt.triage.substitution import is_culprit
from forkhunt.triage.symptoms import list_symptoms

_PROBE_COUNT: Final = 30
_MAX_PROBE_ATTEMPTS: Final = 150
# Probes keep the minimal scenario's crashes and nodes, so they overrate a trigger that depends on those.
# This cap is below the threshold of `Cause.is_sufficient`.
_MAX_INCOMPLETE_HIT_RATE: Final = 0.5
# A widened trigger is a guess, so it never counts as sufficient.
_WIDENED_HIT_RATE: Final = 0.15


def _vary_context(random: Random, simulator: Simulator, scenario: Scenario) -> Scenario:
    """Redraw what a trigger does not name: timing, honest stakes and payload details."""
    scenario = simulator.protocol.mutate_payloads(random, scenario)
    scale = max(1, sum(scenario.stakes) >> 20)
    drawn = generate_stakes(random, len(scenario.stakes))
    stakes = tuple((stake % 1000 + 1) * scale for stake in drawn)
    if not scenario.byzantine and sum(stakes) <= MAX_UINT64:
        scenario = structs.replace(scenario, stakes=stakes)
    return structs.replace(scenario, seed=generate_seed(random), heights=scenario.heights + 1)


def _add_hit_rate(simulator: Simulator, scenario: Scenario, cause: Cause) -> Cause:
    """Measure whether the trigger alone diverges, or needs a coincidence that it does not name."""
    random = Random(scenario.seed)
    outcomes: list[bool] = []
    for _ in range(_MAX_PROBE_ATTEMPTS):
        try:
            variant = _vary_context(random, simulator, scenario)
            if match_trigger(cause.trigger, describe_scenario(simulator.protocol, variant)) is not None:
                outcomes.append(bool(simulator.run(variant).divergences))
        except InputError:
            continue
        if len(outcomes) == _PROBE_COUNT:
            break
    hit_rate = sum(outcomes) / max(1, len(outcomes))
    if not is_self_contained(cause.trigger):
        hit_rate = min(hit_rate, _MAX_INCOMPLETE_HIT_RATE)
    return structs.replace(cause, hit_rate=hit_rate)


def _describe_execution(simulator: Simulator, hit: Hit, known: Sequence[Cause]) -> Cause:
    form = derive_execution_cause(simulator, hit.scenario, hit.divergence)
    same = next((cause for cause in known if _is_same_form(cause, form)), None)
    if same is not None:
        return structs.replace(form, hit_rate=same.hit_rate)
    return _add_hit_rate(simulator, hit.scenario, form)


def _is_same_form(left: Cause, right: Cause) -> bool:
    return (left.clients, left.deviation, left.trigger) == (right.clients, right.deviation, right.trigger)


def _is_generalization(form: Cause, cause: Cause) -> bool:
    """Test whether `cause` is a special case of `form`. An empty trigger would generalize every cause."""
    return (
        bool(form.trigger)
        and (form.clients, form.deviation) == (cause.clients, cause.deviation)
        and (form.is_sufficient or not cause.is_sufficient)
        and is_part_of(form.trigger, cause.trigger)
    )


def _find_same_cause(simulator: Simulator, hit: Hit, form: Cause, known: Sequence[Cause]) -> Cause | None:
    """Return the known cause of which the minimal `hit` is another form."""
    for cause in known:
        if _is_same_form(cause, form) or cause.signature == form.signature:
            return cause
    for cause in known:
        if _is_generalization(form, cause):
            return cause
    # A bug that needs a coincidence explains no form that fires reliably, or that needs one more rule.
    eligible = [
        cause
        for cause in known
        if cause.clients == form.clients
        and (
            cause.is_sufficient
            or not (form.is_sufficient or count_rules(form.trigger) > count_rules(cause.trigger))
        )
    ]
    return explain_divergence(simulator, hit.scenario, hit.divergence, eligible).cause


def _copy_signature(form: Cause, same: Cause | None) -> Cause:
    """Return `form` as another trigger of the cause `same`, if there is one."""
    return form if same is None else structs.replace(form, signature=same.signature, summary=same.summary)


def _name_execution_cause(simulator: Simulator, minimal: Hit, known: Sequence[Cause]) -> Cause:
    form = _describe_execution(simulator, minimal, known)
    same = _find_same_cause(simulator, minimal, form, known)
    if same is None:
        # The height and the symptom are part of a finding, but not of its cause.
        goal = ExecutionGoal(simulator, minimal, known)
        Minimizer(goal).minimize()
        general = Hit(goal.scenario, goal.result, goal.divergence)
        general_form = form if general == minimal else _describe_execution(simulator, general, known)
        if general_form.clients == form.clients:
            same = _find_same_cause(simulator, general, general_form, known) or general_form
    return _copy_signature(form, same)


def _name_fork_cause(simulator: Simulator, minimal: Hit, known: Sequence[Cause]) -> Cause:
    deviation = find_causal_deviation(simulator, minimal.scenario, minimal.divergence, known)
    if deviation is None or not is_culprit(simulator, minimal.scenario, deviation.client):
        return derive_plain_fork_cause(simulator, minimal.scenario)
    # Most of a fork's scenario only turns the deviation into a fork, and that is no part of the cause.
    goal = DeviationGoal(simulator, minimal, deviation)
    Minimizer(goal).minimize()
    scenario = goal.scenario
    if not goal.deviation.behavior.endswith(RESTART_SUFFIX):
        # The deviating node never restarted, so a crash only shaped the schedule.
        scenario = structs.replace(
            scenario, rules=tuple(rule for rule in scenario.rules if not isinstance(rule, Crash))
        )
    cause = create_cause(
        simulator.protocol, scenario, (deviation.client,), goal.deviation.behavior, is_fork=True
    )
    if is_distinctive(cause.trigger):
        # A wrong vote count shows in whichever vote or decision it changes first, so the deviation varies.
        forks = (other for other in known if other.is_fork and other.clients == cause.clients)
        cause = _copy_signature(
            cause, next((other for other in forks if other.trigger == cause.trigger), None)
        )
    return _add_hit_rate(simulator, minimal.scenario, cause) if cause.trigger else cause


def analyze_hit(simulator: Simulator, hit: Hit, known: Sequence[Cause]) -> Analysis:
    """Attribute `hit` to a known cause, or minimize it and name its cause."""
    sufficient = [cause for cause in known if cause.is_sufficient]
    same, remainder, _ = explain_divergence(simulator, hit.scenario, hit.divergence, sufficient)
    if same is not None:
        return Analysis(same)
    if remainder != hit.scenario:
        # Start without the known triggers, or the minimizer could switch to one of their causes.
        result = simulator.run(remainder)
        if (divergence := result.get_divergence(hit.divergence.height)) is not None:
            hit = Hit(remainder, result, divergence)
    goal = DivergenceGoal(simulator, hit, known)
    Minimizer(goal).minimize()
    minimal = Hit(goal.scenario, goal.result, goal.divergence)
    if list_symptoms(simulator.protocol, minimal.divergence)[0].is_fork:
        cause = _name_fork_cause(simulator, minimal, known)
    else:
        cause = _name_execution_cause(simulator, minimal, known)
    if not cause.is_fork and any(_is_same_form(cause, other) for other in known):
        # The known triggers missed this hit, so learn one that does not.
        wider = explain_divergence(simulator, hit.scenario, hit.divergence, known)
        if wider.cause is None:
            features = describe_scenario(simulator.protocol, wider.remainder)
            trigger = widen_trigger(cause.trigger, features)
            cause = structs.replace(cause, trigger=trigger, hit_rate=min(cause.hit_rate, _WIDENED_HIT_RATE))
    has_new_trigger = not any(_is_same_form(cause, other) for other in known)
    others = [
        other
        for other in goal.other_hits.values()
        if explain_divergence(simulator, other.scenario, other.divergence, [*known, cause]).cause is None
    ]
    minimized, *candidates = (
        attach_inputs(simulator, create_reproduction(*each)) for each in (minimal, *others)
    )
    return Analysis(cause, minimized, candidates=tuple(candidates), has_new_trigger=has_new_trigger)

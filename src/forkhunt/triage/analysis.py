"""Turns a divergence into a minimized scenario and a cause.

One bug has many minimal scenarios. Each gives its own trigger, which recognizes later hits cheaply. Those
that the evidence connects share the signature and summary of one of them, the primary cause.
"""

from collections.abc import Sequence
from operator import attrgetter
from random import Random

from msgspec import structs

from forkhunt.fuzzer.header import generate_seed, generate_stakes
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import MAX_UINT64, Crash, Scenario
from forkhunt.model.triggers import (
    describe_scenario,
    is_distinctive,
    is_part_of,
    is_self_contained,
    match_trigger,
    widen_trigger,
)
from forkhunt.model.work import Analysis
from forkhunt.observers.leaders import observe_leaders
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution import (
    create_cause,
    derive_execution_cause,
    derive_plain_fork_cause,
    find_causal_deviation,
)
from forkhunt.triage.duplicates import match_known_cause
from forkhunt.triage.minimize.goals import DeviationGoal, DivergenceGoal, ExecutionGoal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.reproduction import attach_inputs, create_reproduction
from forkhunt.triage.substitution import is_faulty_client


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
    for _ in range(tuning.MAX_PROBE_ATTEMPTS):
        try:
            variant = _vary_context(random, simulator, scenario)
            if match_trigger(cause.trigger, describe_scenario(simulator.protocol, variant)) is not None:
                outcomes.append(bool(simulator.run(variant).divergences))
        except InputError:
            continue
        if len(outcomes) == tuning.PROBE_COUNT:
            break
    hit_rate = sum(outcomes) / max(1, len(outcomes))
    if not is_self_contained(cause.trigger):
        hit_rate = min(hit_rate, tuning.MAX_INCOMPLETE_HIT_RATE)
    return structs.replace(cause, hit_rate=hit_rate)


def _derive_execution_cause(simulator: Simulator, hit: Hit, known_causes: Sequence[Cause]) -> Cause:
    cause = derive_execution_cause(simulator, hit.scenario, hit.divergence)
    if equal_cause := _find_equal_cause(cause, known_causes):
        return structs.replace(cause, hit_rate=equal_cause.hit_rate)
    return _add_hit_rate(simulator, hit.scenario, cause)


def _find_equal_cause(cause: Cause, known_causes: Sequence[Cause]) -> Cause | None:
    """Return the one of `known_causes` that has the clients, behavior and trigger of `cause`."""
    key = attrgetter("clients", "behavior", "trigger")
    return next((other for other in known_causes if key(other) == key(cause)), None)


def _is_generalization(cause: Cause, other: Cause) -> bool:
    """Test whether `other` is a special case of `cause`. An empty trigger would generalize every cause."""
    return (
        bool(cause.trigger)
        and (cause.clients, cause.behavior) == (other.clients, other.behavior)
        and (cause.is_sufficient or not other.is_sufficient)
        and is_part_of(cause.trigger, other.trigger)
    )


def _find_same_cause(
    simulator: Simulator, hit: Hit, cause: Cause, known_causes: Sequence[Cause]
) -> Cause | None:
    """Return the one of `known_causes` for which `cause`, that of the minimal `hit`, is another trigger."""
    for other in known_causes:
        if other.signature == cause.signature or _find_equal_cause(cause, [other]):
            return other
    for other in known_causes:
        if _is_generalization(cause, other):
            return other
    # An insufficient trigger cannot explain a `cause` whose trigger is sufficient or has more rules.
    eligible_causes = [
        other
        for other in known_causes
        if other.clients == cause.clients
        and (
            other.is_sufficient
            or not (cause.is_sufficient or len(cause.trigger.rules) > len(other.trigger.rules))
        )
    ]
    return match_known_cause(simulator, hit.scenario, hit.divergence, eligible_causes).cause


def _analyze_execution(
    simulator: Simulator, minimal: Hit, known_causes: Sequence[Cause]
) -> tuple[Cause, Cause]:
    """Return the cause of the difference in execution `minimal`, and its primary cause."""
    cause = _derive_execution_cause(simulator, minimal, known_causes)
    if primary_cause := _find_same_cause(simulator, minimal, cause, known_causes):
        return cause, primary_cause
    # The height and the symptom are part of a finding, but not of its cause.
    goal = ExecutionGoal(simulator, minimal, known_causes)
    Minimizer(goal).minimize()
    general = Hit(goal.scenario, goal.result, goal.divergence)
    general_cause = cause if general == minimal else _derive_execution_cause(simulator, general, known_causes)
    if general_cause.clients != cause.clients:
        return cause, cause
    return cause, _find_same_cause(simulator, general, general_cause, known_causes) or general_cause


def _analyze_fork(simulator: Simulator, minimal: Hit, known_causes: Sequence[Cause]) -> tuple[Cause, Cause]:
    """Return the cause of the fork `minimal`, and its primary cause."""
    deviation = find_causal_deviation(simulator, minimal.scenario, minimal.divergence, known_causes)
    if deviation is None or not is_faulty_client(simulator, minimal.scenario, deviation.client):
        cause = derive_plain_fork_cause(simulator, minimal.scenario)
        return cause, cause
    # Most of a fork's scenario only turns the deviation into a fork, and that is no part of the cause.
    goal = DeviationGoal(simulator, minimal, deviation)
    Minimizer(goal).minimize()
    scenario, behavior = goal.scenario, goal.deviation.behavior
    if not behavior.is_after_restart:
        # The deviating node never restarted, so a crash only shaped the schedule.
        rules = tuple(rule for rule in scenario.rules if not isinstance(rule, Crash))
        scenario = structs.replace(scenario, rules=rules)
    cause = create_cause(simulator.protocol, scenario, (deviation.client,), behavior, is_fork=True)
    cause = _add_hit_rate(simulator, minimal.scenario, cause) if cause.trigger else cause
    # A wrong vote count shows in whichever vote or decision it changes first, so the behavior varies.
    forks = (other for other in known_causes if other.is_fork and other.clients == cause.clients)
    related = (other for other in forks if other.trigger == cause.trigger and is_distinctive(cause.trigger))
    return cause, next(related, cause)


def analyze_hit(simulator: Simulator, hit: Hit, known_causes: Sequence[Cause]) -> tuple[Analysis, Cause]:
    """Attribute `hit` to a known cause, or minimize it. Also returns the primary cause."""
    sufficient_causes = [cause for cause in known_causes if cause.is_sufficient]
    known_cause, remainder, _ = match_known_cause(simulator, hit.scenario, hit.divergence, sufficient_causes)
    if known_cause is not None:
        return Analysis(known_cause), known_cause
    if remainder != hit.scenario:
        # Start without the known triggers, or the minimizer could switch to one of their causes.
        result = simulator.run(remainder, observers=[observe_leaders])
        if (divergence := result.get_divergence(hit.divergence.height)) is not None:
            hit = Hit(remainder, result, divergence)
    goal = DivergenceGoal(simulator, hit, known_causes)
    Minimizer(goal).minimize()
    minimal = Hit(goal.scenario, goal.result, goal.divergence)
    is_fork = list_symptoms(simulator.protocol, minimal.divergence)[0].is_fork
    cause, primary_cause = (_analyze_fork if is_fork else _analyze_execution)(
        simulator, minimal, known_causes
    )
    cause = structs.replace(cause, signature=primary_cause.signature)
    if not is_fork and _find_equal_cause(cause, known_causes):
        # If the known triggers do not match the original hit, add a wider one that does.
        match = match_known_cause(simulator, hit.scenario, hit.divergence, known_causes)
        if match.cause is None:
            trigger = widen_trigger(cause.trigger, describe_scenario(simulator.protocol, match.remainder))
            cause = structs.replace(
                cause, trigger=trigger, hit_rate=min(cause.hit_rate, tuning.WIDENED_HIT_RATE)
            )
    other_hits = [
        other
        for other in goal.other_hits.values()
        if match_known_cause(simulator, other.scenario, other.divergence, [*known_causes, cause]).cause
        is None
    ]
    minimized, *candidates = (
        attach_inputs(simulator, create_reproduction(*each)) for each in (minimal, *other_hits)
    )
    has_new_trigger = _find_equal_cause(cause, known_causes) is None
    return Analysis(cause, minimized, None, tuple(candidates), has_new_trigger), primary_cause

"""Runs scenarios of earlier builds on the current ones, and searches around them."""

import logging
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import count
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.errors import InputError
from forkhunt.model.finding import KnownReport, Report
from forkhunt.model.scenario import Match, Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.upgrades import list_intended_upgrades, list_upgrades
from forkhunt.model.work import RerunRequest, SearchOptions
from forkhunt.simulator.releases import are_all_comparable
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.binding import bind_scenario, list_bindings
from forkhunt.triage.verification.lineage import Lineage
from forkhunt.triage.verification.upgrade_checks import has_unchecked_upgrade

# A report that has recurred is not fixed, and all other builds must rerun each untested occurrence near it.
MAX_DEFERRED_NEIGHBOR_COUNT: Final = 32

_logger = logging.getLogger(__name__)


def generate_neighbors(
    simulator: Simulator, parents: Sequence[Scenario], seed: int
) -> Iterator[tuple[int | None, Scenario]]:
    """Yield variants of `parents` forever, each with the index of its parent if only the seed differs."""
    random = Random(seed)
    # Variants of the smallest parents are the cheapest, and have the least to break.
    weights = [1 / (len(parent.clients) ** 2 * parent.heights) for parent in parents]
    options = SearchOptions(upgrades=tuple(sorted(set().union(*map(list_intended_upgrades, parents)))))
    mutator = Mutator(Generator(random, simulator.protocol, simulator.client_names, options))
    for run_index in count():
        index = random.choices(range(len(parents)), weights)[0]
        if run_index < tuning.RESEEDED_RUN_COUNT:
            yield index, structs.replace(parents[index], seed=run_index)
        else:
            yield None, mutator.mutate(parents[index])


def _list_nearby_triggers(at: Match) -> list[Match]:
    relaxed = structs.replace(at, round=None, skip=0)
    heights = [at.height + offset for offset in (1, -1, 2) if at.height and at.height + offset > 0]
    return [
        relaxed,
        *(structs.replace(relaxed, height=height) for height in heights),
        structs.replace(relaxed, type=None),
    ]


def retarget_rules(simulator: Simulator, scenario: Scenario, expected_rules: frozenset[int]) -> Scenario:
    """Return `scenario` with nearby triggers for those of `expected_rules` that do not fire.

    Another release sends and writes at other heights, so a rule can miss the output that it waits for.
    """
    fired_rules = simulator.run(scenario).fired_rules & expected_rules
    for index in sorted(expected_rules - fired_rules)[: tuning.MAX_RETARGETED_RULE_COUNT]:
        rules = list(scenario.rules)
        for at in () if index in fired_rules else _list_nearby_triggers(rules[index].at):
            rules[index] = structs.replace(rules[index], at=at)
            variant = structs.replace(scenario, rules=tuple(rules))
            if (reached := simulator.run(variant).fired_rules & expected_rules) > fired_rules:
                scenario, fired_rules = variant, reached
                break
    return scenario


@contextmanager
def skip_rejected_scenario(builder: UnitResultBuilder) -> Iterator[None]:
    """End the block if the plug-in rejects its scenario, and count that. The count forbids `clean`."""
    try:
        yield
    except InputError as error:
        builder.counts["rejected_scenario_count"] += 1
        _logger.warning("skipped a stored scenario that the plug-in rejects: %s", error)


def _list_recurrences(builder: UnitResultBuilder, reports: Iterable[Report]) -> list[KnownReport]:
    """Return the identities that the runs so far have shown with the symptom of one of `reports`."""
    report_filter = builder.sink.report_filter
    # A key starts with client names, which can have changed.
    symptoms = {(report.kind, report.key.partition(": ")[2]) for report in reports}
    identities = report_filter.confirmed_identities.union(report_filter.untested_counts)
    return [item for item in identities if (item.kind, item.key.partition(": ")[2]) in symptoms]


def _is_shown_by_all_successors(builder: UnitResultBuilder, lineage: Lineage, report: Report) -> bool:
    """Test whether no build is left on which a search could refute a fix of `report`."""
    successors = {new for old in report.named_clients for new in lineage.list_successors(old)}
    recurrences = _list_recurrences(builder, [report])
    return bool(successors) and successors <= {
        name for item in recurrences for name in (item.client, *item.suspects)
    }


def _count_deferred_occurrences(builder: UnitResultBuilder, request: RerunRequest) -> int:
    """Return the untested occurrences of any symptom, or 0 until a report of `request` has recurred."""
    report_filter = builder.sink.report_filter
    if not _list_recurrences(builder, request.reports):
        return 0
    deferred_count = sum(len(report.other_scenarios) for report, _ in report_filter.reports)
    return deferred_count + report_filter.untested_counts.total()


def rerun_scenarios(builder: UnitResultBuilder, request: RerunRequest) -> None:
    """Run the scenarios of `request` under each binding. One that the plug-in rejects is only counted."""
    simulator = builder.simulator
    bindings = list_bindings(request.digests, simulator.digests)
    lineage = Lineage(request.old_builds, simulator.builds) if request.old_builds else None
    if lineage:
        # After a renaming and a rebuild, only the content shows which build had which role.
        suspects = sorted({name for report in request.reports for name in report.named_clients})
        bindings += [item for item in lineage.list_bindings(suspects) if item not in bindings]
    builder.sink.has_submitted_scenarios = request.has_shadows and not request.event_budget
    # A dictionary for its order.
    parents: dict[Scenario, None] = {}
    for encoded in request.scenarios:
        if request.has_shadows:
            builder.sink.start_submitted_scenario()
        with skip_rejected_scenario(builder):
            scenario = decode_scenario(encoded, simulator.protocol)
            joint_bindings = lineage.list_upgrade_bindings(simulator, scenario) if lineage else []
            variants = bind_scenario(simulator, request.digests, scenario, [*bindings, *joint_bindings])
            if lineage and list_upgrades(scenario):
                is_unchecked = has_unchecked_upgrade(simulator, lineage, scenario, variants)
                builder.counts["rejected_scenario_count"] += is_unchecked
            for index, variant in enumerate([item for item in variants if item not in parents]):
                # The shadows of the first variant have given every build each node's inputs, but no
                # other build's files.
                is_covered = index and are_all_comparable(simulator) and not list_upgrades(variant)
                if is_covered and not request.has_shadows:
                    builder.add_run(variant, simulator.run(variant), is_unique=False)
                else:
                    builder.add_rerun(variant, simulator.run(variant))
                parents[variant] = None
    # All other builds would rerun each occurrence of the search, for each release that keeps the bug.
    reports = request.reports
    if lineage and reports and all(_is_shown_by_all_successors(builder, lineage, item) for item in reports):
        return
    cost_limit = builder.compute_cost() + request.event_budget
    neighbors = generate_neighbors(simulator, list(parents), request.seed)
    # One divergence settles the verdict, and every further hit would have to run on all other builds.
    while (
        parents
        and builder.compute_cost() < cost_limit
        and not (builder.hits.candidates or builder.hits.duplicates)
        and _count_deferred_occurrences(builder, request) < MAX_DEFERRED_NEIGHBOR_COUNT
    ):
        _, variant = next(neighbors)
        builder.add_rerun(variant, simulator.run(variant))

"""An explanation marks the faulty output, and no correct one."""

import re
from html import unescape

import pytest
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.bundles import create_bundle
from forkhunt.explain.analysis import explain_bundle, format_explanation
from forkhunt.explain.diagram import create_lanes, create_rows
from forkhunt.explain.page import render_page
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario import Match
from forkhunt.triage.detection.reports import create_identity, create_report, identify_violation
from forkhunt.triage.replay.opened_bundle import open_bundle

pytestmark = pytest.mark.slow


BUG = "finalize-on-prevote-quorum"
WITNESS = load_scenario(CLIENTS_DIRECTORY / "bugs" / BUG / "witness.toml")


@pytest.fixture(scope="module")
def engine(build_clients, load_engine):
    return load_engine(build_clients([BUG]))


def explain_saved(bundle, directory):
    write_bundle(path := directory / "bundle", bundle)
    return explain_bundle(open_bundle(path, prefers_minimized=True), path)


def explain_report(simulator, report, directory):
    protocol = simulator.protocol
    bundle = Bundle(
        protocol=protocol.name, protocol_version=protocol.version, builds=simulator.builds, report=report
    )
    return explain_saved(bundle, directory)


def create_violation_report(simulator):
    """Node 0 completes its prevote quorum last, so it precommits and finalizes in one step."""
    forge = WITNESS.rules[3]
    precommit = structs.replace(forge.forgery, types=("precommit",))
    forges = structs.replace(forge, forgery=precommit), structs.replace(forge, at=Match(time_ms=700))
    scenario = structs.replace(WITNESS, rules=WITNESS.rules[:3] + forges)
    [violation] = simulator.run(scenario).violations
    return create_report(identify_violation(violation), scenario)


def list_marked_rows(explanation):
    return list(
        map(unescape, re.findall(r'<tr class="marked.*?<span>(.*?)</span>', render_page(explanation)))
    )


def test_suspect_that_ran_only_as_a_shadow_is_shown_with_its_value(engine, tmp_path):
    # Node 0 catches up with the others' block. Its shadow has finalized its own before.
    rules = WITNESS.rules[:1] + WITNESS.rules[2:]
    scenario = structs.replace(WITNESS, clients=("go", "go", "rust", "go"), rules=rules)
    report = create_report(create_identity("value_difference", "key", ("c",)), scenario)
    explanation = explain_report(engine.simulator, report, tmp_path)
    text = format_explanation(explanation)
    values = [re.findall(rf"\n +{clients}  .*finalizes block (\w+)", text) for clients in ("c", "go, rust")]
    assert [len(items) for items in values] == [1, 1], text
    assert values[0] != values[1]
    assert list_marked_rows(explanation) == []


def test_finalization_without_a_quorum_is_marked_and_not_the_vote_before_it(engine, tmp_path):
    explanation = explain_report(engine.simulator, create_violation_report(engine.simulator), tmp_path)
    [text] = list_marked_rows(explanation)
    assert text.startswith("finalizes")


def test_explanation_of_a_report_starts_with_its_locations(engine, tmp_path):
    report = engine.minimize_report(create_violation_report(engine.simulator))
    heading = explain_report(engine.simulator, report, tmp_path).sections[0]
    assert report.cause.locations[0].function in "".join(heading.lines[:1])


def test_diagram_of_a_fork_continues_after_a_byzantine_finalization(engine, tmp_path):
    simulator = engine.simulator
    explanation = explain_saved(create_bundle(simulator, WITNESS, simulator.run(WITNESS)), tmp_path)
    events = list(explanation.events)
    index = next(index for index, event in enumerate(events) if event.kind == "finalize" and event.node)
    events.insert(index, events[index]._replace(node=WITNESS.byzantine[0]))
    explanation = explanation._replace(events=events)
    lanes = create_lanes(explanation)
    rows = (row for row in create_rows(explanation, lanes) if row.event.kind == "finalize")
    assert {lanes[row.lane].side for row in rows if not lanes[row.lane].is_byzantine} == {0, 1}


@pytest.fixture
def fork(engine, tmp_path):
    simulator = engine.simulator
    return explain_saved(create_bundle(simulator, WITNESS, simulator.run(WITNESS)), tmp_path)


def test_diagram_reaches_the_fault_if_other_nodes_have_both_values_first(fork):
    finalizations = [event for event in fork.events if event.kind == "finalize"]
    other_node = next(event.node for event in finalizations if event.node != fork.focus.node)
    first_events = [event._replace(node=other_node) for event in finalizations]
    [expected] = list_marked_rows(fork)
    assert list_marked_rows(fork._replace(events=[*first_events, *fork.events])) == [expected]


def test_diagram_highlights_the_height_of_the_divergence(fork):
    heights = range(fork.focus.heights.start, fork.focus.heights.stop + 1)
    page = render_page(fork._replace(focus=fork.focus._replace(heights=heights)))
    texts = re.findall(r'<tr class="[^"]*decisive.*?<span>(.*?)</span>', page)
    assert {text.split()[-1] for text in texts} == {str(fork.divergence.height)}


def test_node_with_both_values_has_the_color_of_no_side(fork):
    node = fork.focus.node
    sides = tuple(side._replace(nodes=(*{*side.nodes, node},)) for side in fork.divergence.sides)
    lanes = create_lanes(fork._replace(divergence=fork.divergence._replace(sides=sides)))
    assert [lane.side for lane in lanes if node in lane.nodes] == [None]

"""A fix or a closure is decided once, and a bug that returns is found again."""

from itertools import cycle, islice

import pytest
from fix_harness import Verification, verify_report
from msgspec import structs
from test_causes import find_candidates, load_witness
from test_fix_evidence import C_CAUSE, RARE_ID, load_builds, rebuild_client, verify_scenario  # noqa: F401
from test_moved_bugs import create_transfer_scenario
from test_report_doubts import find_report

from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import apply_settings
from forkhunt.fuzzer.regressions import RegressionStage
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.fixes import FixTarget
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.settings import BuildSettings
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.protocols.bft.interface import ProposerChoice
from forkhunt.protocols.nerova.inputs.genesis import NerovaGenesis
from forkhunt.runtimes.work_clock import read_work
from forkhunt.triage.verification import forms
from forkhunt.triage.verification.lineage import Lineage

pytestmark = pytest.mark.slow


# ruff: noqa: F811

REVERT_ON_THE_PATH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can have been the fix")


def test_closure_covers_later_releases_but_not_the_return_of_the_bug(load_builds, rebuild_client):
    old = load_builds("parent-id-reward")
    closed = verify_scenario(old, load_builds("later-timestamp"))
    assert (closed.codes, closed.fix.clients) == (["weak_evidence"], ("c",))
    later = closed.verify_later_release(load_builds("later-timestamp", "longer-pause"), event_budget=200_000)
    assert later.evidence == ["accepted"] and later.fix.variant_count > 0
    assert closed.verify_later_release(old | {"c": rebuild_client(old["c"])}).status == "reproduces"
    # With another pause, only the inputs of the old run reach the bug.
    hidden = closed.verify_later_release(load_builds("parent-id-reward", "longer-pause"))
    assert not hidden.is_fixed and not set(hidden.fix.keys) <= set(closed.fix.keys)


def test_return_of_the_faulty_file_blocks_after_a_fix(load_builds):
    scenario = create_transfer_scenario(9173)
    old = load_builds("rare-credit")
    closed = verify_scenario(old, load_builds(), scenario)
    previous = apply_settings(old["c"], BuildSettings(release_of="c"))
    reopened = closed.verify_later_release(load_builds() | {"c-previous": previous})
    assert closed.is_fixed and reopened.status == "reproduces"


def test_new_form_needs_evidence_of_its_own(load_builds):
    old, new = load_builds("parent-id-reward", "rare-credit"), load_builds("later-timestamp")
    first, second = (
        find_candidates(create_engine("nerova", old), scenario)[0]
        for scenario in (create_transfer_scenario(9173), RARE_ID)
    )
    fixed = Verification("nerova", old, new, FixTarget(C_CAUSE, (first,)))
    accepted = {"accepted_keys": fixed.fix.keys, "earlier_changes": fixed.fix.changes}
    both = Verification("nerova", old, new, FixTarget(C_CAUSE, (first, second)), **accepted)
    assert (fixed.status, both.codes) == ("fixed", ["weak_evidence"])


def test_fix_of_an_earlier_difference_is_no_evidence_for_a_later_bug(load_builds):
    """The old culprit also proposes other blocks, so its first difference is not the bug."""
    correct = load_builds()
    old = correct | {"c": load_builds("rare-credit", "later-timestamp")["c"]}
    scenario = create_transfer_scenario(9173)
    rule = structs.replace(scenario.rules[0], at=structs.replace(scenario.rules[0].at, height=6))
    result = verify_scenario(old, correct, structs.replace(scenario, rules=(rule,)))
    assert result.evidence == ["timing_independent"]


def test_report_runs_under_its_recorded_simulator_version(load_builds, monkeypatch):
    old, versions, apply_inputs = load_builds("parent-id-trap"), [], forms.apply_recorded_inputs
    monkeypatch.setattr(
        forms,
        "apply_recorded_inputs",
        lambda simulator, run: versions.append(run.simulator_version) or apply_inputs(simulator, run),
    )
    assert verify_report(structs.replace(find_report(old), simulator_version=1), old, load_builds()).is_fixed
    assert versions == [1]


@pytest.mark.parametrize(
    ("settings", "expected"),
    [({}, ["c-2", "go-2"]), ({"c-2": "c", "go-2": "go"}, ["c-2"]), ({"c-2": "go", "go-2": "c"}, ["go-2"])],
    ids=["undeclared", "declared", "declared_against_the_names"],
)
def test_declared_client_selects_the_successors(load_builds, rebuild_client, settings, expected):
    old = load_builds()
    new = {
        f"{name}-2": apply_settings(
            rebuild_client(old[name]), BuildSettings(client=settings.get(f"{name}-2"))
        )
        for name in ("c", "go")
    }
    assert sorted(Lineage(old, new).list_successors("c")) == expected


def test_campaign_searches_around_earlier_items(load_builds):
    """No generator draws the amount of this bug."""
    engine = create_engine("nerova", load_builds("rare-credit"))
    regressions = (encode_scenario(create_transfer_scenario(9173)),)
    options = SearchOptions("unguided", node_counts=(4,), node_count_weights=(1,))
    requests = [ExploreRequest(seed, 50_000, candidate_limit=1, options=options) for seed in range(20)]
    hits = [
        item for item in requests if engine.explore(structs.replace(item, regressions=regressions)).candidates
    ]
    assert 0 < len(hits) < len(requests) / 2
    assert not any(engine.explore(request).candidates for request in hits)


def test_variants_of_an_item_that_costs_a_whole_unit_take_a_fraction_of_one(load_builds):
    simulator, budget, unit_count = create_engine("nerova", load_builds()).simulator, 3_000_000, 12
    clients = tuple(islice(cycle(simulator.client_names), 48))
    regressions = (encode_scenario(create_scenario(simulator.protocol, clients, heights=250)),)
    start = read_work()
    for seed in range(unit_count):
        unit = SearchUnit(ExploreRequest(seed, budget, regressions=regressions), RunCounter(simulator))
        RegressionStage(unit).run_iteration()
    assert 0 < read_work() - start < budget * unit_count / 3


def test_fixed_item_gives_its_scenario_to_later_campaigns(load_builds):
    witness = load_witness("expiry-signed")
    result = verify_scenario(load_builds(bugs=["expiry-signed"]), load_builds(), witness)
    assert result.is_fixed and encode_scenario(witness) in result.regressions


def test_unrelated_report_on_the_successor_does_not_delay_a_fix(load_builds):
    other_bug = "finalize-on-prevote-quorum"
    old, new = load_builds(bugs=[other_bug, "expiry-signed"]), load_builds(bugs=[other_bug])
    result = verify_scenario(old, new, load_witness("expiry-signed"), event_budget=6_000_000)
    assert result.is_fixed and any(report.is_blocking for report in result.result.reports)


def test_hits_without_a_minimized_form_are_only_replayed(load_builds, rebuild_client):
    old = load_builds("parent-id-reward")
    target = FixTarget(C_CAUSE, originals=find_candidates(create_engine("nerova", old), RARE_ID))
    passing = Verification("nerova", old, load_builds("later-timestamp"), target)
    assert (passing.codes, passing.fix.keys, passing.fix.variant_count) == ([], (), 0)
    assert Verification("nerova", old, old | {"c": rebuild_client(old["c"])}, target).status == "reproduces"


def test_release_may_revert_an_edit_beside_the_located_fix(load_builds):
    old = load_builds("parent-id-reward")
    engine = create_engine("nerova", old)
    analysis = engine.analyze(find_candidates(engine, RARE_ID)[0], ())
    target = FixTarget(analysis.cause, (analysis.minimized,))
    closed = Verification("nerova", old, load_builds("later-timestamp", "longer-pause"), target)
    assert closed.verify_later_release(load_builds("longer-pause")).evidence == ["accepted"]
    branch = closed.verify_later_release(load_builds("parent-id-reward", "later-timestamp", "longer-pause"))
    assert not branch.is_fixed and not set(branch.fix.keys) <= set(closed.fix.keys)


@pytest.mark.parametrize("proposer", [0, pytest.param(1, marks=REVERT_ON_THE_PATH)], ids=["idle", "executed"])
def test_release_may_revert_an_edit_that_the_run_of_the_bug_does_not_execute(load_builds, proposer):
    """The finding has no location, and the edit is in the function with which a node proposes."""
    genesis = NerovaGenesis(proposers=tuple(ProposerChoice(height, 0, (proposer,)) for height in (1, 2, 3)))
    scenario = structs.replace(
        create_transfer_scenario(9173),
        heights=2,
        clients=("go", "c", "rust"),
        stakes=(1,) * 3,
        genesis=genesis,
    )
    closed = verify_scenario(load_builds("rare-credit"), load_builds("later-timestamp"), scenario)
    assert closed.is_fixed
    assert closed.verify_later_release(load_builds()).evidence == ["accepted"]
    branch = closed.verify_later_release(load_builds("rare-credit", "later-timestamp"))
    assert not branch.is_fixed and not set(branch.fix.keys) & set(closed.fix.keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the located function is stored")
def test_branch_with_only_an_edit_of_the_located_function_inherits_nothing(load_builds):
    old = load_builds("parent-id-reward")
    location = CauseLocation("c", "choose_timestamp", None, None, "high")
    cause = structs.replace(C_CAUSE, locations=(location,))
    closed = verify_scenario(old, load_builds("later-timestamp"), cause=cause)
    branch = closed.verify_later_release(load_builds("parent-id-reward", "later-timestamp"))
    assert not set(branch.fix.keys) & set(closed.fix.keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither test knows the change of the other")
def test_closure_covers_a_later_release_whose_test_ran_at_the_same_time(load_builds):
    old, scenario = load_builds("rare-credit"), create_transfer_scenario(9173)
    first, later = (verify_scenario(old, load_builds(*item), scenario) for item in ([], ["later-timestamp"]))
    assert set(later.fix.keys) <= set(first.fix.keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a build's name declares its client")
def test_rebuilds_of_the_faulty_client_under_other_names_are_no_fix(load_builds, rebuild_client):
    old = load_builds("rare-credit")
    new = {name: rebuild_client(old["c"], name[:1].encode()) for name in old}
    cause = structs.replace(C_CAUSE, clients=tuple(sorted(old)), blame="undecided")
    assert not verify_scenario(old, new, create_transfer_scenario(9173), cause).is_fixed

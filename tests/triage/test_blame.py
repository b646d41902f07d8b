"""Two clients that share a fault do not outvote the correct one."""

from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.model.finding import Cause
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.result import Hit
from forkhunt.triage.analysis import localize_cause
from forkhunt.triage.detection.blame import assign_blame

pytestmark = pytest.mark.slow


SCENARIOS = Path(__file__).with_name("scenarios")
# With these, go and c each accept a forged catch-up that lacks a quorum.
CATCH_UP_BUGS = ["catch-up-tip-unchecked", "certificate-repeated-signer"]
SHARED_LEDGER_BUG = "self-transfer-overflow"


@pytest.fixture(scope="module")
def catch_up_engine(build_clients, load_engine):
    return load_engine(build_clients(CATCH_UP_BUGS))


def submit_file(engine, path):
    return engine.run_scenarios([encode_scenario(load_scenario(path))], ())


@pytest.mark.parametrize(
    ("name", "kind"),
    [
        ("forged-catch-up-of-two-clients", "value_difference"),
        ("forged-catch-up-of-two-clients", "deviation"),
        ("stall-beside-a-forged-catch-up", "stall"),
    ],
)
def test_report_names_the_builds_that_break_a_rule_and_not_the_minority(catch_up_engine, name, kind):
    reports = submit_file(catch_up_engine, SCENARIOS / f"{name}.toml").reports
    assert {client for report in reports for client in report.named_clients} == {"c", "go"}
    report = next(report for report in reports if report.kind == kind)
    assert (report.blame, report.is_blocking) == ("broken_rule", True)
    assert report.message.endswith("is at fault: it breaks a safety rule")


def test_minimized_report_keeps_its_culprit(catch_up_engine):
    reports = submit_file(catch_up_engine, SCENARIOS / "stall-beside-a-forged-catch-up.toml").reports
    report = catch_up_engine.minimize_report(next(report for report in reports if report.kind == "stall"))
    simulator = catch_up_engine.simulator
    violations = simulator.run(decode_scenario(report.minimized_scenario, simulator.protocol)).violations
    assert {violation.client for violation in violations} == set(report.culprits)
    assert "rust" not in {
        *report.cause.clients,
        *(location.client for location in report.cause.locations[:1]),
    }


def test_reference_model_names_a_client_of_the_majority(build_clients, load_engine):
    engine = load_engine(build_clients([SHARED_LEDGER_BUG]))
    (candidate,) = submit_file(
        engine, CLIENTS_DIRECTORY / "bugs" / SHARED_LEDGER_BUG / "witness.toml"
    ).candidates
    cause = engine.analyze(candidate, ()).cause
    assert cause.blame == "reference_model"
    assert set(cause.culprits) in ({"go"}, {"rust"}, {"go", "rust"})


@pytest.mark.parametrize(
    ("bug", "expected"), [(SHARED_LEDGER_BUG, ("go", "rust")), ("closed-account-revived", ("go",))]
)
def test_recheck_names_the_old_culprits_that_still_have_the_fault(build_clients, load_engine, bug, expected):
    """The hit has no node of rust, so only a substitution shows whether rust has kept the bug."""
    simulator = load_engine(build_clients([bug])).simulator
    witness = load_scenario(CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml")
    scenario = structs.replace(witness, clients=tuple(name.replace("rust", "c") for name in witness.clients))
    result = simulator.run(scenario)
    old_cause = Cause("signature", "go and rust: computes another state", ("go", "rust"))
    cause = localize_cause(simulator, Hit(scenario, result, result.divergences[0]), old_cause)
    assert (cause.culprits, cause.signature) == (expected, "signature")
    assert cause.summary == f"{' and '.join(expected)}: computes another state"


def test_fault_at_an_earlier_height_explains_a_deviation(build_clients, load_engine):
    """go accepts a forged catch-up at height 4, and so votes at height 5. rust has a wrong value later."""
    simulator = load_engine(build_clients(["catch-up-tip-unchecked", "reward-remainder-tie"])).simulator
    scenario = load_scenario(SCENARIOS / "earlier-fault-before-a-deviation.toml")
    deviations = run_with_shadows(simulator, scenario).deviations
    deviation = next(item for item in deviations if (item.node, item.time_ms, item.height) == (3, 3277, 5))
    assert assign_blame(simulator, scenario, deviation).culprits == ("go",)


def test_later_fault_of_a_build_does_not_explain_its_deviation(build_clients, load_engine):
    """go accepts a forged catch-up, and so omits a correct precommit of c. c breaks a rule a second later."""
    bugs = ["catch-up-tip-unchecked", "finalize-on-prevote-quorum", "rollback-keeps-account"]
    simulator = load_engine(build_clients(bugs)).simulator
    scenario = load_scenario(SCENARIOS / "fault-after-a-deviation.toml")
    deviations = run_with_shadows(simulator, scenario).deviations
    deviation = next(item for item in deviations if (item.node, item.time_ms, item.client) == (0, 1740, "c"))
    assert [item.time_ms for item in simulator.run(scenario).violations if item.client == "c"] == [2720]
    assert assign_blame(simulator, scenario, deviation).culprits == ("go",)

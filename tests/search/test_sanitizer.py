"""A build's sanitized variant traps at memory errors that change none of the build's outputs."""

import re
from pathlib import Path

import pytest
from msgspec import structs
from search_units import SHORT_RUNS

from forkhunt.model.scenario import SCENARIO_VERSION, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import CorpusEntry, ExploreRequest, StageWeights
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.triage.detection.reports import is_report_reproduced

pytestmark = pytest.mark.slow


MEMORY_PATCH = Path(__file__).parent / "patches/memory-errors.patch"
INDEX_PATCH = Path(__file__).parents[2] / "benchmarks/bug_sets/hard/signer-index-unchecked/bug.patch"


@pytest.mark.parametrize(
    "amount", range(6), ids=["valid", "heap", "use-after-free", "stack", "global", "array-in-struct"]
)
def test_only_the_sanitized_variant_traps(build_clients, load_engine, amount):
    simulator = load_engine(build_clients(patches=[MEMORY_PATCH])).simulator
    submit = Submit(node=0, transaction=Transaction(steps=(BatchStep(amount=amount),)))
    scenario = Scenario(
        version=SCENARIO_VERSION, protocol="nerova", clients=("go", "c"), stakes=(9, 1), rules=(submit,)
    )
    assert not simulator.run(scenario).failures
    failures = simulator.run(structs.replace(scenario, sanitized=True)).failures
    expected_lines = ["trap: unreachable in move_funds"] if amount else []
    assert [failure.message.splitlines()[0] for failure in failures] == expected_lines
    # The compiler checks an array's bounds itself, without the runtime.
    for failure in failures if amount < 5 else ():
        assert re.search(
            r"^log: invalid (read|write) of size \d+ at address 0x[0-9a-f]+$", failure.message, re.M
        )


def test_search_reports_an_unchecked_index_with_a_scenario_that_replays(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[INDEX_PATCH]))
    options = structs.replace(SHORT_RUNS, stages=StageWeights(sanitizer=1000))
    requests = (
        ExploreRequest(seed, 10**6, options=options, corpus=(CorpusEntry(b"", ()),)) for seed in range(30)
    )
    reports = (report for request in requests for report in engine.explore(request).reports)
    report = next(report for report in reports if report.kind == "client_failure")
    assert (report.key, report.is_blocking) == ("c: trap: unreachable in is_authentic", True)
    scenario = decode_scenario(engine.minimize_report(report).minimized_scenario, engine.simulator.protocol)
    assert is_report_reproduced(engine.simulator, scenario, report)

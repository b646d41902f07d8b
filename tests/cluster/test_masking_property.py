"""A frequent bug hides a rare one in a single scenario of the search. The fix of the first gives no `clean`.

No other scenario shows the rare bug, so the verdict depends on that one reaching the later release.
`tests/gate/test_added_bug.py` has real builds, on which other paths lead to the rare bug too.
"""

from random import Random

import pytest
from cluster_harness import get_codes
from fake_engine import Behavior
from test_counted_occurrences import complete_campaign
from test_regression_set import list_records
from test_waiver_properties import GATE

from forkhunt.cluster import api, records
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.worker.executor import derive_seed

pytestmark = pytest.mark.slow


FREQUENT_BUGS = (
    Behavior(bugs={"frequent": 1}),
    Behavior(constant_report="client_failure"),
    Behavior(constant_report="lag"),
    Behavior(bugs={"frequent": 1}, constant_report="client_failure"),
)


def list_searched_scenarios(cluster):
    units = {record.task.id: record.task for record in list_records(cluster, records.UnitIssued)}
    return sorted(
        f"{derive_seed(units[record.task].seed, units[record.task].first_part)}-{index}"
        for record in list_records(cluster, records.TaskCompleted)
        if record.task in units
        for index in range(record.statistics.scenario_count)
    )


@pytest.mark.parametrize("has_limit", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_bug_that_an_added_one_masked_blocks_the_next_release(cluster, monkeypatch, seed, has_limit):
    """The hits exceed the bounds of their classes, and with `has_limit` that of their builds too."""
    random = Random(seed)
    monkeypatch.setattr(tuning, "MAX_HITS_PER_CLASS", 1)
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", 1 if has_limit else tuning.MAX_KEPT_HITS)
    monkeypatch.setattr(tuning, "MAX_UNMINIMIZED_REPORTS", 1)
    cluster.start_worker("worker-0", 2)
    first = cluster.start_campaign(FREQUENT_BUGS[seed % len(FREQUENT_BUGS)], seed=seed, scenario_limit=200)
    for reason in cluster.wait_until_settled(first).verdict.reasons:
        if reason.subject and random.getrandbits(1):
            cluster.admin.make_decision(
                api.DecisionRequest(reason.subject, "waive", reason.subject, "known", first)
            )
    scenario = random.choice(list_searched_scenarios(cluster))
    rare = random.choice((Behavior(traps=(scenario,)), Behavior(witnesses={scenario: "rare"})))
    verdict = complete_campaign(cluster, rare, gate=GATE)
    omission_codes = {"omitted_hits"} if has_limit else set()
    assert get_codes(verdict) & {"finding", "report", *omission_codes}
    assert get_codes(complete_campaign(cluster, Behavior(), gate=GATE)) == omission_codes

"""The page stays right beyond the lengths of the lists that it reads."""

import pytest
from cluster_harness import ScriptedWorker
from playwright.sync_api import expect
from scripted_results import create_causes, save_causes, submit_result

from forkhunt.cluster import tasks
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


def test_menu_has_the_latest_campaigns_and_that_of_the_url(cluster, start_proxy, page):
    campaigns = [cluster.start_campaign(seed=seed) for seed in range(52)]
    url = start_proxy()
    page.goto(f"{url}#{campaigns[0]}")
    expect(page.locator("#campaign")).to_have_value(campaigns[0])
    expect(page.locator("#verdict-name")).to_have_text("incomplete")
    values = [option.get_attribute("value") for option in page.locator("#campaign option").all()]
    assert values == [*reversed(campaigns[2:]), campaigns[0]]
    page.goto(f"{url}#campaign-0")
    expect(page.locator("#reasons")).to_have_text("campaign-0 does not exist")


def test_report_is_listed_under_a_finding_that_the_verdict_omits(cluster, start_proxy, page):
    campaign, worker = cluster.start_campaign(scenario_limit=4), ScriptedWorker(cluster)
    ids = save_causes(cluster, campaign, causes := create_causes("alpha", 101))
    cause = max(causes, key=lambda item: ids[item.signature])
    report = Report("violation", "lock", "alpha", "alpha breaks the lock rule", b"votes")
    submit_result(cluster, campaign, ExploreResult(Statistics(), reports=(report,)))
    diagnosed = Report("violation", "lock", "alpha", report.message, report.scenario, cause=cause)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(diagnosed))
    [summary] = cluster.admin.list_reports(campaign)
    assert summary.merged_into == ids[cause.signature]
    assert summary.merged_into not in cluster.admin.get_verdict(campaign).findings
    page.goto(start_proxy())
    expect(page.locator(".owner h3").first).to_have_text("alpha101 to fix")

"""Who owns each report, whether it blocks, and which item lists it."""

import re
from typing import get_args

import pytest
from cluster_harness import ScriptedWorker
from fake_engine import WEAK_EVIDENCE, Behavior, create_fix
from msgspec import structs
from playwright.sync_api import expect
from scripted_results import create_causes, save_causes, submit_result

from forkhunt.cluster import api, tasks
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.finding import Report, ReportKind
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


def submit_reports(cluster, campaign, *reports):
    submit_result(cluster, campaign, ExploreResult(Statistics(), reports=reports))
    return cluster.admin.list_reports(campaign)


def test_page_of_each_kind_says_whether_it_blocks(cluster, start_proxy, page):
    campaign = ScriptedWorker(cluster).run_clean_campaign()
    reports = [Report(kind, kind, "alpha", f"a {kind} report", b"scenario") for kind in get_args(ReportKind)]
    summaries = submit_reports(cluster, campaign, *reports)
    assert len(summaries) == len(reports)
    url = start_proxy()
    for summary in summaries:
        page.goto(f"{url}#{campaign}?item={summary.id}")
        expect(page.locator("#item h3")).to_contain_text(summary.message)
        effect = "not blocking" if summary.kind in ("stall", "lag", "slow_step") else "blocking"
        expect(page.locator("#item-summary")).to_contain_text(f"a report, not a finding · {effect}")


def test_each_suspect_owns_a_report_until_it_is_waived(cluster, start_proxy, page):
    campaign = ScriptedWorker(cluster).run_clean_campaign()
    summaries = submit_reports(
        cluster,
        campaign,
        Report("client_failure", "trap", "alpha", "alpha traps", b"traps"),
        Report("deviation", "vote", None, "the votes differ in beta", b"votes", suspects=("alpha", "beta")),
    )
    page.goto(start_proxy())
    expect(page.locator(".owner h3")).to_have_text(["alpha1 to fix1 to check", "beta1 to check"])
    expect(page.locator(".owner").last).to_contain_text("deviation in alpha or beta: the votes differ")

    [subject] = [summary.id for summary in summaries if summary.kind == "deviation"]
    cluster.admin.make_decision(api.DecisionRequest(subject, "waive", subject, "accepted", campaign))
    expect(page.locator("#reports .report b")).to_have_text(["alpha (blocking)", "alpha or beta (waived)"])
    expect(page.locator(".owner a")).to_have_text(["alpha traps"])

    # A limited reader gets no waivers with the verdict.
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    page.goto(start_proxy("beta-team"))
    expect(page.locator("#reports .report b")).to_have_text(["alpha or beta (waived)"])


def test_report_with_the_cause_of_a_finding_is_listed_under_it(cluster, start_proxy, page):
    campaign, worker = cluster.start_campaign(scenario_limit=4), ScriptedWorker(cluster)
    save_causes(cluster, campaign, causes := create_causes("alpha", 1))
    report = Report("violation", "lock", "alpha", "alpha breaks the lock rule", b"votes")
    submit_reports(cluster, campaign, report)
    page.goto(start_proxy())
    expect(page.locator(".owner h3").first).to_have_text("alpha2 to fix")

    diagnosed = structs.replace(report, cause=causes[0])
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(diagnosed))
    expect(page.locator(".owner h3").first).to_have_text("alpha1 to fix")
    expect(page.locator("#reports summary")).to_have_text("1 report with the cause of another item")
    page.locator(".owner a").click()
    expect(page.locator("#item .report a")).to_have_text([report.message])


def test_title_is_the_first_line_of_the_minimized_message(cluster, start_proxy, page):
    campaign, worker = cluster.start_campaign(scenario_limit=4), ScriptedWorker(cluster)
    report = Report("client_failure", "trap", "alpha", "traps on node 9\n  at decode", b"scenario")
    [summary] = submit_reports(cluster, campaign, report)
    minimized = structs.replace(
        report, minimized_scenario=b"small", minimized_message="traps on node 0\n  at decode"
    )
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))
    page.goto(f"{start_proxy()}#{campaign}?item={summary.id}")
    expect(page.locator("#item-summary h3").first).to_have_text(re.compile(r"traps on node 0$"))


def test_inconclusive_report_has_a_link_an_owner_and_a_command_until_it_is_closed(cluster, start_proxy, page):
    worker, report = (
        ScriptedWorker(cluster),
        Report("client_failure", "trap", "alpha", "alpha traps", b"traps"),
    )
    [summary] = submit_reports(cluster, worker.run_clean_campaign(), report)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(report))
    campaign = cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(create_fix(WEAK_EVIDENCE)))
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.pass_reruns(campaign)
    worker.poll_tasks(0)
    command = f"forkhunt findings close {summary.id} --campaign {campaign} --reason TEXT"

    page.goto(f"{start_proxy()}#{campaign}")
    expect(page.locator("#reasons")).to_contain_text(command)
    expect(page.locator(".owner").first).to_contain_text("1 not yet verified")
    expect(page.locator("#reports")).to_contain_text("alpha traps")
    page.locator("#reasons").get_by_role("link", name="2 of 20 runs").click()
    expect(page.locator("#item-summary")).to_contain_text("Not shown to be fixed: the bug is gone")
    expect(page.locator("#item-summary")).to_contain_text(command)

    cluster.admin.make_decision(api.DecisionRequest("close", "close", summary.id, "commit 1a2b", campaign))
    expect(page.locator("#verdict-name")).to_have_text("clean")
    expect(page.locator("#reasons")).to_contain_text(f"closed by admin: {summary.id}: commit 1a2b")
    expect(page.locator("#item-summary")).to_contain_text("Closed by admin: commit 1a2b")


def test_client_filter_applies_to_reports_and_going_back_keeps_the_position(cluster, start_proxy, page):
    campaign = ScriptedWorker(cluster).run_clean_campaign()
    names = ("alpha", "beta")
    submit_reports(cluster, campaign, *(Report("stall", key, key, f"{key} stalls", b"") for key in names))
    page.set_viewport_size({"width": 1000, "height": 400})
    page.goto(f"{start_proxy()}#{campaign}?client=beta")
    link = page.locator("#reports").get_by_role("link")
    expect(link).to_have_text(["beta stalls"])
    link.scroll_into_view_if_needed()
    position = page.evaluate("scrollY")
    assert position > 0
    link.click()
    expect(page.locator("#item h3")).to_contain_text("beta stalls")
    page.go_back()
    expect(link).to_be_in_viewport()

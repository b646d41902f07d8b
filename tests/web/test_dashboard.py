"""The dashboard in Chromium, through the proxy, on a cluster with real sockets."""

import re
import signal
from urllib.parse import urljoin

import pytest
from cluster_harness import STORAGE_NODES, ScriptedWorker
from fake_engine import COVERAGE, create_statistics
from playwright.sync_api import Error, expect
from test_verdict_evidence import OLD_HASHES, run_release

from forkhunt.cluster import api, tasks
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


MARKUP = '<img src=x onerror="document.title=1"></td><script>document.title=1</script>'


def test_blocked_campaign_shows_untrusted_text_as_text(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    campaign = worker.save_finding(MARKUP)
    cluster.admin.submit_scenarios(campaign, [b"stalls"])
    report = Report(kind="stall", key="key", message=MARKUP, client="beta", scenario=b"stalls")
    result = ExploreResult(
        Statistics(stall_count=7, fired_counts={MARKUP: 1234}), reports=(report,), coverage=COVERAGE
    )
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
    url, requested_urls = start_proxy(), []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(url)

    expect(page.locator("#verdict-name")).to_have_text("blocked")
    expect(page.locator("#reasons")).to_contain_text("saved findings that reproduce on these builds: 1")
    expect(page.locator("#builds")).to_contain_text("12.5% of lines, still reaching new code")
    for panel in ("#owners", "#finding-list", "#reports", "#faults"):
        expect(page.locator(panel)).to_contain_text(MARKUP)
    expect(page.locator("#finding-list tbody tr")).to_have_count(1)
    expect(page.locator("#reports tr", has_text="Stalls").locator("td")).to_have_text(["Stalls", "7"])
    expect(page.locator("#nodes .node", has_text=re.compile(r"-\dready"))).to_have_count(6)
    assert page.locator("main img, main script").count() == 0
    assert all(requested.startswith(urljoin(url, "/")) for requested in requested_urls)
    with pytest.raises(Error, match="TrustedHTML"):
        page.evaluate("document.body.innerHTML = '<b>markup</b>'")


def test_largest_scenario_limit_is_shown_with_its_verdict(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    cluster.start_campaign(scenario_limit=2**63 - 1)
    for _ in range(3):
        worker.submit_outcome(
            worker.take_task(tasks.ExploreTask), tasks.Explored(ExploreResult(create_statistics(1)))
        )
    # Once the page learns that the worker has stopped polling, it estimates no end.
    page.route("**/nodes", lambda route: route.abort())
    page.goto(start_proxy())

    expect(page.locator("#progress")).to_contain_text(re.compile(r"Time left\d{10,}h.*, then triage"))
    expect(page.locator("#verdict-name")).to_have_text("incomplete")


def test_findings_are_paged_filtered_and_limited_to_the_reader(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    for index in range(11):
        worker.save_finding(f"bug-{index}")
    page.goto(start_proxy())
    expect(page.locator("#page-range")).to_have_text(re.compile("^1.10 of 11$"))
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#finding-list tbody tr")).to_have_count(1)
    page.get_by_label("Status").select_option("reproduces")
    expect(page.locator("#finding-list")).to_contain_text("bug-10")
    expect(page.locator("#page-range")).to_have_text(re.compile("^1.1 of 1$"))
    page.get_by_label("Client").select_option("beta")
    expect(page.locator("#finding-list")).to_have_text("No findings.")

    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    page.goto(start_proxy("beta-team"))
    expect(page.locator("#finding-list")).to_have_text("No findings.")
    expect(page.locator("#verdict-name")).to_have_text("blocked")
    assert "alpha" not in page.locator("#findings").inner_text()


def test_clean_is_withdrawn_when_a_refresh_fails(cluster, start_proxy, proxies, page):
    ScriptedWorker(cluster).run_clean_campaign()
    page.goto(start_proxy())
    verdict = page.locator("#verdict-name")
    expect(verdict).to_have_text("clean")

    cluster.stop_nodes(*STORAGE_NODES[:2])
    expect(verdict).to_have_text("unavailable")
    expect(page).to_have_title(re.compile("^unavailable"))
    expect(page.get_by_label("Campaign")).to_be_hidden()
    expect(page.locator("#details")).to_have_class("stale")
    expect(page.locator("#nodes .node", has_text="storage-0")).to_contain_text("unavailable")

    cluster.start_nodes(*STORAGE_NODES[:2])
    expect(verdict).to_have_text("clean")
    proxies[0].send_signal(signal.SIGSTOP)
    expect(verdict).to_have_text("unavailable")


def test_clean_expires_after_a_suspend(cluster, start_proxy, page):
    ScriptedWorker(cluster).run_clean_campaign()
    page.goto(start_proxy())
    expect(page.locator("#verdict-name")).to_have_text("clean")
    # No request succeeds or fails from here on, and the wall clock jumps by an hour.
    page.evaluate(
        "() => { fetch = () => new Promise(() => {}); const now = Date.now; Date.now = () => now() + 3.6e6 }"
    )
    expect(page.locator("#reasons")).to_contain_text("no verdict was read")
    expect(page.locator("#verdict-name")).to_have_text("unavailable")


def test_page_stays_on_its_campaign_and_fails_over(cluster, start_proxy, page):
    url, worker = start_proxy(), ScriptedWorker(cluster)
    page.goto(url)
    verdict = page.locator("#verdict-name")
    expect(verdict).to_have_text("no campaign")
    worker.run_clean_campaign()
    expect(verdict).to_have_text("clean")

    later_campaign = worker.save_finding("bug")
    cluster.stop_nodes("coordinator-2")
    expect(page.locator("#reasons")).to_contain_text("unfinished recheck tasks: 1")
    page.get_by_label("Campaign").select_option(later_campaign)
    expect(verdict).to_have_text("blocked")
    page.goto(f"{url}#campaign-unknown")
    expect(verdict).to_have_text("no campaign")


def test_page_from_a_coordinator_offers_commands_and_runs_no_build(cluster, page):
    ScriptedWorker(cluster).save_finding("bug")
    origin, identity = (
        f"https://{cluster.addresses['coordinator-0']}",
        cluster.directory / "tls" / "reader.pem",
    )
    page = page.context.browser.new_page(
        client_certificates=[{"origin": origin, "certPath": identity, "keyPath": identity}],
        ignore_https_errors=True,  # The certificate names "coordinator", and no address.
    )
    page.goto(origin)
    page.locator("#finding-list a").click()
    expect(page.locator(".commands")).to_contain_text("forkhunt explain finding-")
    expect(page.get_by_role("button", name="Download the bundle")).to_be_hidden()
    expect(page.locator("#explanation")).to_be_empty()


def test_finding_that_reproduces_is_not_hidden_under_a_target_that_does_not(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    for bug in ("old", "new"):
        worker.save_finding(bug)
    ids = {finding.signature: finding.id for finding in cluster.admin.list_findings()}
    cluster.admin.make_decision(api.DecisionRequest("merge", "merge", ids["new"], "one bug", ids["old"]))
    page.goto(start_proxy())
    expect(page.locator("#owners a")).to_have_text(["alpha has the bug new"])
    expect(page.locator("#finding-list tbody tr")).to_have_count(2)


def test_clean_verdict_shows_its_search_and_the_changes_that_never_ran(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    release = run_release(cluster, worker, 1, OLD_HASHES)
    campaign = run_release(cluster, worker, 2, {"a.c": {MARKUP: 1}})
    page.goto(f"{start_proxy()}#{campaign}")
    expect(page.locator("#reasons")).to_contain_text("searched: 4 scenarios in 0.025 core-hours")
    expect(page.locator("#reasons")).to_contain_text(f"changes of alpha: 1 function since alpha of {release}")
    page.get_by_text("1 never ran").click()
    expect(page.locator("#reasons details code")).to_have_text(MARKUP)

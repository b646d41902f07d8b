"""The first screen, the views in the URL, progress, and what each reader sees."""

import re
from urllib.parse import urlsplit

import fake_engine
import pytest
from cluster_harness import ScriptedWorker, wait_until
from fake_engine import Behavior, create_statistics
from msgspec import structs
from playwright.sync_api import expect
from scripted_results import create_causes, save_causes, submit_result

from forkhunt.cluster import api, tasks
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.finding import Report
from forkhunt.model.work import CorpusEntry, ExploreResult, Statistics

pytestmark = pytest.mark.slow


def merge_findings(cluster, subject, target):
    cluster.admin.make_decision(api.DecisionRequest(subject, "merge", subject, "one bug", target))


def expect_range(page, first, last, count):
    expect(page.locator("#page-range")).to_have_text(re.compile(f"^{first}.{last} of {count}$"))


def test_first_screen_says_who_has_to_fix_what(cluster, start_proxy, page):
    ScriptedWorker(cluster).run_clean_campaign()
    campaign = cluster.start_campaign(Behavior("bugs"), scenario_limit=4)
    [unattributed] = create_causes("nobody", 1)
    save_causes(cluster, campaign, [*create_causes("alpha", 5), structs.replace(unattributed, clients=())])
    report = Report("client_failure", "key", "beta", "beta failed on node 1\nbacktrace", b"fails")
    submit_result(cluster, campaign, ExploreResult(Statistics(), reports=(report,)))
    page.goto(start_proxy())

    cards = page.locator(".owner")
    expect(cards.locator("h3")).to_have_text(["alpha5 to fix", "beta1 to fix", "(unattributed)1 to fix"])
    first_bugs = [f"alpha: bug 0{index}" for index in range(3)]
    expect(cards.locator("a")).to_have_text(
        [*first_bugs, "2 more findings", "beta failed on node 1", "nobody: bug 00"]
    )
    expect(page.locator("#owners")).to_be_in_viewport(ratio=1)
    labels = [
        re.compile(f"^{status.verdict.verdict} · fake · alpha {status.verdict.builds['alpha'][:6]}, beta ")
        for status in reversed(cluster.admin.list_campaigns())
    ]
    expect(page.get_by_label("Campaign").locator("option")).to_have_text(labels)
    page.get_by_role("link", name="2 more findings").click()
    expect_range(page, 1, 5, 5)


def test_view_survives_reload_back_and_sharing_without_the_token(cluster, start_proxy, page):
    save_causes(
        cluster,
        cluster.start_campaign(scenario_limit=4),
        create_causes("alpha", 11) + create_causes("beta", 1),
    )
    page.goto(url := start_proxy())
    expect_range(page, 1, 10, 12)
    page.get_by_label("Client").select_option("alpha")
    expect_range(page, 1, 10, 11)
    page.get_by_role("button", name="Next").click()
    expect_range(page, 11, 11, 11)

    page.reload()
    expect_range(page, 11, 11, 11)
    expect(page.get_by_label("Client")).to_have_value("alpha")
    link, token = page.url, urlsplit(url).path.strip("/")
    assert token not in link + page.content()
    page.go_back()
    expect_range(page, 1, 10, 11)

    recipient = page.context.browser.new_page()
    recipient.goto(link)
    expect(recipient.locator("#verdict-name")).to_have_text("no access")
    # On the recipient's own machine, the proxy would have the same port.
    recipient.goto(own_url := start_proxy())
    expect_range(recipient, 1, 10, 12)
    recipient.goto(link.replace(urlsplit(url).netloc, urlsplit(own_url).netloc))
    expect_range(recipient, 11, 11, 11)


def test_list_that_shrinks_shows_its_last_page_and_folds_merges(cluster, start_proxy, page):
    campaign = cluster.start_campaign(scenario_limit=4)
    ids = save_causes(cluster, campaign, create_causes("alpha", 11) + create_causes("beta", 1))
    page.goto(f"{start_proxy()}#{campaign}?client=alpha&page=2")
    expect_range(page, 11, 11, 11)

    merge_findings(cluster, ids["alpha-10"], ids["alpha-00"])
    expect_range(page, 1, 10, 10)
    assert "page=" not in page.url
    merged = page.locator("#finding-list tr", has_text="bug 00").locator("details a")
    expect(merged).to_be_hidden()
    page.get_by_text("1 merged").click()
    expect(merged).to_be_visible()

    # A finding stays in its own client's list, whatever it is merged into.
    merge_findings(cluster, ids["beta-00"], ids["alpha-01"])
    merge_findings(cluster, ids["alpha-09"], ids["alpha-10"])
    expect_range(page, 1, 9, 9)
    expect(merged).to_have_count(2)
    expect(merged.first).to_be_visible()
    expect(page.locator(".owner h3")).to_have_text(["alpha9 to fix", "beta1 to fix"])


def test_progress_names_startup_and_rechecks_and_the_time_left(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    worker.save_finding("bug")
    cluster.start_campaign(duration_s=7200)
    page.goto(start_proxy())
    activity, time_left = page.locator(".activity"), page.locator(".statistic", has_text="Time left")
    expect(activity).to_have_text("waiting for workers")
    expect(time_left).to_contain_text("2h")

    def expect_activity(text):
        # Each poll keeps the worker alive.
        wait_until(lambda: not worker.poll_tasks(0) and text in activity.inner_text())

    expect_activity("starting: loading the builds, rechecking earlier findings (1 left)")
    while not isinstance(task := worker.take_task(tasks.BaseTask), tasks.ExploreTask):
        worker.submit_outcome(task, tasks.Rechecked(fake_engine.create_fix()))
    worker.complete_unit(task)
    expect_activity("searching")
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.take_task(tasks.ExploreTask)
    expect_activity("searching")
    expect(time_left).to_contain_text(re.compile(r"(2h|1h 59m)until .*\d:\d\d"))


def test_finished_campaign_keeps_its_figures_after_a_later_one(cluster, start_proxy, page):
    worker, campaigns = ScriptedWorker(cluster), []
    for seed, feature_count in enumerate([3, 50]):
        campaigns.append(cluster.start_campaign(scenario_limit=4, seed=seed))
        result = ExploreResult(
            structs.replace(create_statistics(4), stall_count=seed),
            corpus=(CorpusEntry(b"%d" % seed, tuple(range(feature_count))),),
            reports=(Report("stall", "key", None, "nodes stopped", b"stalls"),) * seed,
        )
        task = worker.take_task(tasks.ExploreTask)
        worker.submit_outcome(task, tasks.Explored(result), cpu_seconds=feature_count)
    page.goto(f"{start_proxy()}#{campaigns[0]}")

    for campaign, count, stall_count in zip(campaigns, ["3", "50"], ["0", "1"], strict=True):
        page.get_by_label("Campaign").select_option(campaign)
        expect(page.locator("#progress small", has_text="CPU")).to_have_text(
            f"{count}s of CPU time in search"
        )
        expect(page.locator("figure", has_text="Coverage").locator("b")).to_have_text(count)
        expect(page.locator("#reports tr", has_text="Stalls").locator("td")).to_have_text(
            ["Stalls", stall_count]
        )
    expect(page.locator("#reports h2")).to_contain_text("on these builds, from any campaign")


def test_chart_of_one_interval_shows_its_point(cluster, start_proxy, page):
    page.goto(f"{start_proxy()}#{ScriptedWorker(cluster).run_clean_campaign()}")
    expect(page.locator("figure")).to_have_count(3)
    # One script draws and reads the charts, so that no refresh of the page comes between.
    fills = page.evaluate("""async () => {
        const url = new URL("charts.js", document.querySelector("script[src]").src);
        const bucket = { scenario_count: 4, delivery_count: 9, open_unit_count: 0, feature_count: 3 };
        (await import(url)).renderTimeline({ bucket_width_s: 5, buckets: [bucket], feature_count: 3 }, true);
        return [...document.querySelectorAll("figure circle")].map((circle) => getComputedStyle(circle).fill);
    }""")
    assert len(fills) == 3 and "rgba(0, 0, 0, 0)" not in fills


def test_team_sees_every_report_that_names_its_client(cluster, start_proxy, page):
    campaign = ScriptedWorker(cluster).run_clean_campaign()
    visible = [("alpha", "alpha stalls"), (None, "nodes of alpha, beta stopped")]
    hidden = [("beta", "beta stalls; alpha would not"), (None, "nodes of alpha-2, beta stopped")]
    reports = tuple(
        Report("stall", message, client, message, b"stalls") for client, message in visible + hidden
    )
    submit_result(cluster, campaign, ExploreResult(Statistics(), reports=reports))
    issue_certificate(cluster.directory / "tls", "alpha-team", "reader", "alpha")
    page.goto(start_proxy("alpha-team"))

    expect(page.locator("#reports a")).to_have_count(len(visible))
    assert sorted(page.locator("#reports a").all_inner_texts()) == [message for _, message in visible]
    page.get_by_role("link", name="nodes of alpha, beta stopped").click()
    expect(page.locator("#item h3")).to_contain_text("nodes of alpha, beta stopped")


def test_campaign_before_its_first_scenario_is_not_tested_yet(cluster, start_proxy, page):
    cluster.start_campaign(scenario_limit=4)
    page.goto(start_proxy())
    expect(page.locator(".owner .badge")).to_have_text(["not tested yet"] * 2)


def test_finished_campaign_names_the_campaign_that_its_verdict_waits_for(cluster, start_proxy, page):
    worker, finished = ScriptedWorker(cluster), cluster.start_campaign(scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    running = cluster.start_campaign(scenario_limit=4, seed=1)
    worker.take_task(tasks.ExploreTask)
    page.goto(f"{start_proxy()}#{finished}")
    expect(page.locator(".activity")).to_contain_text(f"finished; the verdict waits for {running}")


def test_finished_campaign_also_names_an_open_one_that_has_no_unit(cluster):
    worker, finished = ScriptedWorker(cluster), cluster.start_campaign(scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    cluster.admin.stop_campaign(finished)
    running = cluster.start_campaign(scenario_limit=4, seed=1)
    status = cluster.admin.get_campaign(finished)
    assert "explore" not in status.task_counts
    assert status.activity.startswith(f"finished; the verdict waits for {running}")


def test_refresh_keeps_the_keyboard_focus(cluster, start_proxy, page):
    campaign = cluster.start_campaign(scenario_limit=4)
    ids = save_causes(cluster, campaign, create_causes("alpha", 3))
    page.goto(start_proxy())
    page.locator("#finding-list a", has_text="bug 00").focus()
    merge_findings(cluster, ids["alpha-02"], ids["alpha-01"])
    expect_range(page, 1, 2, 2)
    page.keyboard.press("Enter")
    expect(page.locator("#item h3")).to_contain_text("bug 00")

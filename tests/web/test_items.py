"""From a click on a finding or a report to its explanation, bundle and replay."""

import shlex
import subprocess
import sys
from pathlib import Path

import fake_engine
import pytest
from cluster_harness import ScriptedWorker
from msgspec import structs
from playwright.sync_api import expect
from scripted_results import save_causes, submit_result

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.text import format_finding
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.files.bundle import read_bundle
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


BUNDLE_PATH = Path(__file__).parents[1] / "formats" / "bundles" / "simulator-1" / "fork-format-2.bundle"
MARKUP = '<img src=x onerror="document.title=1">'
# With an empty cache, an explanation compiles the simulator.
EXPLANATION_TIMEOUT_MS = 600_000


def download_bundle(page, directory):
    with page.expect_download() as download:
        page.get_by_role("button", name="Download the bundle").click()
    download.value.save_as(path := directory / download.value.suggested_filename)
    return path


def start_bundle_campaign(cluster, bundle):
    references = {
        name: api.BuildReference(build.digest, build.runtime) for name, build in bundle.builds.items()
    }
    spec = api.CampaignSpec(
        api.BuildSet(bundle.protocol, bundle.protocol_version, references), scenario_limit=4
    )
    return cluster.admin.start_campaign(spec, bundle.builds).id


def test_explanation_follows_the_minimization_of_its_report(cluster, start_proxy, page):
    bundle, worker = read_bundle(BUNDLE_PATH), ScriptedWorker(cluster)
    campaign = start_bundle_campaign(cluster, bundle)
    report = Report("violation", "key", "rust", "rust breaks a rule", bundle.original.scenario)
    submit_result(cluster, campaign, ExploreResult(Statistics(), reports=(report,)))
    [summary] = cluster.admin.list_reports(campaign)
    page.goto(f"{start_proxy()}#{campaign}?item={summary.id}")
    body = page.frame_locator("#explanation iframe").locator("body")
    expect(body).to_contain_text("Original scenario", timeout=EXPLANATION_TIMEOUT_MS)

    minimized = structs.replace(report, minimized_scenario=bundle.minimized.scenario)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))
    expect(body).to_contain_text("Minimal scenario")


def test_click_gives_explanation_diagram_location_bundle_and_replay(cluster, start_proxy, page, tmp_path):
    bundle = read_bundle(BUNDLE_PATH)
    campaign = start_bundle_campaign(cluster, bundle)
    location = CauseLocation("rust", "Vec<img>::restore", "src/lock.rs", 12, "high")
    cause = structs.replace(bundle.cause, summary=MARKUP, locations=(location,))
    [finding] = save_causes(cluster, campaign, [cause], bundle.original, bundle.minimized).values()
    report = Report("stall", "key", None, f"stopped {MARKUP}", bundle.minimized.scenario)
    submit_result(cluster, campaign, ExploreResult(Statistics(), reports=(report,)))
    page.goto(start_proxy())

    expect(page.locator("#owners code")).to_have_text("Vec<img>::restore at src/lock.rs:12")
    page.locator("#owners a").first.click()
    expect(page.locator("#item td")).to_have_text(["rust", "Vec<img>::restore at src/lock.rs:12", "high"])
    expect(page.locator("#item h3")).to_contain_text(MARKUP)
    explanation = page.frame_locator("#explanation iframe")
    heading = f"Divergence at height {bundle.minimized.height}"
    expect(explanation.locator("h2").first).to_have_text(heading, timeout=EXPLANATION_TIMEOUT_MS)
    expect(explanation.locator("th.lane").first).to_be_visible()
    expect(explanation.locator("header")).to_contain_text("src/lock.rs:12")
    page.emulate_media(color_scheme="dark")
    page.set_viewport_size({"width": 390, "height": 800})
    expect(explanation.locator("body")).to_have_css("background-color", "rgb(24, 28, 37)")
    event_box = explanation.locator("td.text").first.bounding_box()
    assert event_box["width"] > 250 and event_box["x"] + event_box["width"] <= 390
    assert page.locator("main img").count() == explanation.locator("img").count() == 0
    assert download_bundle(page, tmp_path).name == f"{finding}.bundle"
    command = shlex.split(page.locator(".commands code", has_text="replay").first.inner_text())
    replay = subprocess.run([sys.executable, "-m", *command], cwd=tmp_path, capture_output=True, text=True)
    assert heading in replay.stdout
    assert "Reproduced in 1 of 1" in replay.stdout

    page.reload()
    expect(explanation.locator("h2").first).to_have_text(heading)
    page.go_back()
    page.locator("#reports a").click()
    expect(explanation.locator("h2").first).to_have_text("Outcome", timeout=EXPLANATION_TIMEOUT_MS)
    assert read_bundle(download_bundle(page, tmp_path)).report == report


def test_failed_explanation_is_shown_and_the_bundle_still_downloads(cluster, start_proxy, page, tmp_path):
    ScriptedWorker(cluster).save_finding("bug")
    page.goto(start_proxy())
    page.locator("#finding-list a").click()
    expect(page.locator("#explanation")).to_contain_text("unknown protocol 'fake'")
    assert read_bundle(download_bundle(page, tmp_path)).cause.signature == "bug"


def test_link_to_a_finding_of_another_client_gives_nothing(cluster, start_proxy, page):
    campaign = ScriptedWorker(cluster).save_finding("bug")
    [finding] = cluster.list_finding_ids()
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    url = start_proxy("beta-team")
    page.goto(f"{url}#{campaign}?item={finding}")

    expect(page.locator("#item")).to_contain_text("does not exist, or your certificate does not show it")
    expect(page.get_by_role("button", name="Download the bundle")).to_be_hidden()
    for name in ("bundle", "explanation"):
        get_status = "async (url) => (await fetch(url)).status"
        assert page.evaluate(get_status, f"{url}local/{finding}/{name}") == 404


def test_inconclusive_finding_shows_its_reason_to_unrestricted_readers(cluster, start_proxy, page):
    worker = ScriptedWorker(cluster)
    campaign = worker.run_clean_campaign()
    worker.save_finding("bug")
    result = fake_engine.create_fix(fake_engine.HALT)
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(result))
    [finding] = cluster.admin.list_findings(campaign)
    assert "value that differed at height 3" in format_finding(finding)

    page.goto(f"{start_proxy()}#{campaign}?item={finding.id}")
    expect(page.locator("#item")).to_contain_text(
        "Not shown to be fixed: these builds do not report the value"
    )

    issue_certificate(cluster.directory / "tls", "alpha-team", "reader", "alpha")
    page.goto(f"{start_proxy('alpha-team')}#{campaign}?item={finding.id}")
    expect(page.locator("#item")).to_contain_text("details need an unrestricted reader")
    expect(page.locator("#item")).not_to_contain_text("beta halts")


def test_ticket_is_linked_from_the_list_and_the_item(cluster, start_proxy, page):
    campaign, url = ScriptedWorker(cluster).save_finding("bug"), "https://tracker.example.org/7"
    [finding] = cluster.list_finding_ids()
    cluster.admin.make_decision(api.DecisionRequest("id", "link", finding, "its ticket", url))
    page.goto(f"{start_proxy()}#{campaign}")
    expect(page.locator("#owners").get_by_role("link", name=url)).to_have_attribute("href", url)
    page.locator("#owners").get_by_role("link", name=fake_engine.create_cause("bug").summary).click()
    expect(page.locator("#item-summary").get_by_role("link", name=url)).to_have_attribute("href", url)

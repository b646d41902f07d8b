"""What the dashboard says while servers are down."""

from urllib.parse import urlsplit

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker
from playwright.sync_api import expect

pytestmark = pytest.mark.slow


def test_lost_majority_is_named_although_a_coordinator_is_down_too(cluster, start_proxy, page):
    ScriptedWorker(cluster).run_clean_campaign()
    page.goto(start_proxy())
    expect(page.locator("#verdict-name")).to_have_text("clean")
    # The proxy asks the last coordinator first.
    cluster.stop_nodes(COORDINATORS[-1], *STORAGE_NODES[:2])

    expect(page.locator("#reasons")).to_contain_text("No majority of storage nodes")
    expect(page.locator("#nodes .node", has_text="fleet")).to_contain_text("workers unknown")
    expect(page.locator("#nodes .node", has_text=COORDINATORS[-1])).to_contain_text("Does not answer")
    expect(page.locator("#nodes")).to_be_in_viewport()
    text = page.locator("main").inner_text()
    assert "0 workers" not in text
    assert "connect" not in text.lower()


def test_page_that_is_reloaded_without_coordinators_recovers(cluster, start_proxy, page):
    ScriptedWorker(cluster).run_clean_campaign()
    page.goto(start_proxy())
    expect(page.locator("#verdict-name")).to_have_text("clean")
    cluster.stop_nodes(*COORDINATORS)

    page.reload()
    expect(page.locator("#verdict-name")).to_have_text("unavailable")
    expect(page.locator("#reasons")).to_contain_text("No coordinator can answer")
    cluster.start_nodes(COORDINATORS[0])
    expect(page.locator("#verdict-name")).to_have_text("clean")


def test_failed_export_is_cleared_after_the_outage(cluster, start_proxy, page):
    ScriptedWorker(cluster).save_finding("bug")
    page.goto(start_proxy())
    page.locator("#finding-list a").click()
    expect(page.locator("#item h3")).to_be_visible()
    cluster.stop_nodes(*COORDINATORS)
    expect(page.locator("#verdict-name")).to_have_text("unavailable")
    page.get_by_role("button", name="Download the bundle").click()
    expect(page.locator("#download-status")).to_have_text("The export failed: No coordinator can answer")
    cluster.start_nodes(*COORDINATORS)
    expect(page.locator("#download-status")).to_be_empty()


def test_page_adopts_the_token_of_a_restarted_proxy(cluster, start_proxy, proxies, page):
    ScriptedWorker(cluster).run_clean_campaign()
    page.goto(start_proxy())
    expect(page.locator("#verdict-name")).to_have_text("clean")
    proxies[0].terminate()
    proxies[0].wait()
    expect(page.locator("#reasons")).to_contain_text("cannot be reached")

    url = start_proxy(port=urlsplit(page.url).port)
    expect(page.locator("#verdict-name")).to_have_text("no access")
    page.context.new_page().goto(url)
    expect(page.locator("#verdict-name")).to_have_text("clean")

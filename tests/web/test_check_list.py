"""The dashboard's list of checks."""

import fake_engine
import pytest
from fake_engine import Behavior
from playwright.sync_api import expect

from forkhunt.cluster.admin import checks
from forkhunt.cluster.check_api import CheckSpec

pytestmark = pytest.mark.slow


MARKUP = "<img src=x>"


def test_checks_are_listed_newest_first_and_as_text(cluster, start_proxy, page):
    base = cluster.start_campaign(scenario_limit=4)
    page.goto(start_proxy())
    expect(page.locator("#verdict-name")).to_have_text("incomplete")
    expect(page.locator("#checks")).to_be_hidden()
    for name in ("older", "newer"):
        builds = {"alpha": fake_engine.write_builds(cluster.directory / "inputs", Behavior(name))["alpha"]}
        spec = CheckSpec(base, {}, 600, change=MARKUP)
        newest = checks.start_check(cluster.admin, checks.create_check_id(), spec, builds)

    expect(page.locator("#checks .badge")).to_have_text(["running", "incomplete"])
    expect(page.locator("#checks tbody tr").last).to_contain_text(f"{newest.id} replaces it")
    expect(page.locator("#checks tbody tr").first).to_contain_text(f"admin, {MARKUP}")
    expect(page.locator("#checks tbody tr").first).to_contain_text("0s of 10m")

"""For each reason of `incomplete`, the page names an owner, and a command that ends the reason."""

import re
import shlex
from pathlib import Path
from types import SimpleNamespace

import fake_engine
import pytest
from incomplete_campaigns import CASES
from playwright.sync_api import expect

from forkhunt.cli.main import run_command
from forkhunt.cluster import coordinator
from forkhunt.cluster.admin import campaigns
from forkhunt.files import loading
from forkhunt.files.bundle import read_bundle

pytestmark = pytest.mark.slow


@pytest.fixture
def run_step(cluster, monkeypatch, tmp_path, capsys):
    """Return a function that fills in the placeholders of a command, runs it, and returns its output."""
    monkeypatch.setenv("FORKHUNT_CLUSTER", str(cluster.directory))
    monkeypatch.chdir(tmp_path)
    for module in (campaigns, loading):
        monkeypatch.setattr(module, "load_protocol", lambda _: SimpleNamespace(version=1))
    builds = fake_engine.write_builds(tmp_path, fake_engine.Behavior("other builds"))
    tables = "".join(f'builds.{name}.path = "{build.path}"\n' for name, build in builds.items())
    Path("CAMPAIGN.toml").write_text(f'version = 1\nprotocol = "fake"\nscenarios = 4\n{tables}')

    def run_arguments(command):
        program, *arguments = shlex.split(command.replace("BUILD", "alpha"))
        assert (program, run_command(arguments)) == ("forkhunt", 0)
        return capsys.readouterr().out.strip()

    return run_arguments


@pytest.fixture
def campaign(cluster, monkeypatch, case):
    """It precedes the browser, whose event loop would keep a backup from running."""
    monkeypatch.setenv("PYTHONPATH", str(Path(fake_engine.__file__).parent), prepend=":")
    return case.create_campaign(cluster, monkeypatch)


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_page_names_an_owner_and_a_step_that_works(cluster, campaign, start_proxy, page, run_step, case):
    page.goto(f"{(url := start_proxy())}#{campaign}")
    expect(page.locator("#verdict-name")).to_have_text("incomplete")
    reason = page.locator(f'.reason[data-code="{case.code}"]')
    step = page.locator("#reasons li", has=reason).first
    expect(step.locator(".step-owner")).to_have_text(case.owner)
    expect(step.locator(".step-action")).to_have_text(re.compile(r"\w+ \w+ \w+"))
    expect(step.locator(".step-command")).to_contain_text(case.verb)
    command = step.locator(".step-command").inner_text()
    for other in cluster.admin.get_verdict(campaign).reasons:
        assert other.owner and other.action and other.command and other.link, other

    if "--wait" in command:
        cluster.start_worker("worker-0", 2)
    output = run_step(command)
    if case.verb == "findings export":
        assert read_bundle(Path(output)).builds.keys() == {"alpha", "beta"}
        run_step(step.locator(".step-waiver kbd").inner_text())
    if "worker-0" not in cluster.nodes:
        cluster.start_worker("worker-0", 2)
    # A new campaign replaces this one, and a retry leaves it.
    is_replaced = case.verb.startswith(("--seed", "--scenarios", "CAMPAIGN.toml"))
    verdict = cluster.wait_until_settled(output if is_replaced else campaign).verdict
    assert case.code not in {item.code for item in verdict.reasons}
    assert verdict.verdict == "clean" or not is_replaced
    page.goto(f"{url}#{verdict.campaign}")
    expect(page.locator("#verdict-name")).to_have_text(verdict.verdict)
    expect(reason).to_have_count(0)


def test_cases_cover_every_reason_of_the_gate():
    sources = (path.read_text() for path in Path(coordinator.__file__).with_name("gate").glob("*.py"))
    codes = {code for text in sources for code in re.findall(r'\bReason\(\s*"(\w+)"', text)}
    assert codes - {"finding"} == {case.code for case in CASES.values()}

"""An item's ticket is shown with it, to those who may see the item."""

import pytest
from test_closures import BUGS, NO_EVIDENCE, Releases

from forkhunt.cli.main import run_command
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.transport.certificates import issue_certificate

pytestmark = pytest.mark.slow


URL = "https://tracker.example.org/issues/7?a=1&b=2"


@pytest.mark.parametrize("kind", BUGS)
def test_ticket_is_shown_until_it_is_unlinked(cluster, kind, capsys, tmp_path):
    def call_command(*arguments, expected_code=(0, 1, 3)):
        assert run_command([*map(str, arguments), "--cluster", str(cluster.directory)]) in expected_code
        return capsys.readouterr().out

    releases = Releases(cluster, kind)
    campaign, item = releases.save_item()
    later = releases.run_release(**NO_EVIDENCE)
    call_command("findings", "link", item, "https://tracker.example.org/replaced")
    assert f"link {item} to {URL}" in call_command("findings", "link", item, URL)
    for key in (campaign, later):
        paths = tmp_path / "gate.md", tmp_path / "gate.xml"
        text = call_command("gate", key, "--markdown", paths[0], "--junit", paths[1])
        assert f"ticket of {item}: {URL}" in text and f"<{URL}>" in paths[0].read_text()
        assert URL.replace("&", "&amp;") in paths[1].read_text()
        assert URL in call_command("findings", "list", "--campaign", key)
    assert URL in call_command("findings", "show", item)
    for client, expected in (("alpha", {item: URL}), ("beta", {})):
        issue_certificate(cluster.directory / "tls", client, "reader", client)
        assert ClusterClient(cluster.config, client).get_verdict(campaign).tickets == expected
    call_command("findings", "unlink", item)
    assert cluster.admin.get_verdict(campaign).tickets == {}


def test_invalid_link_is_refused(cluster, worker):
    campaign = worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    urls = (
        "javascript:alert(1)",
        "https://",
        "https://a/<b>",
        "https://a/\x1b[2J",
        "https://me:pw@a/",
        URL * 50,
    )
    for arguments in (
        *([finding, url] for url in urls),
        ["finding-0", URL],
        [finding, URL, "--identity", "reader"],
    ):
        assert run_command(["findings", "link", *arguments, "--cluster", str(cluster.directory)]) == 2
    assert cluster.admin.get_verdict(campaign).tickets == {}

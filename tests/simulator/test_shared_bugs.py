"""A bug that most or all builds share blocks, and names them."""

import pytest
from test_masked_evidence import create_engine, create_scenario, submit_scenario
from test_stall_blame import create_client
from test_stall_reasons import report_stalls

from forkhunt.model import abi
from forkhunt.model.protocol import Wire
from forkhunt.model.scenario import Inject, Match
from forkhunt.protocols.nerova.plugin import Nerova

pytestmark = pytest.mark.usefixtures("disable_rule_monitor")


def test_shared_halt_after_a_byzantine_message_blocks_in_any_protocol(monkeypatch):
    monkeypatch.setattr(Nerova, "is_stall_allowed", Wire.is_stall_allowed)
    run_client, halted_nodes = create_client(100), set()

    def run_step(item):
        if item.kind == abi.START:
            halted_nodes.discard(item.node)
        elif item.kind == abi.MESSAGE:
            halted_nodes.add(item.node)
        return [] if item.node in halted_nodes else run_client(item)

    rule = Inject(at=Match(time_ms=1), sender=2, data="00")
    _, (report,) = report_stalls(dict.fromkeys("ab", run_step), ("a", "b", "b", "a"), rule, byzantine=(2,))
    assert report.is_blocking


def test_bug_that_most_builds_share_names_them():
    result = submit_scenario(create_engine(), create_scenario("aaa", (0, "a vote 2"), (0, "b vote 2")))
    assert {"a", "b"} <= {name for report in result.reports for name in report.named_clients}

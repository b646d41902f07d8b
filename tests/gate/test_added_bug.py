"""Adding a second bug to a release makes neither that release nor the next one `clean`.

The bugs need 7 nodes, which only the first release searches. So the next depends on what the first stored.
`ADDED_BUG_SEED_COUNT` sets the number of pairs of bugs.
"""

import os
from random import Random

import pytest
from gate_harness import get_patch

pytestmark = pytest.mark.slow


EFFECTS = ("VALUE", "TRAP", "HALT")
OTHER_STAGES = (
    "large_deep",
    "small",
    "small_deep",
    "operands",
    "sanitizer",
    "escalation",
    "single_node",
    "counters",
    "lift",
)


def draw_bugs(seed):
    """Return a rare bug, and a frequent one at a later height, as initializers of selectable-bugs.patch."""
    random = Random(seed)
    rare = random.choice(EFFECTS), random.randint(2, 4), int(random.random() < 0.7)
    frequent = random.choice(EFFECTS), random.randint(5, 7), 0
    return ["{{{}, {}, {}}}".format(*bug) for bug in (rare, frequent)]


def write_release(workspace, bugs, node_count, limits):
    patch = workspace.create_path(".patch")
    patch.write_text(get_patch("selectable-bugs").read_text().replace("BUG_LIST", ", ".join(bugs)))
    search = f"[search]\nheights = 8\nnode_counts = [{node_count}]\nnode_count_weights = [1]\n"
    stages = "".join(f"stages.{name} = 0\n" for name in OTHER_STAGES)
    return workspace.write_campaign(
        workspace.build_clients(str(patch.with_suffix(""))), limits, search + stages
    )


@pytest.mark.parametrize("seed", range(int(os.environ.get("ADDED_BUG_SEED_COUNT", "4"))))
def test_bug_still_blocks_after_the_fix_of_an_added_one(gate, workspace, seed):
    rare, frequent = draw_bugs(seed)
    first = gate.complete_campaign(
        write_release(workspace, [rare, frequent], 7, f"scenarios = 80\nseed = {seed}")
    )
    assert gate.query_verdict(first)["verdict"] != "clean", (rare, frequent)
    second = gate.complete_campaign(write_release(workspace, [rare], 4, "scenarios = 2"))
    # Neither a doubt about the fix nor the frequent bug may be the only reason.
    codes = {reason["code"] for reason in gate.query_verdict(second)["reasons"]}
    assert codes & {"finding", "report"}, (rare, frequent)

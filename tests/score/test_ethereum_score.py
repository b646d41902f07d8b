"""Which items of a campaign count for a bug that is planted in an Ethereum client."""

from benchmarks.score.ethereum import Item, PlantedTrial, find_planted_bugs, format_planted_table


def test_a_patch_has_the_name_of_its_client(tmp_path):
    for name in "one/prysm.patch", "two/lodestar.patch", "three/bug.patch":
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).touch()
    assert [(bug.name, bug.client) for bug in find_planted_bugs(str(tmp_path))] == [
        ("one", "prysm"),
        ("two", "lodestar"),
    ]


def test_an_item_must_need_the_bug_and_name_only_its_client():
    items = {
        "a": Item("a", "stall", ("prysm",), b"", True, 10, 20, needs_bug=False),
        "b": Item("b", "violation", ("lodestar", "prysm"), b"", True, 30, 40, needs_bug=True),
    }
    trial = PlantedTrial("one", "prysm", 1, scenario_count=7, items=items)
    others = "stall of prysm, also without the bug; violation of lodestar or prysm |"
    assert format_planted_table([trial]).endswith(f"| missed in 7 scenarios |  |  | untested | {others}")
    items["c"] = Item("c", "violation", ("prysm",), b"", True, 50, 60, needs_bug=True)
    assert format_planted_table([trial]).endswith(f"| violation | 50 | 60 | untested | {others}")

"""Every bundled set can be scored by its name."""

import pytest

from benchmarks.score.bug_sets import SET_NAMES, get_set_directory
from benchmarks.score.ethereum import find_planted_bugs
from benchmarks.score.real import bugs as real_bugs


@pytest.mark.parametrize("name", [name for name in SET_NAMES if not name.startswith("draw-")])
def test_each_set_has_bugs_of_one_kind(name):
    patches = list(get_set_directory(name).glob("*/bug.patch"))
    assert sum(map(bool, (patches, find_planted_bugs(name), real_bugs.find_real_bugs(name)))) == 1


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("etcd-18810", [("3.5.16", 0), ("3.5.16", 1), ("3.5.17", 0)]),
        ("zookeeper-4925", [("3.9.3", 0), ("3.9.4", 0), ("3.9.4", 0)]),
    ],
)
def test_fixed_release_replaces_a_missing_patch(name, expected, monkeypatch, tmp_path):
    builds = []

    def record_build(_directory, releases, patches, **_options):
        builds.append((*releases, len(patches)))

    monkeypatch.setattr(real_bugs, "build_clients", record_build)
    (bug,) = (item for item in real_bugs.find_real_bugs("real-unseen") if item.name == name)
    bug.build_releases(tmp_path)
    assert builds == expected

"""The wait for a repair excuses only a build that a prune may free, and that the peers have freed too."""

from collections import Counter
from contextlib import nullcontext

import pytest

from forkhunt.cluster.storage.messages import PullReply
from history import nodes


@pytest.mark.parametrize("is_freeable", [True, False])
@pytest.mark.parametrize("is_freed_by_peers", [True, False])
def test_node_may_lack_only_a_pruned_build(monkeypatch, is_freeable, is_freed_by_peers):
    request_counts = Counter()

    def inspect_storage(cluster, name):
        request_counts[name] += 1
        has_build = name != "storage-0" and not (is_freed_by_peers and request_counts[name] > 1)
        return PullReply(0, (0, 0, 0), {}, [], ["build"] * has_build, True)

    def try_once(get_value, description):
        if not (value := get_value()):
            raise TimeoutError(description)
        return value

    monkeypatch.setattr(nodes, "inspect_storage", inspect_storage)
    monkeypatch.setattr(nodes, "wait_until", try_once)
    with (
        nullcontext() if is_freeable and is_freed_by_peers else pytest.raises(TimeoutError, match="repaired")
    ):
        nodes.wait_until_repaired(None, "storage-0", {"build"} if is_freeable else set())

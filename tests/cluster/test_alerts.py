"""The rules of deploy/alerts.yml hold on the metrics that a cluster exports."""

import re
from pathlib import Path

from cluster_harness import ThreadCluster
from prometheus_client.parser import text_string_to_metric_families

RULES = Path(__file__).parents[2] / "deploy" / "alerts.yml"


def needs_workers(cluster: ThreadCluster) -> bool:
    """Evaluate the condition on campaigns in the rule `ForkhuntNoWorkers`."""
    pattern = r"sum\(forkhunt_workers\) == 0 and (min|max)\((\w+)\) == (\d)"
    function, name, expected = re.search(pattern, RULES.read_text()).groups()
    text = cluster.send_request("coordinator-0", "admin", "GET", "/metrics").decode()
    [family] = [item for item in text_string_to_metric_families(text) if item.name == name]
    return {"min": min, "max": max}[function](sample.value for sample in family.samples) == int(expected)


def test_closed_campaign_with_a_task_needs_workers(cluster, worker):
    campaign = worker.run_clean_campaign()
    assert not needs_workers(cluster)
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    assert needs_workers(cluster)

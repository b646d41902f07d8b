"""A request that no file could give is refused, and stores nothing."""

import fake_engine
import pytest
from cluster_harness import create_spec
from msgspec import structs

from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.build_settings import apply_settings
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.settings import BuildSettings
from forkhunt.model.work import SearchOptions

pytestmark = pytest.mark.slow


SCENARIO = Scenario(version=1, protocol="nerova", clients=("alpha", "beta"), stakes=(1, 1))


def start_campaign(cluster, protocol="nerova", runtime="wasm", name="alpha", **options):
    builds = fake_engine.write_builds(cluster.directory / "inputs", fake_engine.Behavior())
    builds[name] = builds.pop("alpha")._replace(runtime=runtime)
    spec = create_spec(builds, **options)
    spec = structs.replace(spec, build_set=structs.replace(spec.build_set, protocol=protocol))
    return cluster.admin.start_campaign(spec, builds).id


def test_campaign_that_cannot_run_is_refused(cluster):
    for options, message in [
        ({"runtime": "native"}, "build 'alpha' is not a native build"),
        ({"protocol": "Nerova"}, "'Nerova' in lower case"),
        ({"name": "Alpha"}, "'Alpha' in lower case"),
        ({"search": SearchOptions(upgrades=(("Alpha", "beta"),))}, "names of search in lower case"),
    ]:
        with pytest.raises(RequestError, match=message) as error:
            start_campaign(cluster, **options)
        assert error.value.status == 400
    assert cluster.admin.list_campaigns() == []


def test_scenario_that_cannot_run_is_refused_with_its_whole_request(cluster):
    campaign = start_campaign(cluster)
    for changes, message in [
        ({"clients": ("Alpha", "beta")}, "client 'Alpha' has no build"),
        ({"rules": (Crash(nodes=(0,), client="gamma"),)}, "client 'gamma' has no build"),
        ({"protocol": "raft"}, "expected 'nerova', got 'raft'"),
        ({"stakes": (1,)}, "expected 2 stakes"),
        ({"heights": "many"}, "heights"),
    ]:
        scenarios = [encode_scenario(item) for item in (SCENARIO, structs.replace(SCENARIO, **changes))]
        with pytest.raises(RequestError, match=rf"scenarios\[1\]: .*{message}"):
            cluster.admin.submit_scenarios(campaign, scenarios)
    assert cluster.admin.get_campaign(campaign).task_counts == {}
    assert cluster.admin.submit_scenarios(campaign, [encode_scenario(SCENARIO)]).task_counts == {
        "submitted": 1
    }


def test_upgrades_that_the_target_build_does_not_list_are_refused(cluster):
    """Reruns belong to a set of builds, and so read the pairs from those."""
    builds = fake_engine.write_builds(cluster.directory / "inputs", fake_engine.Behavior())
    search = SearchOptions(upgrades=(("alpha", "beta"),))
    with pytest.raises(RequestError, match="does not list 'alpha'"):
        cluster.admin.start_campaign(create_spec(builds, search=search), builds)
    builds["beta"] = apply_settings(builds["beta"], BuildSettings(upgrades_from=("alpha",)))
    cluster.admin.start_campaign(create_spec(builds, search=search), builds)

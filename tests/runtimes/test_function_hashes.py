"""An edit changes the hash of its function, and of few others."""

import pytest

from forkhunt.cluster.coordinator.gate.evidence import list_changed_functions
from forkhunt.files.loading import load_campaign
from forkhunt.model.coverage import decode_function_hashes
from forkhunt.model.work import ExploreRequest
from forkhunt.runtimes.function_hashes import load_function_hashes


@pytest.mark.slow
@pytest.mark.parametrize("runtime", ["wasm", "native"])
def test_edited_function_is_changed(build_clients, runtime):
    directories = (build_clients(bugs, runtime=runtime) for bugs in ([], ["lock-round-zero"]))
    old, new = (load_function_hashes(load_campaign(path / "campaign.toml")[1]["go"]) for path in directories)
    names = set().union(*list_changed_functions(old, new).functions.values())
    assert "Node.choosePrevote" in names and len(names) < 0.1 * sum(
        map(len, decode_function_hashes(new).values())
    )


@pytest.mark.slow
def test_unit_hashes_the_functions_that_coverage_counts(load_engine, clean_builds):
    request = ExploreRequest(1, 100_000, scenario_limit=1, hashes_functions=True)
    engine = load_engine(clean_builds)
    result = engine.explore(request)
    assert result.function_hashes.keys() == {"c", "go", "rust"}
    for name, data in result.function_hashes.items():
        code = engine.simulator.runtimes[name].coverage.load_block_lines().collect_all_code()
        assert {file: set(hashes) for file, hashes in decode_function_hashes(data).items()} == code.functions

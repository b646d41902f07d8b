import pytest

pytest.register_assert_rewrite("gate_harness")

from gate_harness import Gate, Workspace  # noqa: E402


@pytest.fixture
def workspace(tmp_path):
    return Workspace(tmp_path)


@pytest.fixture
def gate(tmp_path, request):
    """Return a running cluster with 2 executors, or as many as an indirect parameter says."""
    gate = Gate(tmp_path / "cluster")
    try:
        gate.call_json_command("cluster", "up", "--jobs", getattr(request, "param", 2))
        yield gate
    finally:
        gate.call_command("cluster", "down")

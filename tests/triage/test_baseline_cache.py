"""The passing traces are recorded once for each machine, set of builds and plug-in."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from forkhunt.files.plugins import load_protocol
from forkhunt.model.settings import ExecutionOptions
from forkhunt.observers.input_traces.recording import TraceRecorder
from forkhunt.triage.causes.baseline import compare_traces, generate_scenarios
from forkhunt.triage.causes.baseline_cache import load_traces
from forkhunt.triage.causes.inspector import get_inspectors


def create_runtimes(digest="first", **settings):
    return {
        "c": SimpleNamespace(build=SimpleNamespace(digest=digest), execution=ExecutionOptions(**settings))
    }


def test_traces_are_created_again_only_for_other_inputs_or_after_damage(tmp_path, monkeypatch):
    nerova, tendermint = load_protocol("nerova"), load_protocol("tendermint")
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    create_traces = Mock(side_effect=[[number] for number in range(5)])
    inputs = [
        (nerova, create_runtimes()),
        (nerova, create_runtimes("second")),
        (nerova, create_runtimes(time_scale=2)),
        (tendermint, create_runtimes()),
    ]
    assert [load_traces(*item, create_traces) for item in 2 * inputs] == 2 * [[0], [1], [2], [3]]
    for path in tmp_path.rglob("*.traces"):
        path.write_bytes(path.read_bytes()[:-1])
    assert load_traces(*inputs[0], create_traces) == [4]


@pytest.mark.slow
def test_compact_trace_replays_like_its_original(clean_simulator):
    _, traces = TraceRecorder().record_run(clean_simulator, next(generate_scenarios(clean_simulator, 1)))
    original = traces[-1]
    compact = original.compact_data()
    assert compact.data.size < original.data.size
    expected, actual = compare_traces(get_inspectors(clean_simulator)["c"].replayers, [original, compact])
    assert len(original.steps) > 1
    np.testing.assert_equal(actual.digests, expected.digests)

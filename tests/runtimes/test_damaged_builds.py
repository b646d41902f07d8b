"""A build's file that is damaged after loading is an error of the host, and changes no result."""

import shutil
from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.engine.local import create_engine
from forkhunt.files.host import HostError
from forkhunt.files.loading import load_campaign
from forkhunt.model.scenario import Scenario, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.observers.probing import ProbedSimulator
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.runtimes.wasm.probes import Probes

pytestmark = pytest.mark.slow


TESTS = Path(__file__).parents[1]
PLAIN = Scenario(version=1, protocol="nerova", clients=("go", "c"), stakes=(9, 1))
MEMORY_ERROR = structs.replace(
    PLAIN, sanitized=True, rules=(Submit(node=0, transaction=Transaction(steps=(BatchStep(amount=1),))),)
)


@pytest.fixture
def load_private_engine(build_clients, tmp_path, request):
    """Return a function from a patch to an engine that has only its own cache and copies of the builds."""

    def load_engine(patch):
        directory = shutil.copytree(build_clients(patches=[TESTS / patch]), tmp_path / "builds")
        request.getfixturevalue("temporary_cache")
        return create_engine("nerova", load_campaign(directory / "campaign.toml")[1])

    return load_engine


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[5000] ^= 1
    path.write_bytes(content)


def test_damaged_build_is_no_rejected_scenario(load_private_engine):
    engine = load_private_engine("search/patches/memory-errors.patch")
    request = RerunRequest((encode_scenario(MEMORY_ERROR),), engine.simulator.digests)
    flip_bit(path := engine.simulator.builds["c"].path)
    with pytest.raises(HostError, match=f"{path}: its SHA-256"):
        engine.rerun(request)
    with pytest.raises(HostError, match=f"{path}: its SHA-256"):
        ProbedSimulator(engine.simulator, Probes.BLOCKS)
    # As a worker does after a failed task.
    flip_bit(path)
    assert {report.kind for report in engine.rerun(request).reports} == {"client_failure"}


def test_damaged_build_does_not_change_a_backtrace(load_private_engine):
    simulator = load_private_engine("triage/patches/trap-at-height-2.patch").simulator
    flip_bit(path := simulator.builds["c"].path)
    with pytest.raises(HostError, match=f"{path}: its SHA-256"):
        simulator.run(PLAIN)
    flip_bit(path)
    assert ".c:" in simulator.run(PLAIN).failures[0].message


def test_sanitized_variant_is_extracted_again(load_private_engine, tmp_path):
    simulator = load_private_engine("search/patches/memory-errors.patch").simulator
    assert not simulator.run(structs.replace(MEMORY_ERROR, rules=())).failures
    shutil.rmtree(tmp_path / "cache" / "builds")
    assert ".c:" in simulator.run(MEMORY_ERROR).failures[0].message

"""Ids depend on typed records, not on text, and those of version 1 stay valid."""

import json
import zipfile
from pathlib import Path

import msgspec
import pytest

from forkhunt.cluster.tasks import KnownCause
from forkhunt.engine.local import create_engine
from forkhunt.explain import wording
from forkhunt.files.bundle import read_bundle
from forkhunt.files.migrations import decode_stored
from forkhunt.model.behavior import Behavior
from forkhunt.model.identity import compute_signature, encode_behavior, encode_trigger
from forkhunt.model.triggers import Trigger
from forkhunt.model.work import RerunRequest

pytestmark = pytest.mark.slow


VERSION_1_BUNDLES = [
    Path(__file__).parents[1] / "formats" / "bundles" / "simulator-1" / f"{name}.bundle"
    for name in ("execution", "fork")
]


def test_signature_equals_that_of_version_1():
    behavior = Behavior("different_value", "result MALFORMED", "result OK")
    trigger = Trigger(rules=(("memo", "memo size >= 128", "transaction"),))
    assert compute_signature(("rust",), behavior, trigger, is_fork=False) == "eb260cffff331a87"
    behavior = Behavior("different_message", "prevote for a block while locked", is_after_restart=True)
    assert (
        compute_signature(("go",), behavior, Trigger(rules=(("crash",),)), is_fork=True) == "ea5c4d6b499bff75"
    )


@pytest.mark.parametrize(
    ("key", "is_fork", "behavior"),
    [
        ("result A instead of result B", False, Behavior("different_value", "result A", "result B")),
        ("forks", False, Behavior("different_value", "forks")),
        ("finalizes another block", True, Behavior("different_value", "another block")),
        ("finalizes without evidence on blocks", True, Behavior("unjustified_value", "blocks")),
        ("sends a different vote after a restart", True, Behavior("different_message", "vote", "", True)),
        (
            "sends an unjustified vote while locked",
            True,
            Behavior("unjustified_message", "vote while locked"),
        ),
        ("forks", True, Behavior("fork")),
        ("agrees with itself here, but a mixed cluster forks", True, Behavior("mixed_fork")),
    ],
)
def test_feed_item_of_version_1_is_migrated(key, is_fork, behavior):
    keys = ("close & transaction", "crash", "genesis: block reward")
    stored = {"signature": "s", "summary": "t", "clients": ["go"], "deviation": key, "trigger": keys}
    data = msgspec.msgpack.encode({"occurrence": "o", "cause": stored | {"is_fork": is_fork}})
    item = decode_stored(data, KnownCause)

    trigger = Trigger(("block reward",), (("close", "transaction"), ("crash",)))
    assert (item.cause.signature, item.cause.behavior, item.cause.trigger) == ("s", behavior, trigger)
    assert (encode_behavior(behavior, is_execution=not is_fork), encode_trigger(trigger)) == (key, keys)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(item), type=KnownCause) == item


def test_cause_with_earlier_evidence_keeps_its_signature_and_locations():
    location = {"client": "c", "function": "f", "file": None, "line": None, "confidence": "high"}
    intervention = {"client": "c", "switches": [1], "broken_count": 0, "is_local": True}
    evidence = {
        "builds_key": "k",
        "client": "c",
        "kind": "execution",
        "hit_key": "",
        "interventions": [intervention, {"client": "c", "switches": [2], "broken_count": 0}],
    }
    stored = {
        "signature": "s",
        "summary": "t",
        "clients": ["c"],
        "evidence": evidence,
        "locations": [location],
    }
    cause = decode_stored(msgspec.msgpack.encode({"occurrence": "o", "cause": stored}), KnownCause).cause
    assert (cause.signature, cause.locations[0].function, cause.evidence.get_repair().switches) == (
        "s",
        "f",
        (2,),
    )
    with pytest.raises(msgspec.ValidationError, match="later_field"):
        decode_stored(
            msgspec.msgpack.encode({"occurrence": "o", "cause": stored | {"later_field": 1}}), KnownCause
        )


@pytest.mark.parametrize("path", VERSION_1_BUNDLES, ids=lambda path: path.stem)
def test_cause_of_version_1_matches_new_hits_and_keeps_its_json(path):
    bundle = read_bundle(path)
    engine = create_engine("nerova", bundle.builds)
    # A trigger is ambiguous evidence, so the hit is analyzed, and the finding gains evidence under its id.
    (candidate,) = engine.run_scenarios([bundle.minimized.scenario], [bundle.cause]).candidates
    cause = engine.analyze(candidate, [bundle.cause]).cause
    assert (cause.signature, cause.is_exact) == (bundle.cause.signature, True)
    with zipfile.ZipFile(path) as archive:
        stored = json.loads(archive.read("manifest.json"))["cause"]
    del stored["hit_rate"]  # Internal to the triage of version 1.
    assert stored.items() <= json.loads(json.dumps(wording.convert_cause(bundle.cause))).items()


@pytest.mark.parametrize("path", VERSION_1_BUNDLES, ids=lambda path: path.stem)
def test_rewording_changes_the_summary_but_not_the_signature(path, monkeypatch):
    bundle = read_bundle(path)
    engine = create_engine("nerova", bundle.builds)
    expected_signature = engine.analyze(bundle.original, ()).cause.signature
    for name in ("format_behavior", "format_labels"):
        monkeypatch.setattr(wording, name, lambda _: "reworded")
    monkeypatch.setattr(wording, "format_trigger", lambda _: ["reworded"])
    cause = engine.analyze(bundle.original, ()).cause
    assert "reworded" in cause.summary
    assert cause.signature == expected_signature


@pytest.mark.parametrize("path", VERSION_1_BUNDLES, ids=lambda path: path.stem)
def test_rerun_counts_a_hit_under_its_cause_of_version_1(path):
    bundle = read_bundle(path)
    engine = create_engine("nerova", bundle.builds)
    request = RerunRequest((bundle.minimized.scenario,), engine.simulator.digests, known=(bundle.cause,))
    result = engine.rerun(request)
    assert ([item.signature for item in result.duplicates], result.candidates) == (
        [bundle.cause.signature],
        (),
    )

"""Reads the revision of a daemon's recorded run, and passes it to the runtime in the genesis."""

from typing import Final

import msgspec

from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.model.segment import StartPayload
from forkhunt.triage.replay.inputs.encoding import RunInputs

# Simulator version 2 stored two flags for each revision: a field of `RunInputs` for a run that has the
# change, and a key of the genesis for a second recording of a run that lacks it.
_VERSION_2_FLAGS: Final = {
    Revision.NORMALIZED_NUMBERS: ("normalizes_numbers", "keeps_whole_fractions"),
    Revision.VALUE_TYPES: ("compares_value_types", "ignores_value_types"),
    Revision.EXACT_SYNCS: ("has_exact_syncs", "extends_syncs"),
    Revision.EARLY_KEEPALIVE: ("has_early_keepalive", "ignores_early_keepalive"),
    Revision.LOST_HEIGHTS: ("checks_lost_heights", "ignores_lost_heights"),
    Revision.MERGED_INITIAL_FILES: ("merges_initial_files", "hides_initial_files"),
}
_GENESIS_KEYS: Final = {"revision", "refuses_remaps", *(key for _, key in _VERSION_2_FLAGS.values())}


def _decode_fields(genesis: bytes) -> dict[str, msgspec.Raw]:
    return msgspec.json.decode(genesis, type=dict[str, msgspec.Raw])


def read_revision(inputs: RunInputs, simulator_version: int) -> Revision | None:
    """Return the revision of the run that `inputs` record, or None if its genesis is no `StartPayload`."""
    try:
        payload = msgspec.json.decode(inputs.genesis, type=StartPayload)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    if inputs.revision is not None:
        return min(inputs.revision, payload.get_revision())
    keys = _decode_fields(inputs.genesis).keys()
    if simulator_version == 1 or "refuses_remaps" in keys:
        return Revision.INITIAL
    for revision, (field, key) in _VERSION_2_FLAGS.items():
        if key in keys or not getattr(inputs, field):
            return Revision(revision - 1)
    return Revision.MERGED_INITIAL_FILES


def set_revision(genesis: bytes, revision: Revision) -> bytes:
    """Return a daemon's `genesis` for a run with `revision`. For the current one, it is the plug-in's."""
    fields = _decode_fields(genesis)
    if revision == CURRENT_REVISION and _GENESIS_KEYS.isdisjoint(fields):
        return genesis
    changed: dict[str, object] = {key: value for key, value in fields.items() if key not in _GENESIS_KEYS}
    return msgspec.json.encode(changed if revision == CURRENT_REVISION else changed | {"revision": revision})

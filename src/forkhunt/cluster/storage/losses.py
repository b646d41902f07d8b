"""The entries that record that saved data is, or may be, gone."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Final

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.storage.messages import ExchangeReply
from forkhunt.cluster.streams import Entry, Lengths, create_stream_id
from forkhunt.model.errors import UnavailableError

# Takes the position of an entry that no node holds intact after a restore, so that the later entries of its
# stream are replicated. It depends on an entry that cannot exist, so coordinators treat them all as orphans.
TOMBSTONE_DATA: Final = encode_entry(records.Payload(b""), {0: (1 << 53) - 1})


def create_loss_entry(lengths: Lengths, digests: Iterable[str]) -> Entry:
    """Return an entry that forbids `clean` as a restore does. Nodes with equal data give it one subject."""
    subject = compute_id("restore", sorted(item for item in lengths.items() if item[1]), sorted(digests))
    return Entry(create_stream_id(), 0, encode_entry(records.BackupRestored(subject, 0.0), {}))


def has_unread_restore(replies: Iterable[ExchangeReply]) -> bool:
    """A restore is the first entry of its stream, and a page has an entry of every stream with more."""
    heads = (entry for reply in replies for entry in reply.entries if entry.index == 0)
    for entry in heads:
        # An entry of a later release is left to the log, which refuses every request.
        with suppress(UnavailableError):
            if isinstance(decode_entry(entry).record, records.BackupRestored):
                return True
    return False

"""Converts a log entry of an earlier release before it is decoded (docs/formats.md).

A conversion that needs other records is in coordinator/migrations.py.
"""

from typing import Any


def migrate_envelope(envelope: Any) -> Any:
    """Return the untyped `envelope` with its record in the current format."""
    match envelope:
        case [version, dependencies, dict(record)]:
            return [version, dependencies, record | _get_missing_fields(record)]
    return envelope


def _get_missing_fields(record: dict[str, Any]) -> dict[str, Any]:
    # Their writers added these records to no feed, and unfinished units have pinned the feed's indexes.
    match record:
        case {"type": "ReportAdded", "kind": kind} if "is_blocking" not in record:
            return {"is_blocking": kind not in ("stall", "lag"), "extends_feed": False}
        case {"type": "ReportMinimized"} if "trigger" not in record:
            return {"trigger": {}, "extends_feed": False}
    return {}

"""The symptom of a report, and its stored key.

This encoding is frozen: keys are hashed into ids, and identify the reports of earlier releases.
"""

from typing import Final, Literal, NamedTuple

# "specific": the scenario finishes without the subjects. "incompatible": without any rule, they halt together
# but not alone. "data_loss": they never recover from a power loss, unless unsynced writes survive it.
# "halt": every build halts, also alone and without any fault. "unrecovered": they do after faults end.
StallReason = Literal["protocol", "specific", "halt", "incompatible", "data_loss", "unrecovered"]
_STALL_PREFIXES: Final[dict[StallReason, str]] = {
    "protocol": "protocol",
    "specific": "specific to ",
    "halt": "halt of ",
    "incompatible": "incompatibility of ",
    "data_loss": "data loss in ",
    "unrecovered": "no recovery of ",
}
# A client name has neither a space nor a colon.
_NAME_SEPARATOR: Final = " or "
_LABEL_SEPARATOR: Final = ": "


class ReportSymptom(NamedTuple):
    """What the builds `subjects` were seen to do. They need not be at fault: `Report.blame` says which are.

    `label` has no client name. A stall or lag has a `stall_reason` instead.
    """

    subjects: tuple[str, ...]
    label: str | None = None
    stall_reason: StallReason | None = None


def encode_symptom(symptom: ReportSymptom) -> str:
    """Return the key of a report with `symptom`."""
    names = _NAME_SEPARATOR.join(symptom.subjects)
    if symptom.stall_reason:
        return _STALL_PREFIXES[symptom.stall_reason] + names
    return names if symptom.label is None else names + _LABEL_SEPARATOR + symptom.label


def decode_symptom(key: str, *, is_stall: bool) -> ReportSymptom:
    """Return the symptom of a report with `key`. `is_stall` is also True for a lag."""
    if not is_stall:
        names, separator, label = key.partition(_LABEL_SEPARATOR)
        return ReportSymptom(tuple(names.split(_NAME_SEPARATOR)), label if separator else None)
    for reason, prefix in _STALL_PREFIXES.items():
        if reason != "protocol" and key.startswith(prefix):
            return ReportSymptom(tuple(key.removeprefix(prefix).split(_NAME_SEPARATOR)), stall_reason=reason)
    return ReportSymptom((), stall_reason="protocol")

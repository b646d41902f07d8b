"""Tells a daemon's JSON string from another JSON value with the same text, such as "1" from 1.

A value is its text, which logs, patterns and votes can also give. Its type counts only between builds whose
queries select the same fields, since two different APIs can print one value in different types.
"""

from collections import defaultdict
from typing import Final

import numpy as np

from forkhunt.model import abi
from forkhunt.model.events import FIELD_HASH_BITS, FIELD_HASH_MASK, QUERY_START_EVENT
from forkhunt.model.segment import NON_STRING, RESULTS_SEPARATOR, RESULTS_TYPE_SHIFT, STRING
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import KernelMemory, read_payload

_STRING_SUFFIX: Final = b" as a string"


def find_type_conflicts(memory: KernelMemory) -> dict[int, bytes | None]:
    """Return, by record index, the value of each finalization whose text has two types at its height.

    None means that a finalization has that text without a comparable type, and so is on neither side.
    """
    records = memory.get_records()
    arguments = records["header"] >> 16 & 0xFFFF
    is_report = (records["kind"] == abi.FINALIZE) & (records["node"] < memory["instance_count"])
    if np.count_nonzero(np.unique(arguments[is_report])) < 2:
        return {}
    starts = records[(records["kind"] == abi.EVENT) & (arguments == QUERY_START_EVENT)]
    field_hashes = dict(starts[["client", "round_number"]].tolist())
    parts: dict[int, list[bytes]] = {}
    # By height and by the text up to one part, the decision or its results: field hash and type by index.
    groups: defaultdict[tuple[int, tuple[bytes, ...]], dict[int, tuple[int, int]]] = defaultdict(dict)
    for index in np.flatnonzero(is_report).tolist():
        report = decode_finalization(0, "", read_payload(records[index]))
        parts[index] = report.value.rsplit(RESULTS_SEPARATOR, 1)
        hashes = field_hashes.get(int(records["client"][index]), 0)
        for position in range(len(parts[index])):
            field_hash = hashes >> position * FIELD_HASH_BITS & FIELD_HASH_MASK
            value_type = int(arguments[index]) >> position * RESULTS_TYPE_SHIFT & (STRING | NON_STRING)
            groups[report.height, tuple(parts[index][: position + 1])][index] = field_hash, value_type
    changed, omitted = set[int](), set[int]()
    for (_, texts), group in groups.items():
        types = set(group.values())
        conflicting = {key for key, _ in types if {(key, STRING), (key, NON_STRING)} <= types}
        for index, (field_hash, value_type) in group.items() if conflicting else ():
            changed.add(index)
            if field_hash not in conflicting or not value_type:
                omitted.add(index)
            elif value_type == STRING:
                parts[index][len(texts) - 1] += _STRING_SUFFIX
    return {index: None if index in omitted else RESULTS_SEPARATOR.join(parts[index]) for index in changed}

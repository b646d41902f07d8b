"""Words a daemon's file operations, what each of its crashes discarded, and how it restarted."""

import re
from collections import defaultdict
from typing import Final

from msgspec import structs

from forkhunt.model.scenario import POWER_LOSSES, Crash, Scenario
from forkhunt.observers.disks import Discard, list_discards
from forkhunt.runtimes.native.ext4 import operations
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import NodeStart, TraceStep

_WARNING: Final = re.compile(
    r"^[EW][\[\d]|\b(?:WRN|WARN|WARNING|ERR|ERROR|FTL)\b|level\W+(?:warn|error|fatal)"
)
_NUMBER: Final = re.compile(r"\w*\d\w*")
_MAX_WARNING_COUNT: Final = 4
# Another model can shift a run's timing, so one seed without a problem shows little.
_EXT4_SEED_COUNT: Final = 4


def format_operations(payload: bytes) -> str:
    """Describe the file operations in a record of the ext4 model."""
    return "; ".join(map(_format_operation, operations.decode_operations(payload)))


def _format_operation(operation: operations.Operation) -> str:
    text = f"{operation.__struct_config__.tag} {operation.path.decode(errors='replace') or '(no path)'}"
    match operation:
        case operations.Write():
            return f"{text}: {len(operation.data)} bytes at {operation.offset}"
        case operations.RangeSync():
            return f"{text}: {operation.size} bytes at {operation.offset}"
        case operations.Truncate():
            return f"{text} to {operation.size} bytes"
        case operations.Rename():
            return f"{text} to {operation.new_path.decode(errors='replace')}"
    return text


def format_discards(start: NodeStart) -> list[str]:
    """Describe what the crash before `start` discarded."""
    return [_format_discard(discard).encode(errors="replace").decode() for discard in list_discards(start)]


def _format_discard(discard: Discard) -> str:
    if discard.kind == "rename":
        return f"rename of {discard.restored_path} to {discard.path} undone"
    if discard.kind != "write":
        return f"{discard.kind} of {discard.path} undone"
    effects = [f"{discard.restored_size} bytes instead of {discard.size}"] * (
        discard.size != discard.restored_size
    )
    effects += [f"{discard.changed_byte_count} bytes are old or zero"] * bool(discard.changed_byte_count)
    return f"writes to {discard.path} lost: {', and '.join(effects)}"


class _RestartRecorder:
    """Collects `paragraphs`: for each restart, the discards and the warnings that are new on its node."""

    def __init__(self) -> None:
        self.paragraphs: list[tuple[int, list[str]]] = []
        self._current: dict[int, list[str]] = {}
        self._warning_counts: dict[int, int] = {}
        self._known_warnings: defaultdict[int, set[str]] = defaultdict(set)

    def record_step(self, step: TraceStep) -> None:
        node = step.node
        if step.start is not None and (crash := step.start.crash) is not None:
            event = {"cache": "process crash", "wipe": "disk wiped"}.get(crash.disk, "power loss")
            lines = [
                f"node {node} ({step.client}): {event} at {crash.time_ms} ms, restart at {step.time_ms} ms"
            ]
            if crash.disk in POWER_LOSSES:
                lines += [f"  {line}" for line in format_discards(step.start) or ["nothing lost"]]
            self.paragraphs.append((node, lines))
            self._current[node], self._warning_counts[node] = lines, 0
        for line in filter(_WARNING.search, step.log.decode(errors="replace").splitlines()):
            if (key := _NUMBER.sub("", line)) not in self._known_warnings[node]:
                self._known_warnings[node].add(key)
                if self._warning_counts.get(node, _MAX_WARNING_COUNT) < _MAX_WARNING_COUNT:
                    self._warning_counts[node] += 1
                    self._current[node].append(f"  log at {step.time_ms} ms: {' '.join(line.split())}")


def explain_crashes(
    simulator: Simulator, scenario: Scenario, result: RunResult, focus_node: int
) -> list[str]:
    """Describe the restarts of the daemons in the run with `result`, first those of `focus_node`."""
    if not simulator.protocol.has_file_system or not any(isinstance(rule, Crash) for rule in scenario.rules):
        return []
    recorder = _RestartRecorder()
    simulator.run(scenario, on_step=recorder.record_step)
    paragraphs = sorted(recorder.paragraphs, key=lambda paragraph: paragraph[0] != focus_node)
    return explain_crash_model(simulator, scenario, result) + [
        line for _, lines in paragraphs for line in lines
    ]


def explain_crash_model(simulator: Simulator, scenario: Scenario, result: RunResult) -> list[str]:
    """If `scenario` has the "weak" crash model, say whether the worst problem in `result` needs it."""
    if scenario.crash_model != "weak" or not (problems := _list_problems(result)):
        return []
    for seed in (scenario.seed ^ index for index in range(_EXT4_SEED_COUNT)):
        if problems[0] in _list_problems(
            simulator.run(structs.replace(scenario, seed=seed, crash_model="ext4"))
        ):
            return [
                f'The scenario has crash_model = "weak". "ext4" also gives a {problems[0]}, with seed {seed}.'
            ]
    return [f'This needs crash_model = "weak": "ext4" gives no {problems[0]} with {_EXT4_SEED_COUNT} seeds.']


def _list_problems(result: RunResult) -> list[str]:
    occurrences = {
        "divergence": result.divergences,
        "self-contradiction": result.contradictions,
        "rule violation": result.violations,
        "client failure": result.failures,
        "stall or lag": result.ending != "finished",
    }
    return [name for name, occurs in occurrences.items() if occurs]

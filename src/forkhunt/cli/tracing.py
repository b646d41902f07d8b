"""The options with which `simulate` and `replay` show the steps of a run."""

import json
import sys
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Final

import typer

from forkhunt.cli.output import print_progress, print_result
from forkhunt.files.atomic_file import PRIVATE_MODE
from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario

if TYPE_CHECKING:
    from forkhunt.simulator.trace import TraceStep

STANDARD_OUTPUT: Final = Path("-")

LogOption = Annotated[
    int | None, typer.Option("--log", metavar="NODE", min=0, help="Show what this node logs.")
]
TraceOption = Annotated[
    Path | None,
    typer.Option("--trace", metavar="FILE", help="Write each step as a line of JSON; - is stdout."),
]
ExportOption = Annotated[
    tuple[int, Path] | None,
    typer.Option(
        "--export-disk", metavar="NODE DIR", help="Write this node's files at each restart and at the end."
    ),
]


class Tracer:
    """Writes the trace and the disk that `export` names, and collects the log of `log_node`."""

    def __init__(
        self, trace_path: Path | None, log_node: int | None, export: tuple[int, Path] | None, as_json: bool
    ):
        if as_json and trace_path == STANDARD_OUTPUT:
            raise InputError("--json and --trace - both need stdout; give --trace a file")
        self._trace_path, self._log_node, self._as_json = trace_path, log_node, as_json
        self._export = export
        self._log: list[str] = []
        self._format_last_step: Callable[[], list[str]] = list

    def validate_node(self, scenario: Scenario) -> None:
        """Raise InputError unless `scenario` has the nodes that the options name."""
        instance_count = len(scenario.clients) + len(scenario.twins)
        for option, node in ("--log", self._log_node), ("--export-disk", self._export and self._export[0]):
            if node is not None and not 0 <= node < instance_count:
                raise InputError(f"{option} {node}: the scenario's nodes are 0 to {instance_count - 1}")

    def create_callback(
        self, stack: ExitStack, protocol: Protocol, scenario: Scenario
    ) -> Callable[["TraceStep"], None] | None:
        """Return the `on_step` of a run, or None if no option needs its steps. `stack` finishes the files."""
        from forkhunt.explain.steps import RecordDecoder, format_log_lines
        from forkhunt.observers.disks import DiskExporter

        if self._trace_path is None and self._log_node is None and self._export is None:
            return None
        decoder = RecordDecoder(protocol, scenario)
        if exporter := self._export and DiskExporter(*self._export, scenario.crash_model == "ext4"):
            stack.callback(exporter.export_end)
        trace_file = sys.stdout if self._trace_path == STANDARD_OUTPUT else None
        if self._trace_path and not trace_file:
            self._trace_path.touch(PRIVATE_MODE)
            trace_file = stack.enter_context(self._trace_path.open("w", encoding="ascii"))

        def print_step(step: "TraceStep") -> None:
            self._format_last_step = partial(decoder.format_step, step)
            if trace_file:
                print(json.dumps(decoder.convert_step(step)), file=trace_file)
            if exporter:
                exporter.record_step(step)
            if step.node == self._log_node:
                self._log.extend(format_log_lines(step))

        return print_step

    def print_outcome(self, output: dict[str, Any], lines: list[str]) -> None:
        """Print the JSON object `output` or the `lines`, with the log; on stderr if the trace has stdout."""
        if output["ending"] == "stopped":
            lines = [*self._format_last_step(), *lines]
        if self._log_node is not None:
            output = output | {"log": self._log}
            lines = [*(self._log or [f"Node {self._log_node} logged nothing."]), *lines]
        if self._trace_path == STANDARD_OUTPUT:
            print_progress("\n".join(lines))
        else:
            print_result(output, "\n".join(lines), self._as_json)

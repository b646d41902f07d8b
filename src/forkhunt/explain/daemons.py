"""What a daemon's description adds to an explanation: its variant, and the log lines of its events."""

import re
from collections.abc import Mapping

from forkhunt.model import abi
from forkhunt.model.description import Description
from forkhunt.model.events import LOG_EVENT
from forkhunt.model.formatter import format_payload
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep


def get_descriptions(simulator: Simulator) -> dict[str, Description]:
    """Return the description of each build that has one."""
    descriptions = {name: get_description(runtime) for name, runtime in simulator.runtimes.items()}
    return {name: description for name, description in descriptions.items() if description is not None}


def format_variants(scenario: Scenario, descriptions: Mapping[str, Description]) -> list[str]:
    """Return a line for each distinct table of variables that `scenario` selects."""
    index = scenario.genesis.variant if scenario.genesis else 0
    clients_by_variant: dict[str, list[str]] = {}
    for client, description in descriptions.items():
        if variables := description.get_variant(index):
            clients_by_variant.setdefault(format_payload(variables), []).append(client)
    return [
        "variant" + f" of {', '.join(clients)}" * (len(clients) < len(descriptions)) + f": {variant}"
        for variant, clients in clients_by_variant.items()
    ]


def select_event_lines(step: TraceStep, description: Description) -> bytes:
    """Return the log lines of the events and votes in the outputs of `step`."""
    patterns = [pattern.encode() for pattern in description.log.get_event_patterns().values()]
    lines = [line for line in step.log.splitlines() for pattern in patterns if re.search(pattern, line)]
    # A crash cuts the outputs of a step, but not its log.
    record_count = sum(record[:2] == (abi.EVENT, LOG_EVENT) for record in step.outputs)
    return b"\n".join(dict.fromkeys(lines[:record_count]))

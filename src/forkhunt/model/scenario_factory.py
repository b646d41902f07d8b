"""The constructor of every scenario that comes from no file and no encoding."""

from collections.abc import Sequence
from typing import Any

from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import SCENARIO_VERSION, Scenario
from forkhunt.model.scenario_codec import fill_crash_model


def create_scenario(protocol: Protocol, clients: Sequence[str], stake: int = 1, **fields: Any) -> Scenario:
    """Return a scenario of `clients` that have `stake` each, with the other `fields` of `Scenario`.

    Without a `crash_model` in `fields`, it has the model that a scenario file of `protocol` gets.
    """
    fields.setdefault("stakes", (stake,) * len(clients))
    scenario = Scenario(version=SCENARIO_VERSION, protocol=protocol.name, clients=tuple(clients), **fields)
    return fill_crash_model(scenario, protocol)

"""Checks the `edit` rules of a scenario file against the descriptions of the builds."""

from collections.abc import Callable, Mapping

from forkhunt.files.build_settings import read_settings
from forkhunt.model.build import Build
from forkhunt.model.documents import FieldError
from forkhunt.model.message_edits import create_codec, validate_edit
from forkhunt.model.node_rules import list_byzantine_instances
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Edit, Scenario


def validate_edits(
    scenario: Scenario, protocol: Protocol, get_builds: Callable[[], Mapping[str, Build]]
) -> None:
    """Raise `FieldError` for an edit of an honest node, or one that its node's description does not allow."""
    edits = {index: rule for index, rule in enumerate(scenario.rules) if isinstance(rule, Edit)}
    builds = get_builds() if edits else {}
    clients = [*scenario.clients, *(scenario.clients[node] for node in scenario.twins)]
    for index, rule in edits.items():
        if honest := sorted(set(rule.nodes).difference(list_byzantine_instances(scenario))):
            raise FieldError(("rules", index, "nodes"), f"node {honest[0]} is not in byzantine")
        for client in sorted({clients[node] for node in rule.nodes} & builds.keys()):
            description = read_settings(builds[client]).daemon
            if description is None or description.messages is None:
                raise FieldError(
                    ("rules", index), f"the description of build {client} has no [daemon.messages]"
                )
            codec = create_codec(protocol, description.messages)
            validate_edit(rule, description.messages, codec, ("rules", index))

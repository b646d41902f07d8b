"""Tries a description's send function without faults, so that a wrong key is an error before a campaign."""

from collections.abc import Sequence
from random import Random
from typing import Final

from forkhunt.fuzzer.edit_generation import create_survey_scenario, get_survey_node_count, read_fields
from forkhunt.model.documents import FieldError
from forkhunt.model.messages import MessageHook
from forkhunt.model.node_rules import FIELD_EVENT, UNKNOWN_RECEIVER, UNREAD_EVENT
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

_HEIGHTS: Final = 2
_PATH: Final = ("daemon", "messages")


def _check_observations(hook: MessageHook, result: RunResult) -> None:
    unread = [event.detail.split(" ", 1) for event in result.events if event.name == UNREAD_EVENT]
    # A description can leave channels out.
    for channel, reason in unread:
        if channel:
            problem = f"a message is no {hook.encoding} {hook.channels[channel].type}: {reason}"
            raise FieldError((*_PATH, "channels", channel), f"{problem}. Check its type, and parameters")
    if not read_fields(result.events):
        if unread:
            raise FieldError((*_PATH, "channels"), f"{unread[0][1]}. Check them, and parameters")
        # After a failure of the daemon, the campaign has more to say than this.
        if not result.failures:
            raise FieldError((*_PATH, "functions"), f"they sent no message with fields in {_HEIGHTS} heights")
    details = (event.detail for event in result.events if event.name == FIELD_EVENT)
    if hook.has_receivers and {detail.rpartition(" ")[2] for detail in details} == {str(UNKNOWN_RECEIVER)}:
        key = "receiver_offsets" if hook.receiver_offsets else "parameters"
        raise FieldError(
            (*_PATH, key), "no call gave a node's index, or a socket that is connected to a node"
        )


def try_messages(simulator: Simulator, node_counts: Sequence[int]) -> None:
    """Raise `FieldError` for the first build whose send function is missing, or has unreadable calls."""
    for client, runtime in simulator.runtimes.items():
        if (description := get_description(runtime)) and (hook := description.messages):
            clients = (client,) * get_survey_node_count(node_counts)
            scenario = create_survey_scenario(Random(0), simulator.protocol, clients, _HEIGHTS, 0, 0)
            try:
                _check_observations(hook, simulator.run(scenario))
            except FieldError as error:
                raise FieldError(error.path, f"on build {client}, {error.reason}") from None

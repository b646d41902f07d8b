"""Records what a plug-in contributes to a run, by repeating the run with a wrapper around the plug-in."""

import copy
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Final

from forkhunt.model.protocol import Adversary, History, Message, Protocol
from forkhunt.model.revision import CURRENT_REVISION
from forkhunt.model.scenario import Forge, Scenario, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.observers.deviations import ALL_NODES, run_with_shadows
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.replay.inputs.encoding import (
    ForgeryCall,
    Observation,
    RunInputs,
    SignatureCheck,
    compute_digest,
    encode_inputs,
)

# The oracle and the keys of deviation reports depend on their results.
DESCRIPTION_METHODS: Final = ("describe_value_difference", "describe_message", "describe_state")


def override_protocol(protocol: Protocol, **attributes: object) -> Protocol:
    """Return a copy of `protocol` in which `attributes` replace the attributes and methods of those names."""
    wrapper = copy.copy(protocol)
    vars(wrapper).update(attributes)
    return wrapper


def create_observation(message_type: int, height: int, messages: Sequence[Message]) -> Observation:
    """Return the record of a history query that returned `messages`."""
    return Observation(message_type, height, len(messages), compute_digest(messages))


class _RecordingHistory:
    def __init__(self, history: History) -> None:
        self._history = history
        self._results: dict[tuple[int, int], list[Message]] = {}

    def find_messages(self, message_type: int, height: int) -> list[Message]:
        messages = self._history.find_messages(message_type, height)
        # No message has another type code or height, so such a query is empty in every run.
        if 0 <= message_type < 256 and 0 <= height < 1 << 64:
            self._results[message_type, height] = messages.copy()
        return messages

    def pop_observations(self) -> tuple[Observation, ...]:
        """Return the queries since the previous call."""
        results, self._results = self._results, {}
        return tuple(create_observation(*query, messages) for query, messages in results.items())


class _Recorder:
    """Forwards calls to `protocol`, and stores their results in `inputs`."""

    def __init__(self, protocol: Protocol, scenario: Scenario) -> None:
        self._protocol = protocol
        has_transactions = any(isinstance(rule, Submit) for rule in scenario.rules)
        self.inputs = RunInputs(
            message_types=dict(protocol.message_types),
            header_layout=protocol.header_layout,
            round_steps=protocol.round_steps,
            has_comparable_outputs=protocol.has_comparable_outputs,
            genesis=protocol.encode_genesis(scenario),
            revision=CURRENT_REVISION if protocol.has_connections else None,
            initial_weights=tuple(protocol.get_initial_weights(scenario)),
            transactions=tuple(protocol.encode_transactions(scenario)) if has_transactions else (),
        )
        self.get_fault_limit(sum(self.inputs.initial_weights))

    def get_fault_limit(self, total_weight: int) -> int:
        limit = self._protocol.get_fault_limit(total_weight)
        self.inputs.fault_limits[compute_digest(total_weight)] = limit if limit < 1 << 64 else str(limit)
        return limit

    def get_description(self, name: str, *arguments: object) -> str:
        method: Callable[..., str] = getattr(self._protocol, name)
        description = self.inputs.descriptions[compute_digest(name, *arguments)] = method(*arguments)
        return description

    def has_forged_signature(self, scenario: Scenario, history: History, data: bytes) -> bool:
        recording_history = _RecordingHistory(history)
        is_forged = self._protocol.has_forged_signature(scenario, recording_history, data)
        check = SignatureCheck(recording_history.pop_observations(), is_forged)
        self.inputs.signature_checks.setdefault(compute_digest(data), []).append(check)
        return is_forged

    def create_adversary(self, scenario: Scenario, history: History) -> Adversary:
        recording_history = _RecordingHistory(history)
        adversary = self._protocol.create_adversary(scenario, recording_history)
        rule_indexes = {
            id(rule.forgery): index for index, rule in enumerate(scenario.rules) if isinstance(rule, Forge)
        }

        def forge_messages(forgery: Any, trigger: Message) -> list[tuple[int, bytes]]:
            messages = adversary(forgery, trigger)
            observations = recording_history.pop_observations()
            self.inputs.forgery_calls.append(
                ForgeryCall(rule_indexes[id(forgery)], compute_digest(trigger), observations, tuple(messages))
            )
            return messages

        return forge_messages


def record_inputs(simulator: Simulator, scenario: Scenario, *, has_shadows: bool = False) -> bytes:
    """Run `scenario` once, and return the encoding of what the plug-in contributed to that run."""
    recorder = _Recorder(simulator.protocol, scenario)
    wrapper = override_protocol(
        simulator.protocol,
        get_fault_limit=recorder.get_fault_limit,
        has_forged_signature=recorder.has_forged_signature,
        create_adversary=recorder.create_adversary,
        **{name: partial(recorder.get_description, name) for name in DESCRIPTION_METHODS},
    )
    run_with_shadows(simulator.copy_with_protocol(wrapper), scenario, ALL_NODES if has_shadows else ())
    return encode_inputs(recorder.inputs, len(encode_scenario(scenario)))

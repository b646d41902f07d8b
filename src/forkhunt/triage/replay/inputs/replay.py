"""Replays recorded inputs through a wrapper around the installed plug-in, on any builds."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property, partial
from typing import Any, NoReturn

from forkhunt.model.errors import InputError
from forkhunt.model.fixes import RecordedRun
from forkhunt.model.formatter import Formatter
from forkhunt.model.protocol import Adversary, HeaderLayout, History, Message, Protocol
from forkhunt.model.revision import CURRENT_REVISION
from forkhunt.model.scenario import Forge, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage.replay.inputs.encoding import (
    ForgeryCall,
    Observation,
    RunInputs,
    compute_digest,
    decode_inputs,
)
from forkhunt.triage.replay.inputs.recording import (
    DESCRIPTION_METHODS,
    create_observation,
    override_protocol,
)
from forkhunt.triage.replay.inputs.revisions import read_revision, set_revision


def _list_submit_rules(scenario: Scenario) -> list[Submit]:
    return [rule for rule in scenario.rules if isinstance(rule, Submit)]


def _is_observed(history: History, observations: Iterable[Observation]) -> bool:
    """Test whether `history` returns the recorded result for each query of `observations`."""
    return all(
        item
        == create_observation(
            item.message_type, item.height, history.find_messages(item.message_type, item.height)
        )
        for item in observations
    )


class _TruncatedHistory:
    """Returns only the first `message_counts[message_type, height]` messages, where that key exists."""

    def __init__(self, history: History) -> None:
        self._history = history
        self.message_counts: dict[tuple[int, int], int] = {}

    def find_messages(self, message_type: int, height: int) -> list[Message]:
        messages = self._history.find_messages(message_type, height)
        return messages[: self.message_counts.get((message_type, height))]


class _ReplayingAdversary:
    """Returns the recorded messages until a call differs from the recording, and then uses the plug-in.

    A forged message can contain honest signatures, so it is valid only in a run in which the adversary
    observes the same messages. Equal triggers are not sufficient.
    """

    def __init__(
        self,
        calls: Iterable[tuple[Any, ForgeryCall]],
        history: History,
        create_adversary: Callable[[History], Adversary],
    ) -> None:
        self._pending, self._history, self._create_adversary = deque(calls), history, create_adversary
        self._replayed: list[tuple[Any, Message, ForgeryCall]] = []
        self._live_adversary: Adversary | None = None

    def __call__(self, forgery: Any, trigger: Message) -> list[tuple[int, bytes]]:
        if self._live_adversary is None and self._pending:
            recorded_forgery, call = self._pending.popleft()
            is_same_call = recorded_forgery == forgery and call.trigger_digest == compute_digest(trigger)
            if is_same_call and _is_observed(self._history, call.observations):
                self._replayed.append((forgery, trigger, call))
                return list(call.messages)
        if self._live_adversary is None:
            self._live_adversary = self._start_live_adversary()
        return self._live_adversary(forgery, trigger)

    def _start_live_adversary(self) -> Adversary:
        """An adversary has state, so it repeats the replayed calls, each on the history of its time."""
        history = _TruncatedHistory(self._history)
        adversary = self._create_adversary(history)
        for forgery, trigger, call in self._replayed:
            history.message_counts = {
                (item.message_type, item.height): item.message_count for item in call.observations
            }
            adversary(forgery, trigger)
        history.message_counts = {}
        return adversary


class _Replayer:
    """Answers from `inputs` for `scenario` and its variants, and forwards other calls to `protocol`."""

    def __init__(self, protocol: Protocol, scenario: Scenario, inputs: RunInputs) -> None:
        self._protocol, self._scenario, self._inputs = protocol, scenario, inputs
        self._submit_rules = _list_submit_rules(scenario)
        forgeries = {
            index: rule.forgery for index, rule in enumerate(scenario.rules) if isinstance(rule, Forge)
        }
        instance_count = len(scenario.clients) + len(scenario.twins)
        if (
            len(inputs.transactions) != len(self._submit_rules)
            or len(inputs.initial_weights) != len(scenario.clients)
            or not inputs.message_types.keys() >= set(inputs.round_steps)
            or any(call.rule_index not in forgeries for call in inputs.forgery_calls)
            or any(sender >= instance_count for call in inputs.forgery_calls for sender, _ in call.messages)
        ):
            raise InputError("the recorded inputs do not match the nodes and rules of the scenario")
        self._calls = [(forgeries[call.rule_index], call) for call in inputs.forgery_calls]
        self._last_checked: tuple[Scenario, bool] | None = None

    @cached_property
    def _has_encoding_changed(self) -> bool:
        protocol, scenario, inputs = self._protocol, self._scenario, self._inputs
        try:
            return (
                protocol.encode_genesis(scenario) != inputs.genesis
                or tuple(protocol.get_initial_weights(scenario)) != inputs.initial_weights
                or tuple(protocol.encode_transactions(scenario) if self._submit_rules else ())
                != inputs.transactions
            )
        except InputError:
            return True

    def _has_equal_header(self, scenario: Scenario) -> bool:
        return (scenario.stakes, scenario.genesis) == (self._scenario.stakes, self._scenario.genesis)

    def _uses_recorded_encoding(self, scenario: Scenario) -> bool:
        """An unchanged plug-in encodes a variant better: it adjusts nonces to removed transactions."""
        return scenario == self._scenario or (self._has_equal_header(scenario) and self._has_encoding_changed)

    def _uses_recorded_adversary(self, scenario: Scenario) -> bool:
        """Test whether `scenario` has the recorded keys, Byzantine nodes and transactions."""
        return (
            self._has_equal_header(scenario)
            and (scenario.byzantine, scenario.twins) == (self._scenario.byzantine, self._scenario.twins)
            and _list_submit_rules(scenario) == self._submit_rules
            and self.encode_genesis(scenario) == self._inputs.genesis
        )

    def _uses_recorded_checks(self, scenario: Scenario) -> bool:
        """A variant seldom has the recorded history, and testing that hashes it for each injected message."""
        if self._last_checked is None or self._last_checked[0] is not scenario:
            is_recorded = self._uses_recorded_encoding(scenario) and self._uses_recorded_adversary(scenario)
            self._last_checked = scenario, is_recorded
        return self._last_checked[1]

    def encode_genesis(self, scenario: Scenario) -> bytes:
        if self._uses_recorded_encoding(scenario):
            return self._inputs.genesis
        return self._protocol.encode_genesis(scenario)

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        if self._uses_recorded_encoding(scenario):
            return self._inputs.initial_weights
        return self._protocol.get_initial_weights(scenario)

    def encode_transactions(self, scenario: Scenario) -> list[bytes]:
        if not self._uses_recorded_encoding(scenario):
            return self._protocol.encode_transactions(scenario)
        recorded: defaultdict[bytes, deque[bytes]] = defaultdict(deque)
        for rule, data in zip(self._submit_rules, self._inputs.transactions, strict=True):
            recorded[compute_digest(rule.transaction)].append(data)
        transactions: list[bytes] = []
        live_transactions: list[bytes] = []
        for index, rule in enumerate(_list_submit_rules(scenario)):
            if matches := recorded[compute_digest(rule.transaction)]:
                transactions.append(matches.popleft())
            else:
                live_transactions = live_transactions or self._protocol.encode_transactions(scenario)
                transactions.append(live_transactions[index])
        return transactions

    def create_adversary(self, scenario: Scenario, history: History) -> Adversary:
        calls = self._calls if self._uses_recorded_adversary(scenario) else []
        return _ReplayingAdversary(calls, history, partial(self._protocol.create_adversary, scenario))

    def has_forged_signature(self, scenario: Scenario, history: History, data: bytes) -> bool:
        checks = self._inputs.signature_checks.get(compute_digest(data), [])
        for check in checks if checks and self._uses_recorded_checks(scenario) else ():
            if _is_observed(history, check.observations):
                return check.is_forged
        return self._protocol.has_forged_signature(scenario, history, data)

    def get_fault_limit(self, total_weight: int) -> int:
        limit = self._inputs.fault_limits.get(compute_digest(total_weight))
        return self._protocol.get_fault_limit(total_weight) if limit is None else int(limit)

    def get_description(self, name: str, *arguments: object) -> str:
        description = self._inputs.descriptions.get(compute_digest(name, *arguments))
        method: Callable[..., str] = getattr(self._protocol, name)
        return method(*arguments) if description is None else description


def _disable_payloads(protocol: Protocol, error: InputError) -> Protocol:
    """Return `protocol` for a scenario whose payloads it rejects with `error`. They stay JSON values."""

    def raise_error(*_: object) -> NoReturn:
        raise InputError(
            f"the run needs bytes that were not recorded, and version {protocol.version} of the "
            f"{protocol.name} plug-in does not accept the scenario: {error}"
        )

    encoders = ("encode_genesis", "get_initial_weights", "encode_transactions", "create_adversary")
    return override_protocol(
        protocol,
        **dict.fromkeys(("genesis_type", "transaction_type", "forgery_type"), Any),
        **dict.fromkeys((*encoders, "has_forged_signature"), raise_error),
        find_violations=lambda *_: (),
    )


def load_recorded_inputs(
    protocol: Protocol,
    encoded: bytes,
    inputs: bytes,
    simulator_version: int = SIMULATOR_VERSION,
    *,
    needs_payloads: bool = True,
    has_other_builds: bool = False,
) -> tuple[Protocol, Scenario]:
    """Return a wrapper of `protocol` that replays `inputs`, and the scenario that `encoded` holds.

    With empty `inputs` it returns `protocol` itself. Unless the caller `needs_payloads`, to mutate them or
    to forge new messages, the scenario may have payloads that the plug-in's types no longer accept.
    `simulator_version` is the one that recorded `inputs`. Its runtime's faults are repeated too, unless the
    caller `has_other_builds`, which must be judged as in any new run.
    """
    if not inputs:
        return protocol, decode_scenario(encoded, protocol)
    recorded = decode_inputs(inputs)
    revision = read_revision(recorded, simulator_version) if protocol.has_connections else None
    if revision is not None:
        # The plug-in never sets the revision, so it must not count as a change of the encoding.
        recorded.genesis = set_revision(recorded.genesis, CURRENT_REVISION)
    protocol = override_protocol(
        protocol,
        message_types=recorded.message_types,
        header_layout=HeaderLayout(*recorded.header_layout),
        round_steps=recorded.round_steps,
        has_comparable_outputs=recorded.has_comparable_outputs,
    )
    overrides: dict[str, object] = {}
    try:
        scenario = decode_scenario(encoded, protocol)
    except InputError as error:
        if needs_payloads:
            raise
        protocol = _disable_payloads(protocol, error)
        scenario = decode_scenario(encoded, protocol)
        overrides["create_formatter"] = lambda scenario: Formatter(wrapper, scenario)
    replayer = _Replayer(protocol, scenario, recorded)

    def encode_genesis(scenario: Scenario) -> bytes:
        genesis = replayer.encode_genesis(scenario)
        return genesis if revision is None or has_other_builds else set_revision(genesis, revision)

    wrapper: Protocol = override_protocol(
        protocol,
        encode_genesis=encode_genesis,
        get_initial_weights=replayer.get_initial_weights,
        encode_transactions=replayer.encode_transactions,
        create_adversary=replayer.create_adversary,
        has_forged_signature=replayer.has_forged_signature,
        get_fault_limit=replayer.get_fault_limit,
        **{name: partial(replayer.get_description, name) for name in DESCRIPTION_METHODS},
        **overrides,
    )
    return wrapper, scenario


def apply_recorded_inputs(
    simulator: Simulator, run: RecordedRun, *, has_other_builds: bool = False
) -> tuple[Simulator, Scenario]:
    """Return a copy of `simulator` that replays the inputs of `run`, and its scenario.

    The builds can be any. The scenario gets the recorded genesis and transactions, also with another
    seed, other clients or fewer rules, and the live adversary once the run differs from the recording.
    """
    protocol, scenario = load_recorded_inputs(
        simulator.protocol, run.scenario, run.inputs, run.simulator_version, has_other_builds=has_other_builds
    )
    return simulator.copy_with_protocol(protocol), scenario

"""Executes blocks with the executable consensus specification (`eth-consensus-specs`)."""

import importlib
import re
import traceback
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from functools import cache, lru_cache, partial
from typing import Any, Final, NamedTuple

import zstandard

from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH

# The specification is generated code without types.
State = Any

# Its functions signal an invalid block with these.
_INVALID_BLOCK_ERRORS: Final = (AssertionError, IndexError, ValueError)
_CONFIG_LINE: Final = re.compile(r"^(\w+): *(0x[0-9a-fA-F]+|\d+)\s*$", re.MULTILINE)
# Offsets in the SSZ of a SignedBeaconBlock, and of a BeaconState.
_BLOCK_SLOT_OFFSET, _STATE_SLOT_OFFSET = 100, 40
# The blocks of several runs. Their states share most of their memory.
_MAX_CACHED_BLOCK_COUNT: Final = 1000
_SHOWN_VALUE_LENGTH: Final = 70
# The fields of the state that each function reads, besides its slot.
_FIELDS_BY_MEMOIZED_FUNCTION: Final = {
    "get_unslashed_participating_indices": (
        "validators",
        "previous_epoch_participation",
        "current_epoch_participation",
    ),
    "get_beacon_proposer_index": ("validators", "randao_mixes"),
}


def _hash_inputs(fields: tuple[str, ...], state: State, *arguments: int) -> tuple[object, ...]:
    return state.slot, *(getattr(state, name).hash_tree_root() for name in fields), *arguments


@cache
def load_specification(fork: str) -> Any:
    """Return the module of `fork` with the minimal preset. It takes a second, so only its users import it."""
    spec: Any = importlib.import_module(f"eth_consensus_specs.{fork}.minimal")
    # The specification calls these for each validator or reward, which takes quadratic time.
    for name, fields in _FIELDS_BY_MEMOIZED_FUNCTION.items():
        setattr(spec, name, spec.cache_this(partial(_hash_inputs, fields), getattr(spec, name), lru_size=16))
    return spec


class Checkpoint(NamedTuple):
    """`root` is that of the last block up to the first slot of `epoch`."""

    epoch: int
    root: bytes


class Checkpoints(NamedTuple):
    """The two checkpoints of a state, or of a fork choice."""

    justified: Checkpoint
    finalized: Checkpoint


def read_checkpoints(state: State) -> Checkpoints:
    """Return the current checkpoints of `state`."""
    items = state.current_justified_checkpoint, state.finalized_checkpoint
    return Checkpoints(*(Checkpoint(int(item.epoch), bytes(item.root)) for item in items))


class Verdict(NamedTuple):
    """`error` says why `block` is invalid, or is empty. `state` follows it, unless its processing failed."""

    block: Any
    root: bytes
    state: State | None
    error: str


class Vote(NamedTuple):
    """The attestation of `validator` in `slot`, for the block `root`."""

    validator: int
    slot: int
    root: bytes


class RegistryEntry(NamedTuple):
    """A validator's effective balance in one epoch, or 0 if it is inactive. A slashed one has no vote."""

    active_balance: int
    voting_balance: int


def _read_slot(data: bytes, offset: int) -> int:
    return int.from_bytes(data[offset:][:8], "little")


def _describe_error(error: Exception) -> str:
    frames = traceback.extract_tb(error.__traceback__)
    frame = [frame for frame in frames if frame.filename.endswith("minimal.py")][-1]
    return f"`{frame.line}` fails in {frame.name}"


def _list_differences(path: str, actual: Any, expected: Any) -> Iterator[tuple[str, str, str]]:
    """Yield the path and both values of each differing leaf of two SSZ values of one type."""
    if actual.hash_tree_root() == expected.hash_tree_root():
        return
    if hasattr(actual, "fields"):
        for name in actual.fields():
            yield from _list_differences(f"{path}.{name}", getattr(actual, name), getattr(expected, name))
    elif isinstance(actual, int | bytes):
        yield path, str(actual)[:_SHOWN_VALUE_LENGTH], str(expected)[:_SHOWN_VALUE_LENGTH]
    elif len(actual) != len(expected):
        yield path, f"of length {len(actual)}", str(len(expected))
    else:
        for index, (item, expected_item) in enumerate(zip(actual, expected, strict=True)):
            if not isinstance(item, bool):
                yield from _list_differences(f"{path}[{index}]", item, expected_item)
            elif item != expected_item:
                yield f"{path}[{index}]", str(int(item)), str(int(expected_item))


def list_registries(states: Iterable[State]) -> list[list[RegistryEntry]]:
    """Return the distinct validator registries of `states`, in their epochs and in the next ones."""
    distinct = {(state.validators.hash_tree_root(), state.slot // SLOTS_PER_EPOCH): state for state in states}
    registries = []
    for (_, state_epoch), state in distinct.items():
        rows = [
            (int(item.effective_balance), item.slashed, range(item.activation_epoch, item.exit_epoch))
            for item in state.validators
        ]
        for epoch in int(state_epoch), int(state_epoch) + 1:
            active_rows = ((balance * (epoch in epochs), is_slashed) for balance, is_slashed, epochs in rows)
            registries.append(
                [RegistryEntry(balance, 0 if is_slashed else balance) for balance, is_slashed in active_rows]
            )
    return registries


def describe_difference(actual: State, expected: State, ignored_fields: tuple[str, ...] = ()) -> str:
    """Return the first differing field of two states of one fork, and the names of the others, or ""."""
    firsts = {
        name: next(_list_differences(name, getattr(actual, name), getattr(expected, name)), None)
        for name in actual.fields()
        if name not in ignored_fields
    }
    if not (names := [name for name, first in firsts.items() if first]):
        return ""
    text = "{} is {} instead of {}".format(*firsts[names[0]] or ())
    return text + f" (also different: {', '.join(names[1:])})" * bool(names[1:])


class ReferenceChain:
    """All blocks that descend from one genesis. `config` is the text of the clients' config.yaml."""

    def __init__(self, config: str, compressed_genesis: bytes) -> None:
        self._config = dict(_CONFIG_LINE.findall(config))
        # The specification has renamed this key since Prysm 5.3.2.
        if "SECONDS_PER_SLOT" in self._config:
            self._config.setdefault("SLOT_DURATION_MS", self._config["SECONDS_PER_SLOT"] + "000")
        self._electra_slot = int(self._config["ELECTRA_FORK_EPOCH"]) * SLOTS_PER_EPOCH
        genesis = zstandard.decompress(compressed_genesis)
        dictionary = zstandard.ZstdCompressionDict(genesis, zstandard.DICT_TYPE_RAWCONTENT)
        self._decompressor = zstandard.ZstdDecompressor(dictionary)
        self.genesis = self._select_fork(0).BeaconState.decode_bytes(genesis)
        header = self.genesis.latest_block_header.copy()
        header.state_root = self.genesis.hash_tree_root()
        self.genesis_root = bytes(header.hash_tree_root())
        self._verdicts: dict[bytes, Verdict] = {}

    def _select_fork(self, slot: int) -> Any:
        """Return the specification of `slot`. All chains share it, so this sets its configuration."""
        spec = load_specification("deneb" if slot < self._electra_slot else "electra")
        spec.config = spec.config._replace(
            **{
                name: type(default)(text if isinstance(default, bytes) else int(text))
                for name, text in self._config.items()
                if (default := getattr(spec.config, name, None)) is not None
            }
        )
        return spec

    def _decode_object(self, type_name: str, data: bytes, slot_offset: int) -> Any | None:
        spec = self._select_fork(_read_slot(data, slot_offset))
        # The SSZ library raises the base class for malformed data.
        with suppress(Exception):
            return getattr(spec, type_name).decode_bytes(data)
        return None

    def decode_state(self, compressed: bytes, slots: Container[int]) -> State | None:
        """Return the state that a sidecar has compressed, if it is well-formed and at one of `slots`."""
        with suppress(zstandard.ZstdError):
            data = self._decompressor.decompress(compressed)
            if _read_slot(data, _STATE_SLOT_OFFSET) in slots:
                return self._decode_object("BeaconState", data, _STATE_SLOT_OFFSET)
        return None

    def advance_state(self, state: State, slot: int) -> State:
        """Return a copy of `state` after the empty slots up to `slot`."""
        state = state.copy()
        if state.slot < self._electra_slot <= slot:
            self._select_fork(0).process_slots(state, self._electra_slot)
            state = self._select_fork(slot).upgrade_to_electra(state)
        if state.slot < slot:
            self._select_fork(slot).process_slots(state, slot)
        return state

    def compute_unrealized_checkpoints(self, state: State) -> Checkpoints:
        """Return the checkpoints that the votes in `state` give at the end of its epoch."""
        state = state.copy()
        self._select_fork(state.slot).process_justification_and_finalization(state)
        return read_checkpoints(state)

    def list_votes(self, verdict: Verdict) -> list[Vote]:
        """Return the votes in the valid block of `verdict`."""
        spec, votes = self._select_fork(verdict.block.slot), list[Vote]()
        for attestation in verdict.block.body.attestations:
            slot, root = int(attestation.data.slot), bytes(attestation.data.beacon_block_root)
            indexes = spec.get_attesting_indices(verdict.state, attestation)
            votes += (Vote(int(index), slot, root) for index in indexes)
        return votes

    def execute_with_expected_withdrawals(self, parent_state: State, block: Any) -> State | None:
        """Return the state after `block` with the expected withdrawals, which any wrong balance changes."""
        spec, block = self._select_fork(block.slot), block.copy()
        with suppress(*_INVALID_BLOCK_ERRORS):
            state = self.advance_state(parent_state, block.slot)
            block.body.execution_payload.withdrawals = spec.get_expected_withdrawals(state).withdrawals
            spec.process_block(state, block)
            return state
        return None

    def _execute_block(self, parent_state: State, signed_block: Any) -> tuple[State | None, str]:
        block = signed_block.message
        spec = self._select_fork(block.slot)
        try:
            state = self.advance_state(parent_state, block.slot)
            if not spec.verify_block_signature(state, signed_block):
                return None, "its signature is wrong"
            spec.process_block(state, block)
        except _INVALID_BLOCK_ERRORS as error:
            return None, _describe_error(error)
        if block.state_root != (root := state.hash_tree_root()):
            return state, f"its state root is {block.state_root} instead of 0x{root.hex()}"
        return state, ""

    def judge_block(self, data: bytes, states: dict[bytes, State]) -> Verdict | None:
        """Execute the SignedBeaconBlock `data`, if `states` has the state after its parent, by block root."""
        if (verdict := self._verdicts.get(data)) is not None:
            return verdict if verdict.block.parent_root in states else None
        signed_block = self._decode_object("SignedBeaconBlock", data, _BLOCK_SLOT_OFFSET)
        if signed_block is None or (parent_state := states.get(signed_block.message.parent_root)) is None:
            return None
        if len(self._verdicts) >= _MAX_CACHED_BLOCK_COUNT:
            self._verdicts.clear()
        block = signed_block.message
        verdict = Verdict(
            block, bytes(block.hash_tree_root()), *self._execute_block(parent_state, signed_block)
        )
        self._verdicts[data] = verdict
        return verdict


@lru_cache(maxsize=4)
def load_chain(config: bytes, compressed_genesis: bytes) -> ReferenceChain:
    """Return the chain of this genesis. Replays, and the scenarios of a series, repeat most blocks."""
    return ReferenceChain(config.decode(errors="replace"), compressed_genesis)

"""The scenario: one joint input that fixes a whole run (docs/scenarios.md)."""

from collections.abc import Iterable
from typing import Annotated, Any, Final, Literal, dataclass_transform

from msgspec import Meta, Struct, field, structs

from forkhunt.model.abi import TIMER_COUNT

SCENARIO_VERSION: Final = 1
MAX_NODES: Final = 64
# A twin is a second instance of a Byzantine node, so there are more instances than nodes.
MAX_INSTANCES: Final = 128
MAX_HEIGHTS: Final = 100_000
MAX_RULES: Final = 65_536
MAX_ATOMS: Final = 1 << 17
MAX_UINT64: Final = (1 << 64) - 1
# The files, by id, whose torn writes the search gives an exact length.
TORN_FILE_COUNT: Final = 4
# The stake that minimization prefers. Above 1, so that part of a stake differs from all of it.
PLAIN_STAKE: Final = 10
# The wall clock at the start of every run.
EPOCH_MS: Final = 1_800_000_000_000
# Outputs other than messages that a `Match.type` can name.
OUTPUT_TYPES: Final = ("finalize", "write", "sync")
_HEX_PATTERN: Final = "^([0-9a-fA-F]{2})*$"

Count = Annotated[int, Meta(ge=0, lt=1 << 31)]
Milliseconds = Annotated[int, Meta(ge=0, le=86_400_000)]
Nodes = tuple[int, ...]
Name = Annotated[str, Meta(max_length=2048)]
CrashModel = Literal["ext4", "weak"]
DiskFault = Literal["lose", "tear", "keep", "cache", "wipe"]
EditOperation = Literal["keep", "drop", "clear", "set", "add", "flip", "resize", "borrow"]
POWER_LOSSES: Final[tuple[DiskFault, ...]] = ("lose", "tear", "keep")


@dataclass_transform(frozen_default=True, field_specifiers=(field,))
class Record(Struct, frozen=True, cache_hash=True, omit_defaults=True, forbid_unknown_fields=True):
    """Base of all stored data: immutable, hashable, and strict about unknown keys."""


class Match(Record):
    """Selects client outputs from `time_ms` on, ignoring the first `skip`. None matches anything.

    Without a `type` it selects messages only. As a trigger, a match with only `time_ms` fires at that
    time. `event`, `log` and `path` select a daemon's events instead (model/events.py). `restarts` ignores
    a node's outputs until it has crashed that many times.
    """

    height: Count | None = None
    round: Count | None = None
    type: str | None = None
    senders: Nodes | None = None
    time_ms: Milliseconds = 0
    skip: Count = 0
    restarts: Count = 0
    event: str | None = None
    log: str | None = None
    path: str | None = None


class BaseRule(Record, tag_field="action", tag=str.lower, kw_only=True):
    """A rule starts at the first output that `at` selects."""

    at: Match = Match()


class NetworkRule(BaseRule, kw_only=True):
    """Acts on each selected message to `receivers` (None: all), for `duration_ms` from the first."""

    receivers: Nodes | None = None
    duration_ms: Milliseconds = 3000


class Drop(NetworkRule, kw_only=True):
    """Loses the messages."""


class Hold(NetworkRule, kw_only=True):
    """Delivers the messages when the rule ends."""


class Delay(NetworkRule, kw_only=True):
    """Adds `delay_ms` to the latency."""

    delay_ms: Milliseconds


class Reorder(NetworkRule, kw_only=True):
    """Adds a latency from 0 to `delay_ms`, different for each message and receiver."""

    delay_ms: Milliseconds


class Duplicate(NetworkRule, kw_only=True):
    """Delivers a second copy `delay_ms` after the first."""

    delay_ms: Milliseconds


class Partition(BaseRule, kw_only=True):
    """Drops all traffic between `nodes` and the rest; with `direction`, only one way."""

    nodes: Nodes
    direction: Literal["both", "inbound", "outbound"] = "both"
    duration_ms: Milliseconds = 3000


class TornWrite(Record):
    """`file` keeps the first `length` bytes of its unsynced writes. A truncation counts as one byte."""

    file: Annotated[int, Meta(ge=0, le=0xFFFF)]
    length: Count


class Crash(BaseRule, kw_only=True):
    """Crashes each node right after its own first selected output, and restarts it.

    `disk` says what happens to unsynced writes. "lose", "tear" and "keep" are power losses, and
    `torn_writes` overrides them for single files. "cache" is a process crash: the writes stay readable
    and unsynced. "wipe" erases synced writes too, and from then on counts against the fault budget.
    `client` restarts the node into another build, on the old disk. With `grace_ms`, a described daemon gets
    SIGTERM at that output, and the crash follows that much later.
    """

    nodes: Nodes
    down_ms: Milliseconds = 100
    disk: DiskFault = "lose"
    client: str | None = None
    torn_writes: tuple[TornWrite, ...] = ()
    grace_ms: Milliseconds = 0


class Join(BaseRule, kw_only=True):
    """Adds the nodes to a described daemon's cluster. They are no members until then, and run no daemon."""

    nodes: Nodes


class Leave(BaseRule, kw_only=True):
    """Removes the nodes from a described daemon's cluster, and then stops them."""

    nodes: Nodes


class Pause(BaseRule, kw_only=True):
    """Freezes the nodes. Their messages and timers wait."""

    nodes: Nodes
    duration_ms: Milliseconds = 3000


class Isolate(BaseRule, kw_only=True):
    """The nodes send nothing, receive only injected messages, and their timers of over 1 ms wait."""

    nodes: Nodes
    duration_ms: Milliseconds = 3000


class Expire(BaseRule, kw_only=True):
    """The nodes' `timer` expires now, if it is running."""

    nodes: Nodes
    timer: Annotated[int, Meta(ge=0, lt=TIMER_COUNT)]


class Skew(BaseRule, kw_only=True):
    """Moves the nodes' wall clocks by `offset_ms`."""

    nodes: Nodes
    offset_ms: Annotated[int, Meta(ge=-EPOCH_MS, le=EPOCH_MS)]


class Submit(BaseRule, kw_only=True):
    """Hands `transaction`, of the plug-in's type, to `node`."""

    node: int = 0
    transaction: Any


class NodeRule(BaseRule, kw_only=True):
    """Acts inside the process of each described daemon in `nodes`, and ends if that crashes."""

    nodes: Nodes
    duration_ms: Milliseconds = 3000


class Edit(NodeRule, kw_only=True):
    """Changes each message of `channel` with the field `path` that a Byzantine node sends to `receivers`.

    With a `copy_count`, the message stays as it is, and that many changed copies follow it.
    """

    receivers: Nodes | None = None
    channel: Name
    path: Name = ""
    operation: EditOperation = "keep"
    value: Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)] = 0
    copy_count: Annotated[int, Meta(ge=0, le=4096)] = 0


class Suspend(NodeRule, kw_only=True):
    """Suspends one thread before the system call `call`, or else before an `instruction` of `function`.

    It first lets threads pass `pass_count` times, and afterwards suspends `repeat_count` further passes.
    `instruction` is an index, modulo the function's length.
    """

    function: Name | None = None
    instruction: Count = 0
    call: Name | None = None
    pass_count: Annotated[int, Meta(ge=0, le=10_000)] = 0
    repeat_count: Annotated[int, Meta(ge=0, le=1000)] = 0


class Observe(NodeRule, kw_only=True):
    """Adds an event for each field of the messages that the nodes send, or each function that they run."""

    subject: Literal["messages", "functions"]


class InjectionRule(BaseRule, kw_only=True):
    """Sends messages of its own to `receivers` (None: all). Network rules do not apply to them."""

    receivers: Nodes | None = None
    delay_ms: Milliseconds = 0


class Corrupt(InjectionRule, kw_only=True):
    """Copies the first selected message, with `insert` for `delete_count` bytes at `offset` (modulo size)."""

    offset: Count = 0
    delete_count: Count = 1
    insert: Annotated[str, Meta(pattern=_HEX_PATTERN, max_length=4096)] = ""


class Inject(InjectionRule, kw_only=True):
    """Sends the hexadecimal `data` as a message from `sender`. Any output or a time can trigger it."""

    sender: int
    data: Annotated[str, Meta(pattern=_HEX_PATTERN)]


class Reset(InjectionRule, kw_only=True):
    """Resets the TCP connections between the sender and each receiver."""


class Forge(InjectionRule, kw_only=True):
    """Sends the Byzantine messages that `forgery`, of the plug-in's type, describes."""

    forgery: Any


Rule = (
    Drop | Hold | Delay | Reorder | Duplicate | Partition | Crash | Pause | Skew | Submit | Corrupt | Forge
    | Reset | Inject | Isolate | Expire | Edit | Suspend | Observe | Join | Leave
)  # fmt: skip


class Network(Record):
    """A message takes `latency_ms` plus up to `jitter_ms`, rounded up to a multiple of `batch_ms`."""

    latency_ms: Annotated[int, Meta(ge=1, le=60_000)] = 10
    jitter_ms: Annotated[int, Meta(ge=0, le=60_000)] = 40
    batch_ms: Annotated[int, Meta(ge=1, le=1000)] = 20

    @property
    def max_delay_ms(self) -> int:
        """The longest time that a message takes without a rule."""
        return self.latency_ms + self.jitter_ms + self.batch_ms - 1


class Scenario(Record, kw_only=True):
    """`clients` and `stakes` have one entry per node. `genesis` has the plug-in's type.

    The twin of `twins[k]` is instance `len(clients) + k` in rules. With `sanitized`, each build that has a
    sanitized variant runs as that. A `crash_model` of None is "weak", the only one without a file system.
    """

    version: int
    protocol: str
    seed: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)] = 0
    heights: Annotated[int, Meta(ge=1, le=MAX_HEIGHTS)] = 10
    clients: Annotated[tuple[str, ...], Meta(min_length=1, max_length=MAX_NODES)]
    stakes: tuple[Annotated[int, Meta(ge=0)], ...]
    byzantine: Nodes = ()
    twins: Nodes = ()
    sanitized: bool = False
    network: Network = Network()
    genesis: Any = None
    rules: Annotated[tuple[Rule, ...], Meta(max_length=MAX_RULES)] = ()
    crash_model: CrashModel | None = None


def get_action(rule: Rule) -> str:
    """Return the `action` key of `rule`."""
    return str(rule.__struct_config__.tag)


def needs_message(rule: Rule) -> bool:
    """Test whether `rule` acts on the message that it selects, so that nothing else can trigger it."""
    return isinstance(rule, NetworkRule | Corrupt | Forge | Reset)


def create_torn_writes(length: int) -> tuple[TornWrite, ...]:
    """Return a torn write of `length` bytes for each of the first `TORN_FILE_COUNT` files."""
    return tuple(TornWrite(file, length) for file in range(TORN_FILE_COUNT))


def replace_rule(scenario: Scenario, index: int, *rules: Rule) -> Scenario:
    """Return `scenario` with `rules` instead of the rule at `index`."""
    return structs.replace(scenario, rules=(*scenario.rules[:index], *rules, *scenario.rules[index + 1 :]))


def add_rules(scenario: Scenario, rules: Iterable[Rule]) -> Scenario:
    """Return `scenario` with `rules` after its own."""
    return structs.replace(scenario, rules=(*scenario.rules, *rules))


def remove_rules(scenario: Scenario, indexes: Iterable[int]) -> Scenario:
    """Return `scenario` without the rules at `indexes`."""
    removed = set(indexes)
    return structs.replace(
        scenario, rules=tuple(rule for index, rule in enumerate(scenario.rules) if index not in removed)
    )


def count_atoms(rules: Iterable[Rule]) -> int:
    """Count atoms: each node's crash is one, and so is every other rule."""
    return sum(len(rule.nodes) if isinstance(rule, Crash) else 1 for rule in rules)

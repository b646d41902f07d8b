"""The plug-in's entry point."""

from collections.abc import Iterator, Sequence
from random import Random

from msgspec import structs

from forkhunt.model.protocol import HeaderLayout, StalledState
from forkhunt.model.scenario import Nodes, Scenario
from forkhunt.protocols.bft.interface import ProposerChoice, shift_proposer_rounds
from forkhunt.protocols.bft.liveness import can_stay_stalled
from forkhunt.protocols.bft.monitor.monitor import ALL_RULES, MonitorOptions
from forkhunt.protocols.bft.plugin import BftProtocol
from forkhunt.protocols.tendermint import genesis
from forkhunt.protocols.tendermint.codec import HEADER, MESSAGE_TYPES, TendermintCodec
from forkhunt.protocols.tendermint.formatter import TendermintFormatter
from forkhunt.protocols.tendermint.genesis import TendermintGenesis, get_genesis


def _replace_genesis(scenario: Scenario, **changes: object) -> Scenario:
    return structs.replace(scenario, genesis=structs.replace(get_genesis(scenario), **changes))


class Tendermint(BftProtocol):
    """Tendermint with a fixed validator set, and blocks without transactions."""

    name = "tendermint"
    message_types = MESSAGE_TYPES
    header_layout = HeaderLayout(0, 1, 9, HEADER.size, (MESSAGE_TYPES["prevote"], MESSAGE_TYPES["precommit"]))
    monitor_options = MonitorOptions(ALL_RULES)
    genesis_type = TendermintGenesis
    round_timers = range(3)

    def get_initial_weights(self, scenario: Scenario) -> Sequence[int]:
        return genesis.compute_powers(scenario.stakes)

    def encode_genesis(self, scenario: Scenario) -> bytes:
        return genesis.encode_genesis(scenario)

    def is_stall_allowed(self, scenario: Scenario, state: StalledState) -> bool:
        return can_stay_stalled(scenario, state, genesis.MAX_ROUND)

    def create_codec(self, scenario: Scenario) -> TendermintCodec:
        return TendermintCodec()

    def create_formatter(self, scenario: Scenario) -> TendermintFormatter:
        return TendermintFormatter(self, scenario)

    def describe_state(self, code: int) -> str:
        return "while locked" if code >> 4 & 3 else ""

    def get_proposer(self, scenario: Scenario, weights: Sequence[int], height: int, round_number: int) -> int:
        offset = genesis.resolve_offset(get_genesis(scenario), scenario.stakes)
        return genesis.get_rotation(scenario.stakes).get_proposer(offset, height, round_number)

    def steer_proposers(
        self, scenario: Scenario, weights: Sequence[int], choices: Sequence[ProposerChoice]
    ) -> Scenario:
        options = get_genesis(scenario)
        steered = structs.replace(options, proposers=(*options.proposers, *choices))
        return _replace_genesis(scenario, rotation_offset=genesis.resolve_offset(steered, scenario.stakes))

    def choose_leader(self, scenario: Scenario, height: int, round_number: int, nodes: Nodes) -> Scenario:
        choice = ProposerChoice(height, round_number, nodes)
        return _replace_genesis(scenario, proposers=(*get_genesis(scenario).proposers, choice))

    def generate_genesis(self, random: Random, scenario: Scenario) -> TendermintGenesis:
        return TendermintGenesis(rotation_offset=random.randrange(genesis.OFFSET_COUNT))

    def replace_schedules(self, random: Random, scenario: Scenario) -> Scenario:
        return super().replace_schedules(random, _replace_genesis(scenario, proposers=()))

    def mutate_workload(self, random: Random, scenario: Scenario) -> Scenario:
        return _replace_genesis(scenario, rotation_offset=random.randrange(genesis.OFFSET_COUNT))

    def simplify_payloads(self, scenario: Scenario) -> Iterator[Scenario]:
        proposers = get_genesis(scenario).proposers
        for index in reversed(range(len(proposers))):
            yield _replace_genesis(scenario, proposers=(*proposers[:index], *proposers[index + 1 :]))
        if get_genesis(scenario).rotation_offset:
            yield _replace_genesis(scenario, rotation_offset=0)
        yield from super().simplify_payloads(scenario)

    def renumber_payloads(self, scenario: Scenario, new_indexes: Sequence[int]) -> Scenario:
        proposers = tuple(
            structs.replace(
                choice,
                nodes=tuple(sorted({new_indexes[node] for node in choice.nodes if node < len(new_indexes)})),
            )
            for choice in get_genesis(scenario).proposers
        )
        return _replace_genesis(scenario, proposers=proposers)

    def shift_rounds(self, scenario: Scenario, round_offset: int) -> Scenario:
        return _replace_genesis(
            scenario, proposers=shift_proposer_rounds(get_genesis(scenario).proposers, round_offset)
        )

    def shift_payloads(self, scenario: Scenario, height_offset: int) -> Scenario:
        options = get_genesis(scenario)
        proposers = tuple(
            structs.replace(choice, height=choice.height + height_offset)
            for choice in options.proposers
            if choice.height + height_offset >= 1
        )
        offset = (options.rotation_offset - height_offset) % genesis.OFFSET_COUNT
        return _replace_genesis(scenario, rotation_offset=offset, proposers=proposers)

"""The `Scripting` role of every round-based protocol."""

from typing import Any, Final

from msgspec import structs

from forkhunt.model.scenario import MAX_HEIGHTS, Nodes, Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.scripts import (
    Grammar,
    Interpreter,
    Item,
    NodeRoles,
    Sampler,
    Script,
    ScriptedCluster,
    Scripting,
)
from forkhunt.protocols.bft.interface import BftInterface, ProposerChoice
from forkhunt.protocols.bft.scripts import generation, mutation
from forkhunt.protocols.bft.scripts.blocks import BlockBuilder
from forkhunt.protocols.bft.scripts.grammar import ROUND_GRAMMAR
from forkhunt.protocols.bft.scripts.interpreter import RoundInterpreter
from forkhunt.protocols.bft.scripts.layouts import (
    LAYOUT_NODE_COUNT,
    LOW_STAKE_LAYOUTS,
    assign_stakes,
    choose_coalition,
)
from forkhunt.protocols.bft.scripts.voting import Voting

# One proposer seed in 3 meets each choice.
_STEERED_ROUND_COUNT: Final = 6


class RoundScripting(BftInterface, Scripting):
    """Needs only the codec. A protocol with a ledger extends the grammar, the genesis and the blocks."""

    script_grammar: Grammar = ROUND_GRAMMAR
    # Whether the block builder has `plan_stake_change`.
    can_move_stake = False

    def create_script_genesis(self, setup: Item, node_count: int) -> Any:
        """Return the genesis that `setup` describes."""
        return None

    def create_block_builder(self, roles: NodeRoles) -> BlockBuilder:
        """Return the builder of a new execution."""
        return BlockBuilder(self.create_codec(roles.scenario))

    def generate_setup(self, sampler: Sampler, *, is_within_budget: bool) -> Item:
        return generation.generate_setup(
            sampler, is_within_budget=is_within_budget, can_move_stake=self.can_move_stake
        )

    def generate_operations(self, sampler: Sampler, script: Script) -> list[Item]:
        return generation.generate_operations(sampler, script)

    def generate_loop_body(self, sampler: Sampler) -> list[Item]:
        return generation.generate_loop_body(sampler)

    def mutate_script(self, sampler: Sampler, script: Script, height: int) -> Script:
        return mutation.mutate_script(sampler, script, height)

    def remove_earlier_heights(self, script: Script) -> Script:
        decisions = [index for index, item in enumerate(script.operations) if item.kind == "decide"]
        removed = decisions[: script.setup.fields.get("height", 1) - 1]
        operations = tuple(item for index, item in enumerate(script.operations) if index not in removed)
        setup = script.setup.replace_fields(height=0, genesis_seed=0, has_honest_proposers=0)
        return structs.replace(script, setup=setup, operations=operations)

    def lower_stake(self, script: Script) -> Script:
        setup = script.setup
        if setup.fields.get("layout") not in LOW_STAKE_LAYOUTS:
            setup = setup.replace_fields(layout=LOW_STAKE_LAYOUTS[0])
        return Script(setup, script.operations, is_within_budget=True)

    def create_roles(self, script: Script) -> NodeRoles:
        fields, stakes = script.setup.fields, assign_stakes(script.setup.fields)
        scenario = create_scenario(
            self,
            ("",) * len(stakes.nodes),
            seed=fields.get("seed", 0),
            heights=MAX_HEIGHTS,
            stakes=stakes.sort_by_node(stakes.genesis),
            genesis=self.create_script_genesis(script.setup, len(stakes.nodes)),
        )
        validators, byzantine = stakes.nodes[:-1], stakes.nodes[1:-1]
        if script.is_within_budget:
            byzantine = self._choose_coalition(script, scenario, validators)
            if byzantine and "has_honest_proposers" not in fields:
                height = fields.get("height", 1)
                choices = [
                    ProposerChoice(height, number, byzantine) for number in range(_STEERED_ROUND_COUNT)
                ]
                scenario = self.steer_proposers(scenario, stakes.sort_by_node(stakes.final), choices)
        return NodeRoles(
            structs.replace(scenario, byzantine=tuple(sorted(byzantine))), validators, stakes.nodes[-1]
        )

    def create_interpreter(self, script: Script, roles: NodeRoles, cluster: ScriptedCluster) -> Interpreter:
        coalition = self._choose_coalition(script, roles.scenario, roles.validators)
        voting = Voting(self, self.create_block_builder(roles), roles, coalition, cluster)
        return RoundInterpreter(voting, script, assign_stakes(script.setup.fields))

    def _choose_coalition(self, script: Script, scenario: Scenario, validators: Nodes) -> Nodes:
        weights = self.get_initial_weights(scenario)
        has_layout = "layout" in script.setup.fields
        candidates = validators[1:2] + validators[LAYOUT_NODE_COUNT:] if has_layout else validators[1:]
        return choose_coalition(candidates, weights, self.get_fault_limit(sum(weights)))

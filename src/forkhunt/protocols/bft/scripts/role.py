"""The part of the `Scripting` role that does not depend on the protocol's encodings."""

from abc import abstractmethod
from collections.abc import Sequence
from functools import lru_cache
from typing import Any, Final

from msgspec import structs

from forkhunt.model.protocol import Wire
from forkhunt.model.scenario import SCENARIO_VERSION, Nodes, Scenario
from forkhunt.model.scripts import Cast, Harness, Interpreter, Item, Sampler, Script, Scripting
from forkhunt.protocols.bft.scripts import grammar
from forkhunt.protocols.bft.scripts.adaptation import adapt_script
from forkhunt.protocols.bft.scripts.chain import Chain
from forkhunt.protocols.bft.scripts.interpreter import LEADER_HINT, RoundInterpreter
from forkhunt.protocols.bft.scripts.layouts import Roles, assign_roles, choose_coalition
from forkhunt.protocols.bft.scripts.voting import Voting

# A search for a proposer seed meets about this many choices of one node in three.
_MAX_LEADER_HINTS: Final = 8

# The height, the round, and the nodes of which one should propose.
LeaderChoice = tuple[int, int, Nodes]


@lru_cache(maxsize=256)
def _get_roles(fields: tuple[tuple[str, int], ...]) -> Roles:
    return assign_roles(dict(fields))


class RoundScripting(Scripting, Wire):
    """A plug-in adds its genesis and its `Chain`. The kind "setup" has the fields `STAKE_FIELDS`."""

    @abstractmethod
    def create_script_genesis(self, setup: Item, node_count: int, leaders: Sequence[LeaderChoice]) -> Any:
        """Return the genesis that `setup` describes, with as many of the first `leaders` as possible."""

    @abstractmethod
    def create_chain(self, cast: Cast) -> Chain:
        """Return the encodings and the ledger of a new execution."""

    def generate_setup(self, sampler: Sampler) -> Item:
        return sampler.create_item(
            "setup", role_seed=sampler.random.getrandbits(30), seed=sampler.random.getrandbits(30)
        )

    def generate_operations(self, sampler: Sampler) -> list[Item]:
        return grammar.generate_operations(sampler)

    def generate_continuation(self, sampler: Sampler) -> list[Item]:
        return grammar.generate_continuation(sampler)

    def generate_loop_body(self, sampler: Sampler) -> list[Item]:
        return grammar.generate_loop_body(sampler)

    def adapt_script(self, sampler: Sampler, script: Script, *, is_minimal_stake: bool) -> Script:
        return adapt_script(sampler, script, is_minimal_stake=is_minimal_stake)

    def create_cast(self, script: Script, *, is_within_budget: bool) -> Cast:
        roles = _get_roles(tuple(script.setup.fields.items()))
        node_count = len(roles.stakes)
        scenario = Scenario(
            version=SCENARIO_VERSION,
            protocol=self.name,
            seed=script.setup.fields.get("seed", 0),
            clients=("",) * node_count,
            stakes=roles.stakes,
            byzantine=tuple(sorted(roles.order)),
            genesis=self.create_script_genesis(script.setup, node_count, ()),
        )
        if is_within_budget:
            coalition = tuple(sorted(self._choose_coalition(roles, scenario)))
            leaders = [
                (
                    hint.fields["height"],
                    hint.fields["round"],
                    (roles.subject,) if hint.fields["is_subject"] else coalition,
                )
                for hint in reversed(script.hints)
                if hint.kind == LEADER_HINT
            ]
            # The last heights matter most, and within a height the first rounds.
            leaders.sort(key=lambda leader: (-leader[0], leader[1]))
            genesis = self.create_script_genesis(script.setup, node_count, leaders[:_MAX_LEADER_HINTS])
            scenario = structs.replace(scenario, byzantine=coalition, genesis=genesis)
        return Cast(scenario, roles.subject, roles.observers, (roles.subject, *roles.order))

    def create_interpreter(self, script: Script, cast: Cast, harness: Harness) -> Interpreter:
        roles = _get_roles(tuple(script.setup.fields.items()))
        coalition = self._choose_coalition(roles, cast.scenario)
        voting = Voting(self, self.create_chain(cast), cast, coalition, roles.order, harness)
        return RoundInterpreter(voting, cast, script.hints)

    def _choose_coalition(self, roles: Roles, scenario: Scenario) -> Nodes:
        return choose_coalition(roles, self.get_initial_weights(scenario), self.get_fault_limit)

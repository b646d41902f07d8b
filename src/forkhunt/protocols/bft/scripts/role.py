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
from forkhunt.protocols.bft.scripts.chain import Chain
from forkhunt.protocols.bft.scripts.entries import COALITION_SIGNERS
from forkhunt.protocols.bft.scripts.interpreter import LEADER_HINT, RoundInterpreter
from forkhunt.protocols.bft.scripts.layouts import Layout, Roles, assign_roles, choose_coalition
from forkhunt.protocols.bft.scripts.voting import Voting

# A search for a proposer seed meets about this many choices of one node in three.
_MAX_LEADER_HINTS: Final = 8
_MINIMAL_LAYOUTS: Final = (Layout.SMALL_SUBJECT, Layout.PIVOTAL_HELPER)
_LAYOUTS: Final = (*Layout, Layout.DRAWN, Layout.SMALL_SUBJECT, Layout.PIVOTAL_SUBJECT)

# The height, the round, and the nodes of which one should propose.
LeaderChoice = tuple[int, int, Nodes]


@lru_cache(maxsize=256)
def _get_roles(fields: tuple[tuple[str, int], ...]) -> Roles:
    return assign_roles(dict(fields))


def _set_fields(item: Item, **fields: int) -> Item:
    return structs.replace(
        item, fields={name: value for name, value in (item.fields | fields).items() if value}
    )


def _use_coalition(item: Item) -> Item:
    """Let the coalition sign the extra entries that honest nodes never would."""
    if item.kind == "entries":
        return _set_fields(item, signers=COALITION_SIGNERS)
    return structs.replace(item, children=tuple(map(_use_coalition, item.children)))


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
        random, setup, operations = sampler.random, script.setup, list(script.operations)
        if is_minimal_stake or "layout" not in setup.fields or random.random() < 0.4:
            setup = _set_fields(
                setup, layout=random.choice(_MINIMAL_LAYOUTS if is_minimal_stake else _LAYOUTS)
            )
        for name in ("role_seed", "seed"):
            if random.random() < (0.8 if setup.fields.get("layout") == Layout.SMALL_TOTAL else 0.25):
                setup = _set_fields(setup, **{name: random.getrandbits(30)})
        if random.random() < 0.2:
            operations = [_use_coalition(operation) for operation in operations]
        draw = random.random()
        if draw < 0.5:
            # Other nodes follow the subject's votes, and it does not learn that they did.
            rate = random.choice((0.3, 0.6, 1.0))
            for index, operation in reversed(list(enumerate(operations))):
                is_current = (
                    operation.kind in ("proposal", "votes")
                    and not {"height", "round", "is_nil"} & operation.fields.keys()
                )
                is_followed = any(each.kind == "certify" for each in operations[index + 1 : index + 2])
                if is_current and not is_followed and random.random() < rate:
                    operations.insert(
                        index + 1, _set_fields(Item("certify"), slot=operation.fields.get("slot", 0))
                    )
        elif draw < 0.65:
            index = random.choice((len(operations), random.randint(0, len(operations))))
            operations[index:index] = [
                grammar.generate_round_change(sampler),
                *grammar.generate_round(sampler, 1),
            ]
        elif draw < 0.75:
            index = random.randint(0, len(operations))
            operations[index:index] = random.choice(
                ([Item("wait")], [Item("decide")], grammar.generate_round(sampler, 0))
            )
        # A script that was found with the subject as the proposer seldom needs that.
        keeps_subject, keeps_hints = random.random() < 0.3, random.random() < 0.9
        hints = tuple(
            hint if keeps_subject else structs.replace(hint, fields=hint.fields | {"is_subject": 0})
            for hint in script.hints
            if keeps_hints
        )
        return Script(setup, tuple(operations), hints)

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

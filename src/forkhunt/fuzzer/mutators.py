"""Mutates scenarios. Every mutant keeps its cluster size, and an honest node of every build."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import assign_clients, generate_network, generate_seed
from forkhunt.fuzzer.node_rule_mutation import mutate_node_rule
from forkhunt.model.groups import sort_nodes
from forkhunt.model.scenario import (
    POWER_LOSSES,
    Crash,
    Edit,
    Nodes,
    Rule,
    Scenario,
    Submit,
    Suspend,
    replace_rule,
)
from forkhunt.model.upgrades import restrict_upgrades


class Mutator:
    """Applies a few random mutations at a time."""

    def __init__(self, generator: Generator) -> None:
        self._generator, self._random, self._protocol = generator, generator.random, generator.protocol
        weighted: Sequence[tuple[Callable[[Scenario], Scenario], int]] = (
            (self._mutate_payloads, 8),
            (self._mutate_rule, 6),
            (self._delete_rules, 3),
            (self._add_fault, 3),
            (self._add_attack, 3),
            (self._reassign_clients, 2),
            (self._change_network, 1),
            (self._split_crash, 1),
        )
        self._mutations, self._weights = zip(*weighted, strict=True)

    def mutate(self, parent: Scenario, *, keeps_timing: bool = False) -> Scenario:
        """Return a mutant. A new seed makes it unique, and the old one keeps its timing."""
        random, scenario = self._random, parent
        for mutation in random.choices(self._mutations, self._weights, k=random.choice((1, 1, 2, 3, 5))):
            scenario = (
                mutation(scenario)
                if len(scenario.rules) < tuning.MUTANT_RULE_LIMIT
                else self._delete_rules(scenario)
            )
        scenario = restrict_upgrades(scenario, self._generator.options.upgrades)
        if keeps_timing and scenario != parent:
            return scenario
        return structs.replace(scenario, seed=generate_seed(random))

    def _mutate_payloads(self, scenario: Scenario) -> Scenario:
        if self._generator.requests.has_requests:
            return self._generator.requests.mutate_request(scenario)
        return self._protocol.mutate_payloads(self._random, scenario)

    def _delete_rules(self, scenario: Scenario) -> Scenario:
        start = self._random.randint(0, len(scenario.rules))
        end = start + self._random.choice((1, 1, 2, 8))
        return structs.replace(scenario, rules=scenario.rules[:start] + scenario.rules[end:])

    def _add_fault(self, scenario: Scenario) -> Scenario:
        """Add a fault, usually where another rule acts, since faults matter most in combination."""
        scenario = self._generator.add_faults(scenario, 1)
        rule, neighbor = scenario.rules[-1], self._random.choice(scenario.rules)
        if rule.at.height is not None and neighbor.at.height is not None:
            at = structs.replace(rule.at, height=neighbor.at.height, round=neighbor.at.round)
            scenario = structs.replace(scenario, rules=(*scenario.rules[:-1], structs.replace(rule, at=at)))
        return scenario

    def _add_attack(self, scenario: Scenario) -> Scenario:
        if scenario.byzantine and self._random.random() < tuning.EVEN_PROBABILITY:
            return self._protocol.generate_forgery(self._random, scenario)
        return self._generator.add_schedule(scenario)

    def _reassign_clients(self, scenario: Scenario) -> Scenario:
        names = self._generator.names
        return assign_clients(self._random, scenario, names, self._random.choice([None, *names]))

    def _change_network(self, scenario: Scenario) -> Scenario:
        return structs.replace(scenario, network=generate_network(self._random))

    def _split_crash(self, scenario: Scenario) -> Scenario:
        """Precede a power loss with a process crash of the same nodes."""
        crashes = [rule for rule in scenario.rules if isinstance(rule, Crash) and rule.disk in POWER_LOSSES]
        if not crashes:
            return self._mutate_rule(scenario)
        faults = self._generator.create_fault_generator(scenario)
        process_crash = faults.generate_process_crash(self._random.choice(crashes))
        return structs.replace(scenario, rules=(*scenario.rules, process_crash))

    def _mutate_rule(self, scenario: Scenario) -> Scenario:
        indexes = [index for index, rule in enumerate(scenario.rules) if not isinstance(rule, Submit)]
        if not indexes:
            return scenario
        index = self._random.choice(indexes)
        return replace_rule(scenario, index, self._change_field(scenario, scenario.rules[index]))

    def _change_field(self, scenario: Scenario, rule: Rule) -> Rule:
        random, faults = self._random, self._generator.create_fault_generator(scenario)
        fixed_names = ("torn_writes",) if getattr(rule, "grace_ms", 0) else ("torn_writes", "grace_ms")
        name = random.choice([name for name in rule.__struct_fields__ if name not in fixed_names])
        if isinstance(rule, Edit | Suspend) and name not in ("at", "receivers", "duration_ms"):
            return mutate_node_rule(random, rule)
        value: Any = getattr(rule, name)
        if name == "at" and value.height is not None:
            field, limit = random.choice((("round", 2), ("skip", 4), ("height", scenario.heights)))
            value = structs.replace(value, **{field: random.randint(field == "height", limit)})
        elif name == "receivers" or (
            name == "nodes" and not (isinstance(rule, Crash) and rule.disk == "wipe")
        ):
            value = self._change_nodes(scenario, value or faults.generate_group())
        elif name in ("duration_ms", "delay_ms", "down_ms"):
            value = random.choice((value // 2, min(2 * value, 10_000), faults.generate_duration()))
        elif name == "grace_ms":
            value = random.choice((0, value // 2, 2 * value))
        elif name == "disk":
            value = random.choice(
                POWER_LOSSES if getattr(rule, "torn_writes", ()) else (*POWER_LOSSES, "cache")
            )
        return structs.replace(rule, **{name: value})

    def _change_nodes(self, scenario: Scenario, nodes: Nodes) -> Nodes:
        """Add or remove one node, or take another rule's group, which is likely at a boundary."""
        other = self._random.choice(scenario.rules)
        group: Nodes | None = getattr(other, "receivers", None) or getattr(other, "nodes", None)
        if group and self._random.random() < tuning.EVEN_PROBABILITY:
            return group
        return sort_nodes(set(nodes) ^ {self._random.randrange(len(scenario.clients))}) or nodes

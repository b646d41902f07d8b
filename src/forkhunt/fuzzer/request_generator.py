"""Generates and mutates the requests of a daemon's scenarios (journal/decisions/request-rules.md)."""

from collections.abc import Mapping, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.fuzzer import tuning
from forkhunt.model.description import Description
from forkhunt.model.requests import Request, RequestTemplate, Variable, get_request, list_rule_variables
from forkhunt.model.scenario import Match, Scenario, Submit, add_rules, replace_rule

# The mean time between the requests of a burst, on the daemon's clock. A write takes two or three latencies,
# so the first gaps make requests concurrent, and the last make them sequential.
_GAPS_MS: Final = (0, 20, 150, 150, 400)
_SEQUENCE_GAPS_MS: Final = (20, 60, 150, 150)
# Long enough for a daemon to answer a request during a sync, and for Go to run other goroutines.
_SYNC_TIMES_US: Final = (400, 400, 3000)
_BURST_SIZES: Final = (2, 4, 6, 8, 12, 20)
_VARIED_BURST_SIZES: Final = (6, 10, 16)
_MIX_SIZES: Final = (2, 3, 3, 4, 4, 6, 10)
_UNIFORM_PROBABILITY: Final = 1 / 3


def draw_value(random: Random, variable: Variable) -> str | int:
    """Return a rule's setting of `variable`. Early keys are the most popular, and limits the likeliest."""
    if variable.count is not None:
        # This approximates Zipf's law, whatever the count.
        return f"{variable.prefix}{int((variable.count + 1) ** random.random()) - 1}"
    if variable.min is not None and variable.max is not None:
        number = random.randint(variable.min, variable.max)
        return random.choice((variable.min, variable.max, variable.get_default(), *[number] * 3))
    return random.choice(variable.choices or variable.sizes or (variable.get_default(),))


class RequestGenerator:
    """Draws from the templates of all `descriptions`. A build that lacks one does not send it."""

    def __init__(self, random: Random, descriptions: Sequence[Description]) -> None:
        self._random = random
        self.templates: dict[str, RequestTemplate] = {}
        self._variables: dict[str, Variable] = {}
        for description in descriptions:
            self.templates |= description.requests
            self._variables |= description.variables
        self._weights = {
            name: template.weight for name, template in self.templates.items() if template.weight
        }
        self.has_requests = bool(self._weights)
        self.allows_single_node = self.has_requests and all(item.single_node for item in descriptions)

    def create_request(self, name: str, pinned: Mapping[str, str | int]) -> Request:
        """Return a request of template `name`, with random values for all but the `pinned` variables."""
        values = {}
        for key in list_rule_variables(self.templates, self._variables, name):
            variable = self._variables[key]
            value = pinned[key] if key in pinned else draw_value(self._random, variable)
            if value != variable.get_default():
                values[key] = value
        return Request(name, values)

    def _choose_mix(self) -> dict[str, int]:
        """Enable only some templates, so that each occurs often enough to meet the others."""
        mix = {name: self._weights[name] for name in self._sample_names(self._random.choice(_MIX_SIZES))}
        return mix if self._random.random() < tuning.EVEN_PROBABILITY else dict.fromkeys(mix, 1)

    def _sample_names(self, count: int) -> list[str]:
        """Return up to `count` different templates. A rare one is as likely to have a bug as a common one."""
        is_uniform = self._random.random() < _UNIFORM_PROBABILITY
        remaining, names = dict.fromkeys(self._weights, 1) if is_uniform else dict(self._weights), []
        for _ in range(min(len(remaining), count)):
            names += self._random.choices(list(remaining), list(remaining.values()))
            del remaining[names[-1]]
        return names

    def _pin_variables(self) -> dict[str, str | int]:
        """Give some variables one value throughout, so that requests meet on one key or revision."""
        random = self._random
        return {
            name: random.choice((variable.get_default(), draw_value(random, variable)))
            for name, variable in self._variables.items()
            if random.random() < tuning.EVEN_PROBABILITY
        }

    def _is_write(self, name: str) -> bool:
        return bool(self.templates[name].keys or self.templates[name].check)

    def _draw_names(self, mix: Mapping[str, int], count: int) -> list[str]:
        return self._random.choices(list(mix), list(mix.values()), k=count)

    def _add_burst(
        self,
        scenario: Scenario,
        at: Match,
        names: Sequence[str],
        pinned: Mapping[str, str | int],
        targets: Sequence[int] | None = None,
        gaps_ms: Sequence[int] = _GAPS_MS,
    ) -> Scenario:
        random, nodes = self._random, range(len(scenario.clients))
        targets = targets or random.choice((nodes, [random.choice(nodes)]))
        gap_ms, delay_ms, rules = random.choice(gaps_ms), 0, []
        for name in names:
            request = structs.replace(self.create_request(name, pinned), delay_ms=delay_ms)
            rules.append(Submit(at=at, node=random.choice(targets), transaction=request))
            delay_ms += random.randint(0, 2 * gap_ms)
        # Writes use up heights, and the run must go on after them.
        write_count = sum(map(self._is_write, names))
        return structs.replace(add_rules(scenario, rules), heights=scenario.heights + write_count)

    def add_workload(self, scenario: Scenario) -> Scenario:
        """Return `scenario` with bursts of requests, heights for their writes, and often a slow disk."""
        random, mix, pinned = self._random, self._choose_mix(), self._pin_variables()
        if scenario.genesis is not None and random.random() < tuning.EVEN_PROBABILITY:
            genesis = structs.replace(scenario.genesis, sync_us=random.choice(_SYNC_TIMES_US))
            scenario = structs.replace(scenario, genesis=genesis)
        for _ in range(random.choice((1, 1, 2, 3))):
            height = random.randint(
                min(2, scenario.heights), max(scenario.heights - 1, min(2, scenario.heights))
            )
            # A single node sends no message.
            at = Match(height) if len(scenario.clients) > 1 else Match(1, type="finalize")
            names = self._draw_names(mix, random.choice(_BURST_SIZES))
            # A recovery or a state transfer then has many kinds of state to restore.
            if random.random() < tuning.OCCASIONAL_PROBABILITY:
                names = self._sample_names(random.choice(_VARIED_BURST_SIZES))
            scenario = self._add_burst(scenario, at, names, pinned)
            if random.random() < tuning.EVEN_PROBABILITY:
                mix = self._choose_mix()
        return scenario

    def add_requests(self, scenario: Scenario, at: Match, nodes: Sequence[int] | None = None) -> Scenario:
        """Return `scenario` with a short burst at `at`, often of the templates that it already has."""
        used = [request.request for request in map(get_request, scenario.rules) if request]
        mix = dict.fromkeys((name for name in used if name in self._weights), 1)
        if not mix or self._random.random() < tuning.EVEN_PROBABILITY:
            mix = self._choose_mix()
        names = self._draw_names(mix, self._random.randint(1, 4))
        return self._add_burst(scenario, at, names, self._pin_variables(), nodes)

    def add_varied_requests(self, scenario: Scenario, at: Match, nodes: Sequence[int] | None) -> Scenario:
        """Return `scenario` with many different requests right at `at`. They cost far less than a run."""
        names = self._sample_names(self._random.choice(_VARIED_BURST_SIZES))
        return self._add_burst(scenario, at, names, self._pin_variables(), nodes, _GAPS_MS[:2])

    def add_sequence(self, scenario: Scenario, at: Match, nodes: Sequence[int]) -> Scenario:
        """Return `scenario` with a few requests at `at`, which mostly follow one another."""
        names = self._draw_names(self._choose_mix(), self._random.randint(2, 5))
        return self._add_burst(scenario, at, names, self._pin_variables(), nodes, _SEQUENCE_GAPS_MS)

    def add_writes(self, scenario: Scenario, at: Match) -> Scenario:
        """Return `scenario` with a burst at `at`, of the templates that change keys if there are any."""
        mix = {name: weight for name, weight in self._weights.items() if self._is_write(name)}
        return self._add_burst(scenario, at, self._draw_names(mix or self._weights, _BURST_SIZES[1]), {})

    def mutate_request(self, scenario: Scenario) -> Scenario:
        """Change one request's values, template, node or time, repeat it, or add others beside it."""
        random = self._random
        requests = [
            (index, rule, request)
            for index, rule in enumerate(scenario.rules)
            if isinstance(rule, Submit)
            and (request := get_request(rule))
            and request.request in self.templates
        ]
        if not requests:
            return self.add_workload(scenario)
        index, rule, request = random.choice(requests)
        node, delay_ms = random.randrange(len(scenario.clients)), request.delay_ms
        match random.choice(("values", "template", "node", "time", "repeat", "add")):
            case "add":
                return self.add_requests(scenario, rule.at)
            case "repeat":
                return add_rules(scenario, [structs.replace(rule, node=node)])
            case "node":
                rule = structs.replace(rule, node=node)
            case "time":
                delay_ms = max(0, delay_ms + random.choice((-1, 1)) * random.randint(1, max(_GAPS_MS)))
            case "template":
                request = self.create_request(next(iter(self._choose_mix())), request.variables)
            case _:
                request = self.create_request(request.request, {})
        request = structs.replace(request, delay_ms=delay_ms)
        return replace_rule(scenario, index, structs.replace(rule, transaction=request))

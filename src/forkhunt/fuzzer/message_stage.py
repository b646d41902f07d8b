"""The stage `messages`: sweeps the fields of a daemon's messages, and then edits them at random.

Units pass their surveys and the edits that they have tried on through the corpus. Each takes its edits at
random, so units that run at the same time seldom repeat one (journal/decisions/message-edits.md).
"""

import hashlib
from collections import Counter, defaultdict
from functools import cached_property, lru_cache
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.files.build_settings import split_build
from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.edit_generation import (
    SITUATION_COUNT,
    MessageField,
    create_survey_scenario,
    draw_edit,
    get_survey_node_count,
    list_sweep_edits,
    read_fields,
)
from forkhunt.fuzzer.header import generate_seed
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.build import Build
from forkhunt.model.campaign import MAX_BUILDS
from forkhunt.model.description import Description
from forkhunt.model.groups import shuffle_nodes, sort_nodes
from forkhunt.model.node_rules import format_edit_effect, list_effects
from forkhunt.model.scenario import Edit, Match, Observe, Record, Scenario, add_rules
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.runtimes.descriptions import get_description, has_slow_startup
from forkhunt.simulator.result import RunResult

# An edit that has changed no message gets a second run: a failure can have ended the first too early.
_MAX_ATTEMPT_COUNT: Final = 2
# For each variant. Beyond the first of each situation, a survey has random faults and requests.
_MAX_SURVEY_COUNT: Final = 32
_SURVEY_PROBABILITY: Final = 0.1


class _Survey(Record):
    """The `fields` that the last node sent in `scenario`, which ran for `duration_ms`."""

    variant: int
    index: int
    scenario: bytes
    duration_ms: int
    fields: tuple[MessageField, ...]


class _Attempts(Record):
    """The keys of the edits in one run. One that has changed a message occurs `_MAX_ATTEMPT_COUNT` times."""

    keys: tuple[str, ...]


class _Case(NamedTuple):
    key: str
    survey: _Survey
    field: MessageField
    edit: Edit


@lru_cache(maxsize=MAX_BUILDS)
def _compute_program_digest(build: Build) -> str:
    return hashlib.sha256(split_build(build)[0]).hexdigest()


class _Sweep:
    """The progress for the honest nodes of one build. The last of `clients` is the Byzantine node."""

    def __init__(self, unit: SearchUnit, clients: tuple[str, ...], variant_count: int) -> None:
        self.clients, self.variant_count, self._corpus = clients, variant_count, unit.corpus
        self._scope = [(name, unit.simulator.builds[name].digest) for name in clients]
        self.surveys = unit.corpus.list_records(_Survey, self._scope)
        records = unit.corpus.list_records(_Attempts, self._scope)
        self._attempt_counts = Counter(key for record in records for key in record.keys)
        self._cases: defaultdict[int, list[_Case]] = defaultdict(list)
        self._known_fields: set[tuple[int, str, str]] = set()
        # The plainest survey of a field has the shortest runs.
        for survey in sorted(self.surveys, key=lambda survey: survey.index):
            self._add_cases(survey)

    def _add_cases(self, survey: _Survey) -> None:
        for field in survey.fields:
            if (field_key := (survey.variant, field.channel, field.path)) not in self._known_fields:
                self._known_fields.add(field_key)
                for index, edit in list_sweep_edits(field):
                    text = repr((field_key, edit.operation, edit.value, edit.copy_count))
                    key = hashlib.blake2b(text.encode(), digest_size=6).hexdigest()
                    # A run with faults is longer, and often has only one receiver for a field.
                    self._cases[index + bool(survey.index)].append(_Case(key, survey, field, edit))

    def list_missing_surveys(self, count: int) -> list[tuple[int, int]]:
        """Return each variant and index below `count` that has no survey."""
        known = {(survey.variant, survey.index) for survey in self.surveys}
        keys = ((variant, index) for variant in range(self.variant_count) for index in range(count))
        return [key for key in keys if key not in known]

    def add_survey(self, survey: _Survey) -> None:
        self._corpus.add_record(self._scope, (survey.variant, survey.index), survey)
        self.surveys.append(survey)
        self._add_cases(survey)

    def list_next_cases(self) -> list[_Case]:
        """Return the cases of the first unfinished pass that have the fewest attempts."""
        for _, cases in sorted(self._cases.items()):
            least_count = min(self._attempt_counts[case.key] for case in cases)
            if least_count < _MAX_ATTEMPT_COUNT:
                return [case for case in cases if self._attempt_counts[case.key] == least_count]
        return []

    def add_attempts(self, keys: list[str]) -> None:
        self._attempt_counts.update(keys)
        counts = [(key, self._attempt_counts[key]) for key in keys]
        self._corpus.add_record(self._scope, counts, _Attempts(tuple(keys)))


def _list_senders(unit: SearchUnit) -> dict[str, Description]:
    descriptions = {
        name: get_description(runtime) for name, runtime in unit.simulator.origin.runtimes.items()
    }
    return {
        name: item for name, item in descriptions.items() if item is not None and item.messages is not None
    }


def has_message_stage(unit: SearchUnit) -> bool:
    """Test whether a build has a send function, and one node of a small cluster can be Byzantine."""
    if not (senders := _list_senders(unit)):
        return False
    protocol, node_count = unit.simulator.protocol, get_survey_node_count(unit.request.options.node_counts)
    weights = protocol.get_initial_weights(create_scenario(protocol, (min(senders),) * node_count))
    return weights[-1] <= protocol.get_fault_limit(sum(weights))


class MessageStage:
    """Its clusters have one Byzantine node, and honest nodes of one build."""

    def __init__(self, unit: SearchUnit) -> None:
        self._unit, self._protocol, self._options = unit, unit.simulator.protocol, unit.request.options
        self._generator = unit.create_generator("messages", self._options)
        self._random = self._generator.random

    @cached_property
    def _sweeps(self) -> list[_Sweep]:
        unit, senders = self._unit, _list_senders(self._unit)
        honest_count = get_survey_node_count(self._options.node_counts) - 1
        # Builds that differ only in their settings share a sweep.
        builds = sorted(unit.simulator.builds.items(), reverse=True)
        sweeps = []
        for name in sorted({_compute_program_digest(build): name for name, build in builds}.values()):
            sender = name if name in senders else min(senders)
            sweeps.append(_Sweep(unit, (*[name] * honest_count, sender), len(senders[sender].variants) or 1))
        return sweeps

    def run_iteration(self) -> None:
        """Run one survey, the next edits of the sweep, or random edits."""
        random = self._random
        sweep = random.choice(self._sweeps)
        cases = sweep.list_next_cases()
        missing = sweep.list_missing_surveys(SITUATION_COUNT)
        if not missing and not cases and random.random() < _SURVEY_PROBABILITY:
            missing = sweep.list_missing_surveys(_MAX_SURVEY_COUNT)
        if missing:
            lowest_index = min(index for _, index in missing)
            self._run_survey(sweep, *random.choice([key for key in missing if key[1] == lowest_index]))
            # A unit of such a daemon has one iteration, and starts before the others' surveys are stored.
            if has_slow_startup(self._unit.simulator.runtimes.values()) and (
                cases := sweep.list_next_cases()
            ):
                self._run_cases(sweep, cases)
        elif cases:
            self._run_cases(sweep, cases)
        elif surveys := [survey for survey in sweep.surveys if survey.fields]:
            self._run_scenario(self._draw_scenario(random.choice(surveys)))

    def _run_scenario(self, scenario: Scenario) -> RunResult:
        trial = self._unit.run_scenario(scenario)
        self._unit.counter.add_run(*trial, is_unique=False, is_small=True)
        return trial.result

    def _add_faults(self, scenario: Scenario) -> Scenario:
        generator = self._generator
        if generator.requests.has_requests and self._random.random() < tuning.EVEN_PROBABILITY:
            scenario = generator.requests.add_workload(scenario)
        return self._protocol.adapt_scenario(self._random, generator.add_faults(scenario, 2))

    def _run_survey(self, sweep: _Sweep, variant: int, index: int) -> None:
        heights = self._options.heights
        scenario = create_survey_scenario(
            self._random, self._protocol, sweep.clients, heights, variant, index
        )
        if index >= SITUATION_COUNT:
            scenario = self._add_faults(scenario)
        result = self._run_scenario(scenario)
        fields = read_fields(result.events)
        sweep.add_survey(_Survey(variant, index, encode_scenario(scenario), result.duration_ms, fields))

    def _add_edits(self, survey: _Survey, edits: list[Edit]) -> Scenario:
        """Return the scenario of `survey` with `edits` instead of its observation, for all of the run."""
        scenario = decode_scenario(survey.scenario, self._protocol)
        observation = next(rule for rule in scenario.rules if isinstance(rule, Observe))
        keys = {"at": observation.at, "nodes": observation.nodes, "duration_ms": 2 * survey.duration_ms}
        scenario = structs.replace(
            scenario, rules=tuple(rule for rule in scenario.rules if rule != observation)
        )
        return add_rules(scenario, (structs.replace(edit, **keys) for edit in edits))

    def _run_cases(self, sweep: _Sweep, cases: list[_Case]) -> None:
        """Try one edit on each receiver. A node that rejects its edit and disconnects hides no other."""
        random, survey = self._random, self._random.choice(cases).survey
        cases = [case for case in cases if case.survey is survey]
        random.shuffle(cases)
        chosen: dict[int | None, _Case] = {}
        for case in cases:
            receivers = shuffle_nodes(random, case.field.receivers or ())
            if free_receivers := [node for node in receivers if node not in chosen]:
                chosen[free_receivers[0]] = case
            elif not chosen:
                chosen[None] = case
                break
        edits = [
            structs.replace(case.edit, receivers=None if node is None else (node,))
            for node, case in chosen.items()
        ]
        effects = list_effects(self._run_scenario(self._add_edits(survey, edits)).events)
        counts = {
            case.key: _MAX_ATTEMPT_COUNT if format_edit_effect(case.edit) in effects else 1
            for case in chosen.values()
        }
        sweep.add_attempts(list(Counter(counts).elements()))

    def _draw_scenario(self, survey: _Survey) -> Scenario:
        """Edit a few fields, often of one kind of message, for some receivers and for a part of the run."""
        random = self._random
        by_message = defaultdict(list)
        for field in survey.fields:
            by_message[field.channel, field.path.partition(".")[0]].append(field)
        groups = random.choices(list(by_message.values()), k=random.choice((1, 1, 2, 3)))
        fields = [random.choice(random.choice(groups)) for _ in range(random.randint(len(groups), 4))]
        scenario = self._add_edits(survey, [draw_edit(random, field) for field in fields])
        nodes = shuffle_nodes(random, range(len(scenario.clients) - 1))
        receivers = sort_nodes(nodes[: random.randint(1, len(nodes))]) if fields[0].receivers else None
        rules = list(scenario.rules)
        for index in range(len(rules) - len(fields), len(rules)):
            changes: dict[str, object] = {"receivers": receivers}
            if rules[index].at == Match() and random.random() < tuning.EVEN_PROBABILITY:
                changes["at"] = Match(time_ms=random.randint(0, survey.duration_ms))
            if random.random() < tuning.EVEN_PROBABILITY:
                changes["duration_ms"] = random.randint(1, 3 * ROUND_MS)
            rules[index] = structs.replace(rules[index], **changes)
        scenario = structs.replace(scenario, rules=tuple(rules), seed=generate_seed(random))
        return self._add_faults(scenario) if random.random() < tuning.EVEN_PROBABILITY else scenario

"""Tries a description's requests without faults, so that a wrong one is an error before a campaign starts."""

from collections.abc import Iterable, Iterator
from random import Random
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.fuzzer.header import create_cluster
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.fuzzer.request_generator import RequestGenerator
from forkhunt.model.description import Description
from forkhunt.model.documents import FieldError
from forkhunt.model.events import ERROR_PREFIX, REPLY_PREFIX
from forkhunt.model.request_records import Checked
from forkhunt.model.requests import Request, RequestTemplate
from forkhunt.model.scenario import Match, Network, Scenario, Submit
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.lost_writes import list_checks
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator

_TRIAL_COUNT: Final = 4
# The first trials have the default values, so that all requests name the same keys.
_DEFAULT_TRIAL_COUNT: Final = 2
# A request can need the effect of another, so one that has failed is repeated after each of the others.
_MAX_REPEATED_COUNT: Final = 4
_START: Final = Match(type="finalize")
_HEIGHTS: Final = 3


class _Subject(NamedTuple):
    """One definition of a request, or of its check. Builds can share it, and it must work on one of them."""

    key: tuple[str, ...]
    definition: str


def _create_subject(name: str, template: RequestTemplate, *key: str) -> _Subject:
    return _Subject((name, *key), repr(template))


class _RequestTrials:
    def __init__(self, simulator: Simulator, node_count: int) -> None:
        self._simulator, self._node_count, self._random = simulator, node_count, Random(0)
        self._passed: set[_Subject] = set()
        self._failures: dict[_Subject, str] = {}

    def _create_scenario(self, client: str, trial: int) -> Scenario:
        protocol = self._simulator.protocol
        scenario = create_cluster(Random(trial), protocol, self._node_count, _HEIGHTS)
        return structs.replace(
            scenario,
            clients=(client,) * self._node_count,
            stakes=(1,) * self._node_count,
            network=Network(),
            genesis=protocol.generate_genesis(self._random, scenario) if trial else None,
        )

    def _run_requests(
        self, scenario: Scenario, description: Description, requests: Iterable[tuple[int, Request]]
    ) -> RunResult:
        """Send each request to its node, and record which templates and checks passed."""
        checks: list[tuple[str, Checked]] = []

        def read_checks(run: Run, result: RunResult) -> RunResult:
            checks.extend(list_checks(run.memory))
            return result

        rules = tuple(Submit(at=_START, node=node, transaction=item) for node, item in requests)
        result = self._simulator.run(structs.replace(scenario, rules=rules), observers=[read_checks])
        outcomes: list[tuple[tuple[str, ...], bool, str]] = [
            ((name,), prefix == REPLY_PREFIX, event.detail)
            for event in result.events
            for prefix in (REPLY_PREFIX, ERROR_PREFIX)
            if (name := event.name.removeprefix(prefix)) != event.name
        ]
        outcomes += [((name, "check"), check.outcome == "present", check.reply) for name, check in checks]
        for (name, *key), has_passed, detail in outcomes:
            subject = _create_subject(name, description.requests[name], *key)
            if has_passed:
                self._passed.add(subject)
            # After a failure of the daemon, the campaign has more to say than this. A wrong capture shows
            # only on the nodes that accept the request.
            elif not result.failures and (subject not in self._failures or "captures." in detail):
                self._failures[subject] = f"on build {scenario.clients[0]}, it got: {detail}"
        return result

    def _list_untested(self, description: Description, *key: str) -> Iterator[str]:
        for name, template in description.requests.items():
            # A template without weight is tried through those that use it.
            is_required = template.check is not None if key else template.weight and not template.may_fail
            if is_required and _create_subject(name, template, *key) not in self._passed:
                yield name

    def try_build(self, client: str, description: Description) -> None:
        """Send all requests to every node, until each has passed on this or another build."""
        generator = RequestGenerator(self._random, [description])
        gap_ms = ROUND_MS * self._simulator.runtimes[client].execution.time_scale // 5
        for trial in range(_TRIAL_COUNT):
            if not [*self._list_untested(description), *self._list_untested(description, "check")]:
                return
            requests = {
                name: generator.create_request(name, {}) if trial >= _DEFAULT_TRIAL_COUNT else Request(name)
                for name in description.requests
            }
            scenario = self._create_scenario(client, trial)
            failed = list(self._list_untested(description))[: _MAX_REPEATED_COUNT * bool(trial)]
            # A `before` can fail if its template has been sent already, so one trial omits those.
            names = [name for name in requests if description.requests[name].weight or trial != 1]
            order = self._random.sample(names, len(names))
            sequence = [
                (node, structs.replace(requests[name], delay_ms=(2 * index + (name != first)) * gap_ms))
                for index, first in enumerate(order)
                for name in dict.fromkeys((first, *failed))
                for node in range(self._node_count)
            ]
            events = self._run_requests(scenario, description, sequence).events
            # Later requests can have replaced a write, so it is sent alone, to a node that accepts it.
            for name in self._list_untested(description, "check"):
                nodes = [event.node for event in events if event.name == REPLY_PREFIX + name]
                if nodes:
                    self._run_requests(scenario, description, [(nodes[0], requests[name])])

    def raise_first_failure(self, descriptions: Iterable[Description]) -> None:
        """Raise `FieldError` for a request that never succeeded, or else for a check that never did."""
        subjects = (
            _create_subject(name, description.requests[name], *key)
            for key in ((), ("check",))
            for description in descriptions
            for name in self._list_untested(description, *key)
        )
        if subject := next((item for item in subjects if item in self._failures), None):
            problem = "never found the acknowledged write" if subject.key[1:] else "never succeeded"
            advice = "" if subject.key[1:] else ". If that is expected, set may_fail = true"
            reason = f"it {problem} in runs without faults; {self._failures[subject]}{advice}"
            raise FieldError(("daemon", "requests", *subject.key), reason)


def try_requests(simulator: Simulator, node_count: int) -> None:
    """Raise `FieldError` for a request, capture or check that works on none of the builds that share it."""
    trials, descriptions = _RequestTrials(simulator, node_count), []
    for client, runtime in simulator.runtimes.items():
        if (description := get_description(runtime)) and description.requests:
            descriptions.append(description)
            trials.try_build(client, description)
    trials.raise_first_failure(descriptions)

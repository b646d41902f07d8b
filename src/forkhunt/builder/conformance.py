"""Short scenarios that show whether a build is ready for a campaign."""

from collections.abc import Iterator, Mapping, Sequence
from random import Random
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.explain.wording import format_labels, format_violation
from forkhunt.model import abi
from forkhunt.model.build import Build
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Crash, Match, Rule, Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.segment import NO_RECEIVER
from forkhunt.observers.symptoms import compare_values
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.simulator.trace import TraceStep

CANDIDATE: Final = "candidate"

_NODE_COUNT: Final = 4
_HEIGHTS: Final = 6
_TRANSACTION_SEEDS: Final = range(1, 4)
# Far above any height or round of a short run without faults, and far below most hashes.
_MAX_HEADER_VALUE: Final = 0xFFFF


class CheckResult(NamedTuple):
    """A failed check has a `problem`, `advice` on what to fix, and the `scenario` that shows it."""

    name: str
    problem: str | None = None
    advice: str | None = None
    scenario: Scenario | None = None


class _Check(NamedTuple):
    name: str
    advice: str
    scenarios: Sequence[Scenario]


def check_build(protocol: Protocol, build: Build, references: Mapping[str, Build]) -> Iterator[CheckResult]:
    """Yield each check's result, up to the first failure. A build that does not load raises InputError."""
    if CANDIDATE in references and references[CANDIDATE].digest != build.digest:
        alias = f"{CANDIDATE}-{references[CANDIDATE].digest[:8]}"
        references = {alias if name == CANDIDATE else name: item for name, item in references.items()}
    builds = {**references, CANDIDATE: build}
    simulator = create_simulator(protocol, builds)
    yield CheckResult("loads")
    checks = _create_checks(protocol, sorted(references))
    for check in checks:
        for scenario in check.scenarios:
            if problem := _find_problem(simulator.run(scenario), scenario, protocol):
                yield CheckResult(check.name, problem, check.advice, scenario)
                return
        yield CheckResult(check.name)
    headers = _check_headers(simulator, checks[0].scenarios[0])
    yield headers
    if headers.problem is None:
        yield _check_determinism(simulator, create_simulator(protocol, builds), checks[-1].scenarios[-1])


def _create_scenario(protocol: Protocol, clients: Sequence[str], *rules: Rule) -> Scenario:
    return create_scenario(protocol, clients, stake=100, heights=_HEIGHTS, rules=rules)


def _add_transactions(protocol: Protocol, scenario: Scenario, seed: int) -> Scenario:
    random = Random(seed)
    scenario = structs.replace(scenario, seed=seed, genesis=protocol.generate_genesis(random, scenario))
    return protocol.generate_transactions(random, scenario)


def _create_checks(protocol: Protocol, reference_names: Sequence[str]) -> list[_Check]:
    alone = [CANDIDATE] * _NODE_COUNT
    # With half of the stake on each side, no height is finalized unless each accepts the other's votes.
    mixed = _create_scenario(protocol, [name for other in reference_names for name in (CANDIDATE, other)])
    crash = Crash(at=Match(height=2, type="finalize"), nodes=(0,), down_ms=1000)
    return [
        _Check(
            "follows the ABI",
            "Compare its records with spec/abi.md, and its build flags with docs/adding-a-client.md.",
            [_create_scenario(protocol, alone)],
        ),
        _Check(
            "finalizes with the reference clients",
            "Compare its encodings, signatures and ledger with the protocol's test vectors.",
            [mixed, *(_add_transactions(protocol, mixed, seed) for seed in _TRANSACTION_SEEDS)],
        ),
        _Check(
            "survives a restart",
            "Sync each decision before reporting it, reload the files at the start, and catch up from peers.",
            [
                _create_scenario(protocol, alone, structs.replace(crash, nodes=tuple(range(_NODE_COUNT)))),
                structs.replace(mixed, rules=(crash,)),
            ],
        ),
    ]


def _find_problem(result: RunResult, scenario: Scenario, protocol: Protocol) -> str | None:
    if result.failures:
        failure = result.failures[0]
        return f"node {failure.node} ({failure.client}) failed at {failure.time_ms} ms: {failure.message}"
    if result.contradictions:
        report = result.contradictions[0]
        return f"node {report.node} ({report.client}) finalized two values at height {report.height}"
    if result.violations:
        return format_violation(result.violations[0])
    if result.divergences:
        height, (left, right, *_) = result.divergences[0]
        difference = format_labels(compare_values(protocol, left, right))
        sides = " and ".join("/".join(side.clients) for side in (left, right))
        return f"{sides} differ at height {height}: {difference}"
    if result.ending != "finished":
        node, height = min(result.finalized_heights.items(), key=lambda item: item[1])
        return f"node {node} ({scenario.clients[node]}) finalized {height} of {scenario.heights} heights"
    return None


def _find_header_problem(protocol: Protocol, messages: Sequence[bytes]) -> str | None:
    layout = protocol.header_layout
    heights = set()
    for message in messages:
        if len(message) < layout.size:
            return f"a message has {len(message)} bytes, but the header needs {layout.size}"
        code, height, round_number = layout.decode_header(message)
        if code not in protocol.message_types.values():
            return f"a message has the type {code} at offset {layout.type_offset}, which message_types lacks"
        if max(height, round_number) > _MAX_HEADER_VALUE:
            return (
                f"a message has the height {height} at offset {layout.height_offset} and the round "
                f"{round_number} at offset {layout.round_offset}; expected at most {_MAX_HEADER_VALUE}"
            )
        heights.add(height)
    if len(heights) == 1:
        return f"every message has the height {heights.pop()} at offset {layout.height_offset}"
    return None


def _check_headers(simulator: Simulator, scenario: Scenario) -> CheckResult:
    """Rules select messages by their headers, so with wrong ones a campaign injects few of its faults."""
    name = "sends valid headers"
    steps: list[TraceStep] = []
    simulator.run(scenario, on_step=steps.append)
    messages = [
        payload
        for step in steps
        for kind, receiver, payload in step.outputs
        if kind == abi.SEND and receiver != NO_RECEIVER
    ]
    if problem := _find_header_problem(simulator.protocol, messages):
        advice = "Compare its messages with header_layout and message_types of the protocol's plug-in."
        return CheckResult(name, problem, advice, scenario)
    return CheckResult(name)


def _check_determinism(used: Simulator, fresh: Simulator, scenario: Scenario) -> CheckResult:
    digests = {simulator.run(scenario).trace_digest for simulator in (used, used, fresh)}
    if len(digests) == 1:
        return CheckResult("is deterministic")
    return CheckResult(
        "is deterministic",
        f"3 runs of one scenario gave {len(digests)} different trace digests",
        "Read the time and randomness only through system calls, and synchronize all threads.",
        scenario,
    )

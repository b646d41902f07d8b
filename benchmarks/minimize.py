"""Core-seconds and memory to minimize a 64-node run of 2 million events with 3,000 atoms of noise.

Usage: python benchmarks/minimize.py --seeds 101 102 103 [--ddmin-cap 300] [--jobs 1]

Each case spreads a witness's nodes over 64, moves it to the end of a long run, and adds noise.
"analysis" is a worker's whole task: a replay of the hit, minimization, and the signature.
"shrinking" is minimization alone, which is compared with ddmin without its assertion replays.
"""

import argparse
import resource
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from itertools import product
from random import Random
from typing import Any, NamedTuple

from msgspec import structs
from seeded_bugs import build_bugs, load_simulator

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.faults import FaultGenerator
from forkhunt.model.finding import Reproduction
from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes
from forkhunt.model.scenario import MAX_NODES, Crash, Rule, Scenario, Submit, count_atoms
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.observers.leaders import observe_leaders
from forkhunt.protocols.nerova.inputs.genesis import get_genesis
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction, create_submit
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.analysis import analyze_hit
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.replay.reproduction import create_reproduction

HEIGHT = 256
NOISE_ATOM_COUNT = 3000
MIN_EVENT_COUNT = 2_000_000
MAX_ATTEMPT_COUNT = 30
# Witnesses use the first accounts, and the noise uses the others.
NOISE_ACCOUNTS = range(8, 200)
COHORT_STAKE = 100_000
# Any other case is the name of a seeded bug, whose witness it uses.
BUGS_BY_CASE = {
    "late": "closed-account-revived",
    "spread": "compaction-drops-reopened-account",
    "schedule": "lock-round-zero",
}


class Workload(NamedTuple):
    bug: str
    witness: Scenario
    candidate: Reproduction


class Measurement(NamedTuple):
    seconds: float
    description: str


def list_spread_rules() -> tuple[Rule, ...]:
    """Pass funds through accounts that do not exist before, then close the last one and pay it again."""
    transactions = {
        40: Transaction("account:0", steps=(BatchStep(target="new:0", amount=1000),)),
        110: Transaction("new:0", steps=(BatchStep(target="new:1", amount=500),)),
        170: Transaction("new:1", steps=(BatchStep(target="new:2", amount=200),)),
        230: Transaction("new:2", steps=(BatchStep("close"),)),
        245: Transaction("new:1", steps=(BatchStep(target="new:2"),)),
    }
    return tuple(create_submit(height, 0, transaction) for height, transaction in transactions.items())


def delay_witness(witness: Scenario, offset: int) -> Scenario:
    """Move everything `offset` heights later."""

    def delay_rule(rule: Rule) -> Rule:
        if isinstance(rule, Submit) and rule.at.height is None:
            return create_submit(offset + 1, rule.node, rule.transaction)
        height = None if rule.at.height is None else rule.at.height + offset
        return structs.replace(rule, at=structs.replace(rule.at, height=height))

    genesis = get_genesis(witness)
    proposers = tuple(structs.replace(choice, height=choice.height + offset) for choice in genesis.proposers)
    return structs.replace(
        witness,
        heights=witness.heights + offset,
        genesis=structs.replace(genesis, proposers=proposers),
        rules=tuple(map(delay_rule, witness.rules)),
    )


def expand_witness(random: Random, witness: Scenario) -> Scenario:
    """Replace each node with a cohort of nodes that share its stake by Zipf's law."""
    size = len(witness.clients)
    order = [*range(size), *shuffle_nodes(random, range(size, MAX_NODES))]
    cohorts = [order[node::size] for node in range(size)]
    clients, stakes = [""] * MAX_NODES, [0] * MAX_NODES
    for cohort, client, stake in zip(cohorts, witness.clients, witness.stakes, strict=True):
        shares = [1 / (rank + 1) for rank in range(len(cohort))]
        for node, share in zip(cohort, shares, strict=True):
            clients[node], stakes[node] = client, int(stake * COHORT_STAKE * share / sum(shares))

    def expand_group(group: Sequence[int] | None) -> Any:
        return None if group is None else sort_nodes(node for index in group for node in cohorts[index])

    def expand_rule(rule: Rule) -> Rule:
        if isinstance(rule, Submit):
            return rule
        groups = {
            name: expand_group(getattr(rule, name)) for name in ("nodes", "receivers") if hasattr(rule, name)
        }
        return structs.replace(
            rule, at=structs.replace(rule.at, senders=expand_group(rule.at.senders)), **groups
        )

    genesis = get_genesis(witness)
    proposers = tuple(
        structs.replace(choice, nodes=expand_group(choice.nodes)) for choice in genesis.proposers
    )
    return structs.replace(
        witness,
        seed=random.getrandbits(63),
        clients=tuple(clients),
        stakes=tuple(stakes),
        byzantine=expand_group(witness.byzantine),
        genesis=structs.replace(genesis, proposers=proposers, account_count=NOISE_ACCOUNTS.stop),
        rules=tuple(map(expand_rule, witness.rules)),
    )


def generate_transfer(random: Random, scenario: Scenario) -> Rule:
    """Return a payment between accounts of which a few are far busier than the rest."""
    weights = [1 / (rank + 1) for rank in range(len(NOISE_ACCOUNTS))]
    sender, target = (f"account:{number}" for number in random.choices(NOISE_ACCOUNTS, weights, k=2))
    step = BatchStep(
        target=f"new:{random.randrange(10, 100)}" if random.random() < 0.1 else target,
        amount="balance+1" if random.random() < 0.05 else random.randint(1, 500),
    )
    transaction = Transaction(sender, fee=random.randrange(20), memo_size=random.randrange(64), steps=(step,))
    return create_submit(random.randint(1, HEIGHT), random.choice(get_honest_nodes(scenario)), transaction)


def add_noise(random: Random, simulator: Simulator, scenario: Scenario) -> Scenario:
    """Add transfers and the fuzzer's own faults, about half of the atoms each, at every height."""
    faults = FaultGenerator(random, simulator.protocol, scenario)
    noise = [generate_transfer(random, scenario) for _ in range(NOISE_ATOM_COUNT // 2)]
    while count_atoms(noise) < NOISE_ATOM_COUNT:
        rule = random.choice(faults.kinds)()
        # Crashes of whole quorums would use up the atoms in a few rules.
        noise.append(structs.replace(rule, nodes=rule.nodes[-3:]) if isinstance(rule, Crash) else rule)
    # The sort is stable, so the witness's rules keep their order.
    rules = sorted([*scenario.rules, *noise], key=lambda rule: rule.at.height or 0)
    return structs.replace(scenario, rules=tuple(rules))


def create_workload(case: str, seed: int) -> Workload | None:
    """Draw noise until the run diverges first at HEIGHT, since noise can also mask the cause."""
    bug = BUGS_BY_CASE.get(case, case)
    simulator, random = load_simulator(bug), Random(f"{case} {seed}")
    witness = load_scenario(CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml")
    witness = delay_witness(witness, HEIGHT - simulator.run(witness).divergences[0].height)
    if case == "spread":
        witness = structs.replace(witness, rules=list_spread_rules())
    for _ in range(MAX_ATTEMPT_COUNT):
        scenario = add_noise(random, simulator, expand_witness(random, witness))
        result = simulator.run(scenario)
        if [divergence.height for divergence in result.divergences[:1]] == [HEIGHT]:
            assert result.event_count >= MIN_EVENT_COUNT, f"the run has only {result.event_count} events"
            return Workload(bug, witness, create_reproduction(scenario, result, result.divergences[0]))
    return None


def list_atoms(scenario: Scenario) -> Iterator[Rule]:
    for rule in scenario.rules:
        if isinstance(rule, Crash):
            yield from (structs.replace(rule, nodes=(node,)) for node in rule.nodes)
        else:
            yield rule


def is_diverging(simulator: Simulator, scenario: Scenario, atoms: Sequence[Rule]) -> bool:
    return simulator.run(structs.replace(scenario, rules=tuple(atoms))).get_divergence(HEIGHT) is not None


def measure_shrinking(workload: Workload) -> float:
    simulator = load_simulator(workload.bug)
    scenario = decode_scenario(workload.candidate.scenario, simulator.protocol)
    result = simulator.run(scenario, observers=[observe_leaders])
    start = time.process_time()
    Minimizer(DivergenceGoal(simulator, Hit(scenario, result, result.divergences[0]))).minimize()
    return time.process_time() - start


def measure_analysis(workload: Workload) -> Measurement:
    simulator = load_simulator(workload.bug)
    start = time.process_time()
    analysis = LocalEngine(simulator).analyze(workload.candidate, ())
    seconds, peak_mib = time.process_time() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    event_count = simulator.executed_event_count
    assert analysis.minimized and analysis.cause, "the run does not reproduce"
    minimal = decode_scenario(analysis.minimized.scenario, simulator.protocol)
    atoms = list(list_atoms(minimal))
    result = simulator.run(workload.witness)
    expected = analyze_hit(simulator, Hit(workload.witness, result, result.divergences[0]), ()).cause
    checks = {
        "height": is_diverging(simulator, minimal, atoms) and analysis.minimized.height == HEIGHT,
        # Only one bug is planted, so the cause is the same if clean builds agree.
        "cause": not is_diverging(load_simulator("clean"), minimal, atoms),
        "culprit": expected is not None and analysis.cause.clients == expected.clients,
        "size": len(atoms) <= 2 * count_atoms(workload.witness.rules),
        "1-minimal": not any(
            is_diverging(simulator, minimal, atoms[:index] + atoms[index + 1 :])
            for index in range(len(atoms))
        ),
    }
    failed = [name for name, has_passed in checks.items() if not has_passed]
    return Measurement(
        seconds,
        f"{peak_mib} MiB, {event_count} events executed; {len(atoms)} atoms "
        f"(witness {count_atoms(workload.witness.rules)}), {len(minimal.clients)} nodes; "
        f"failed checks: {failed or 'none'}",
    )


def measure_ddmin(workload: Workload, cap_seconds: float) -> tuple[Measurement, float]:
    """Run picire with its defaults, and also return the seconds of its assertion replays.

    Its test is the laxest possible: any divergence at HEIGHT.
    """
    import picire

    simulator = load_simulator(workload.bug)
    scenario = decode_scenario(workload.candidate.scenario, simulator.protocol)
    atoms = list(list_atoms(scenario))
    start, sizes, run_count, assertion_seconds = time.process_time(), [len(atoms)], 0, 0.0

    def test_subset(indexes: list[int], config_id: tuple[str, ...]) -> picire.Outcome:
        nonlocal run_count, assertion_seconds
        run_start = time.process_time()
        if run_start - start > cap_seconds:
            raise TimeoutError
        run_count += 1
        if not is_diverging(simulator, scenario, [atoms[index] for index in indexes]):
            return picire.Outcome.PASS
        if "assert" in config_id:
            assertion_seconds += time.process_time() - run_start
        sizes.append(len(indexes))
        return picire.Outcome.FAIL

    try:
        picire.DD(test_subset)(list(range(len(atoms))))
        state = "finished"
    except TimeoutError:
        state = "stopped at the cap"
    description = f"{state}, {run_count} runs, {min(sizes)} atoms"
    return Measurement(time.process_time() - start, description), assertion_seconds


def run_trial(ddmin_cap: float | None, trial: tuple[int, str]) -> str:
    seed, case = trial
    # A fresh process for each step keeps the others out of its peak memory and its caches.
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        workload = pool.submit(create_workload, case, seed).result()
        if workload is None:
            return f"{case} seed {seed}: noise masked the cause in {MAX_ATTEMPT_COUNT} attempts"
        analysis = pool.submit(measure_analysis, workload).result()
        shrinking_seconds = pool.submit(measure_shrinking, workload).result()
        candidate = workload.candidate
        lines = [
            f"{case} seed {seed}: {candidate.atom_count} atoms, {candidate.event_count} events",
            f"analysis {analysis.seconds:.1f} core-s: {analysis.description}",
            f"shrinking {shrinking_seconds:.2f} core-s",
        ]
        if ddmin_cap:
            ddmin, assertion_seconds = pool.submit(measure_ddmin, workload, ddmin_cap).result()
            net_seconds = ddmin.seconds - assertion_seconds
            lines += [
                f"ddmin {ddmin.seconds:.0f} core-s, {net_seconds:.0f} without replays: {ddmin.description}",
                f"speedup: shrinking {net_seconds / shrinking_seconds:.1f}, "
                f"analysis {ddmin.seconds / analysis.seconds:.1f}",
            ]
    return "\n  ".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=list(BUGS_BY_CASE), help="or names of seeded bugs")
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--ddmin-cap", type=float, help="also time ddmin, for at most these core-seconds")
    parser.add_argument("--jobs", type=int, default=1, help="trials that run at once")
    arguments = parser.parse_args()
    build_bugs("clean", [])
    for bug in (BUGS_BY_CASE.get(case, case) for case in arguments.cases):
        build_bugs(bug, [bug])
    with ThreadPoolExecutor(arguments.jobs) as pool:
        trials = product(arguments.seeds, arguments.cases)
        for report in pool.map(partial(run_trial, arguments.ddmin_cap), trials):
            print(report, flush=True)


if __name__ == "__main__":
    main()

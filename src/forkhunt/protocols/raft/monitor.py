"""Runs the checks of Raft's safety rules, and describes their failures."""

from typing import Final, cast

import numpy as np

from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import EQUIVOCATION, NO_HEIGHT, StepLog, Violation
from forkhunt.protocols.raft import commands
from forkhunt.protocols.raft.genesis import get_voters
from forkhunt.protocols.raft.safety_rules import ALWAYS, MEMBER, RULE_NAMES, SOMETIMES, check_steps
from forkhunt.simulator.memory import create_argument_view
from forkhunt.simulator.step_log import KernelStepLog

_DETAILS: Final = {
    EQUIVOCATION: "vote for node {expected} and node {actual}",
    "term_order": "vote or acknowledgement in term {actual}, after one in term {expected}",
    "vote_restriction": "vote for a log up to index {actual}, without its acknowledged entry {expected}",
    "durability": "its log ends at index {actual}, without entry {expected}, which it had confirmed",
    "election_quorum": "append without the votes of a majority",
    "commit_quorum": "it applied index {actual}, but can know only index {expected} to be committed",
}


def _list_changed_nodes(scenario: Scenario) -> list[int]:
    nodes = []
    for _, rule in commands.list_submit_rules(scenario):
        if isinstance(rule.transaction, commands.Change):
            nodes.append(rule.transaction.node)
        elif isinstance(rule.transaction, commands.Joint):
            nodes += (node for node, _ in rule.transaction.changes)
    return nodes


def find_violations(scenario: Scenario, log: StepLog) -> list[Violation]:
    """Return the first violation of each client and rule, in time order. Its `round` is a term."""
    kernel_log, members = cast("KernelStepLog", log), np.zeros(len(scenario.clients), MEMBER)
    members["is_voter"][list(get_voters(scenario))] = ALWAYS
    members["is_voter"][_list_changed_nodes(scenario)] = SOMETIMES
    check_steps(kernel_log.memory.states, create_argument_view(members))
    failures = members["failures"]
    positions = np.argwhere(failures["has_failed"]).tolist()
    violations: dict[tuple[str, str], Violation] = {}
    for node, rule_code in sorted(positions, key=lambda position: failures["step_index"][*position]):
        _, step_index, term, actual, expected, is_after_restart = failures[node, rule_code].tolist()
        step, rule = kernel_log.memory.steps[step_index], RULE_NAMES[rule_code]
        client = kernel_log.client_names[step["client"]]
        if node in log.honest_nodes and (client, rule) not in violations:
            violations[client, rule] = Violation(
                node=node,
                client=client,
                rule=rule,
                height=NO_HEIGHT,
                round=term,
                step_index=step_index,
                time_ms=int(step["time"]),
                variant="after a restart" * is_after_restart,
                detail=_DETAILS[rule].format(actual=actual, expected=expected),
                other_suspects=kernel_log.list_earlier_clients(step_index) * is_after_restart,
            )
    return list(violations.values())

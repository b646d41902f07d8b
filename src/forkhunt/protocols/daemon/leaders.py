"""The rule that a term has at most one leader, checked on the lines that `log.leader` matches."""

from forkhunt.model import segment
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import NO_HEIGHT, StepLog, Violation


def find_second_leader(scenario: Scenario, log: StepLog) -> list[Violation]:
    """Return the first election of a second leader in one term. Any voter can be at fault."""
    if len(log.honest_nodes) < len(scenario.clients):
        return []
    leaders: dict[int, int] = {}
    for step, message in log.list_sends(segment.LEADER_TYPE):
        term = int.from_bytes(message[segment.ROUND_OFFSET : segment.HEIGHT_OFFSET], "little")
        if leaders.setdefault(term, step.node) != step.node:
            violation = Violation(
                node=step.node,
                client=step.client,
                rule="single_leader",
                height=NO_HEIGHT,
                round=term,
                step_index=step.step_index,
                time_ms=step.time_ms,
                detail=f"it became the leader, as node {leaders[term]} had in the same term",
                other_suspects=tuple(sorted(set(scenario.clients) - {step.client})),
            )
            return [violation]
    return []

"""Minimizes the scenario of a blocking report."""

from msgspec import structs

from forkhunt.model.finding import Report
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.triggers import create_trigger, describe_scenario
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.minimize.goals import Goal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.reports import (
    find_reported_deviation,
    is_report_shown,
    list_stall_references,
    run_report_scenario,
)
from forkhunt.triage.stalls import attribute_stall, exceeds_fault_budget, is_stalled


class _ReportGoal(Goal):
    """The same report. A stall must still need its suspects, and a deviation keeps its majority."""

    def __init__(self, simulator: Simulator, scenario: Scenario, report: Report) -> None:
        super().__init__(simulator, scenario, simulator.run(scenario), scenario.heights)
        self._report, self._needs_majority = report, False
        self.adopted: list[tuple[Scenario, RunResult]] = []

    def adopt_scenario(self, scenario: Scenario) -> bool:
        simulator, report = self.simulator, self._report
        result = run_report_scenario(simulator, scenario, report)
        if not is_report_shown(scenario, result, report):
            return False
        if deviation := find_reported_deviation(scenario, result, report):
            if self._needs_majority and not deviation.is_minority:
                return False
            self._needs_majority = deviation.is_minority
        if report.is_attributed:
            references = list_stall_references(simulator, scenario, report)
            endings = (simulator.run(reference).ending for reference in references)
            is_excused = not is_stalled(result) or exceeds_fault_budget(simulator.protocol, scenario)
            if is_excused or (references and "finished" not in endings):
                return False
        self.scenario, self.result = scenario, result
        self.adopted.append((scenario, result))
        return True


def _select_attributed(goal: _ReportGoal, report: Report) -> Scenario | None:
    """Return a late scenario that passes the full test: a single reference run can finish by chance."""
    step = max(1, len(goal.adopted) // tuning.STALL_FALLBACK_COUNT)
    for scenario, result in take_within_work(
        goal.adopted[::-step][: tuning.STALL_FALLBACK_COUNT], goal.max_work
    ):
        suspects = attribute_stall(goal.simulator, scenario, result).suspects
        if not set(suspects).isdisjoint(report.named_clients):
            return scenario
    return None


def minimize_report(simulator: Simulator, report: Report) -> Report:
    """Return `report` with a `minimized_scenario`, which is its own if no smaller one shows it."""
    scenario = decode_scenario(report.scenario, simulator.protocol)
    goal = _ReportGoal(simulator, scenario, report)
    # No single run shows nondeterminism, so its goal is never met.
    if goal.adopt_scenario(scenario):
        # A report has no height, so the shortest run that shows it stands for one.
        lengths = (1 << exponent for exponent in range((scenario.heights - 1).bit_length()))
        for heights in take_within_work(lengths, goal.max_work):
            if goal.adopt_scenario(structs.replace(scenario, heights=heights)):
                goal.height = heights
                break
        Minimizer(goal).minimize()
        scenario = (_select_attributed(goal, report) or scenario) if report.is_attributed else goal.scenario
    trigger = create_trigger(describe_scenario(simulator.protocol, scenario))
    return structs.replace(report, minimized_scenario=encode_scenario(scenario), trigger=trigger)

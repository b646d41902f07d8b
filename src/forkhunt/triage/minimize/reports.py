"""Minimizes the scenario of a blocking report."""

from msgspec import structs

from forkhunt.model.finding import Report
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.minimize.goals import Goal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.reports import is_report_shown, run_report_scenario
from forkhunt.triage.stalls import attribute_stall, is_stalled
from forkhunt.triage.substitution import substitute_client


class _ReportGoal(Goal):
    """The same report. A stall must also still need the client that it names."""

    def __init__(self, simulator: Simulator, scenario: Scenario, report: Report) -> None:
        super().__init__(simulator, scenario, simulator.run(scenario), scenario.heights)
        self._report = report

    def adopt_scenario(self, scenario: Scenario) -> bool:
        simulator, report = self.simulator, self._report
        result = run_report_scenario(simulator, scenario, report)
        if not is_report_shown(scenario, result, report):
            return False
        if report.is_attributed and report.client is not None:
            others = (name for name in simulator.client_names if name != report.client)
            references = (substitute_client(scenario, report.client, name) for name in others)
            if not is_stalled(result) or all(simulator.run(each).ending != "finished" for each in references):
                return False
        self.scenario, self.result = scenario, result
        return True


def minimize_report(simulator: Simulator, report: Report) -> Report:
    """Return `report` with a `minimized_scenario`, which is its own if no smaller one shows it."""
    scenario = decode_scenario(report.scenario, simulator.protocol)
    goal = _ReportGoal(simulator, scenario, report)
    # No single run shows nondeterminism, so its goal is never met.
    if goal.adopt_scenario(scenario):
        # A report has no height, so the shortest run that shows it stands for one.
        for heights in (1 << exponent for exponent in range((scenario.heights - 1).bit_length())):
            if goal.adopt_scenario(structs.replace(scenario, heights=heights)):
                goal.height = heights
                break
        Minimizer(goal).minimize()
        # A single reference run can finish by chance, so the result gets the full test.
        if (
            not report.is_attributed
            or attribute_stall(simulator, goal.scenario, goal.result) == report.client
        ):
            scenario = goal.scenario
    return structs.replace(report, minimized_scenario=encode_scenario(scenario))

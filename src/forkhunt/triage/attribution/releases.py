"""Attribution from outside the builds, refined from inside where a client has comparable releases."""

from msgspec import structs

from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import can_represent
from forkhunt.model.violation import Violation
from forkhunt.observers.input_traces.variation import NodeVariation
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.black_box import BlackBoxAttribution, create_rule_cause
from forkhunt.triage.attribution.white_box import WhiteBoxAttribution
from forkhunt.triage.causes.differences import find_last_difference
from forkhunt.triage.causes.inspector import get_inspectors


class ReleaseAttribution(BlackBoxAttribution):
    """Only releases of one client are comparable, so outside evidence must name that client first."""

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        if violation := self._choose_violation(simulator, minimal, suspect):
            cause = create_rule_cause(simulator, minimal, violation)
            return structs.replace(
                cause, locations=self._locate_violation(simulator, minimal, violation, cause)
            )
        client = suspect or list_symptoms(simulator.protocol, minimal.divergence)[0].side.clients[0]
        if inspector := get_inspectors(simulator).get(client):
            return WhiteBoxAttribution(inspector, self._known_causes).diagnose_hit(
                simulator, minimal, suspect
            )
        return super().diagnose_hit(simulator, minimal, suspect)

    def _locate_violation(
        self, simulator: Simulator, minimal: Hit, violation: Violation, cause: Cause
    ) -> tuple[CauseLocation, ...]:
        """Compare the releases at `violation`. Their first difference can be that of any other change."""
        for known in self._known_causes:
            if (
                known.locations
                and known.hit_classes
                and known.isolation >= cause.isolation
                and can_represent(known, cause)
            ):
                return known.locations
        if (inspector := get_inspectors(simulator).get(violation.client)) is None:
            return ()
        for trace in NodeVariation(simulator, minimal.scenario, violation.node, violation.time_ms).traces[
            -1:
        ]:
            if difference := find_last_difference(inspector.replayers, trace):
                return inspector.diagnose_difference(simulator, minimal.scenario, difference).locations
        # The fault precedes the node's last restart.
        return WhiteBoxAttribution(inspector, ()).diagnose_hit(simulator, minimal, violation.client).locations

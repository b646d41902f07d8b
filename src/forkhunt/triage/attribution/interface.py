"""What the duplicate test and the analysis need from a source of evidence."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

from forkhunt.model.finding import Cause
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.minimize.goals import DivergenceGoal


class Classification(NamedTuple):
    """The known `cause` of a hit, or of a part of it, and the class of each part that is left.

    `unexplained` gives the suspected client by class. Hits of one class look alike before minimization.
    With a `distance`, as in `DuplicateHits`, the hit only resembles `cause`, and has one class.
    """

    cause: Cause | None
    unexplained: Mapping[str, str | None]
    distance: int = 0


class Attribution(Protocol):
    """Evidence for one set of builds and known causes. `simulator` is always the one that ran the hit."""

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        """Test `hit` against the known causes, without minimizing it."""

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        """Return a goal under which `hit` cannot be minimized to another cause."""

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        """Return the cause of `minimal`. If there are several, prefer one in the build of `suspect`."""

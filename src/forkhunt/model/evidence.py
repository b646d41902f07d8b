"""What the inside of a build shows about a cause (docs/triage.md)."""

from typing import Final, Literal

from forkhunt.model.behavior import Behavior
from forkhunt.model.scenario import Record

# Where the suspect first differs: in a finalized value, in consensus, as it restarts, or in a file.
DifferenceKind = Literal["execution", "consensus", "recovery", "storage"]
# An intervention that changes at most this many passing tapes is exact.
MAX_EXACT_BROKEN_COUNT: Final = 3


class CauseLocation(Record, omit_defaults=False):
    """`file` and `line` are None without debug information.

    With `is_reference`, this is another client's code that does what the suspect does not.
    """

    client: str
    function: str
    file: str | None
    line: int | None
    confidence: Literal["high", "medium", "low"]
    is_reference: bool = False


class Intervention(Record):
    """`switches` of the build of `client` remove a difference, and change `broken_count` passing tapes.

    A local one is set only during the step that differs, so it finds the decision and not the fault.
    """

    client: str
    switches: tuple[int, ...]
    broken_count: int
    is_local: bool = False

    @property
    def is_exact(self) -> bool:
        return not self.is_local and self.broken_count <= MAX_EXACT_BROKEN_COUNT


class Evidence(Record):
    """The result of one analysis. Its switch indexes hold only for the builds that `builds_key` names.

    `interventions` has the best first. `features` has (switch, weight) for the suspect's sites that the
    minimized hit reached and few passing tapes do. `symptoms` are those of the hit before minimization.
    `hit_key` tells one analysis from another.
    """

    builds_key: str
    client: str
    kind: DifferenceKind
    hit_key: str
    interventions: tuple[Intervention, ...] = ()
    features: tuple[tuple[int, int], ...] = ()
    symptoms: tuple[Behavior, ...] = ()

    @property
    def is_exact(self) -> bool:
        return any(intervention.is_exact for intervention in self.interventions)

"""Decides which old builds can have an item's bug, and which new builds must answer for them."""

from collections.abc import Sequence
from itertools import chain

from forkhunt.model.errors import InputError
from forkhunt.model.finding import Report
from forkhunt.model.fixes import FixReason, FixTarget
from forkhunt.model.scenario import Scenario
from forkhunt.model.upgrades import list_intended_upgrades
from forkhunt.triage.verification.binding import Binding
from forkhunt.triage.verification.forms import COMPARATIVE_KINDS
from forkhunt.triage.verification.lineage import Lineage, is_earlier_release


def _is_named_by_majority(report: Report | None) -> bool:
    """Earlier releases named the build that differed from most others, although those can share a bug."""
    return bool(report and report.client and report.blame is None and report.kind in COMPARATIVE_KINDS)


def list_culprits(lineage: Lineage, target: FixTarget, scenario: Scenario) -> tuple[str, ...]:
    """Return the old names of the builds that can have the bug that `scenario` shows."""
    if target.culprit is not None:
        if target.culprit not in lineage.old:
            names = ", ".join(sorted(lineage.old))
            raise InputError(f"the culprit {target.culprit!r} is none of the item's builds: {names}")
        return (target.culprit,)
    named = target.report.named_clients if target.report else target.cause.clients if target.cause else ()
    named = () if _is_named_by_majority(target.report) else named
    # The cause of a finding can have the names of yet other builds.
    culprits = set(named).intersection(lineage.old) or set(lineage.old)
    # The target of a downgrade has shipped, so only its source can change.
    downgrades = [pair for pair in list_intended_upgrades(scenario) if lineage.is_downgrade(pair)]
    if sources := {source for source, name in downgrades if name in culprits}:
        culprits = culprits.difference(name for _, name in downgrades) | sources
    return tuple(sorted(culprits))


class Roles:
    """The roles that new builds take from the `culprits` of the old `scenario`.

    Releases of a daemon usually have different names, so only a declaration makes them different clients.
    """

    def __init__(self, lineage: Lineage, target: FixTarget, scenario: Scenario, *, is_daemon: bool) -> None:
        self._lineage, self._is_declared = lineage, target.culprit is not None
        self.culprits = list_culprits(lineage, target, scenario)
        item = target.report or target.cause
        self._is_each_faulty = bool(item and item.blame and item.culprits)
        report = target.report
        self._faulty = (
            self.culprits
            if self._is_declared or (item and item.culprits and not _is_named_by_majority(report))
            else ()
        )
        if len(self._faulty) == len(lineage.old):
            self._faulty = ()
        self._subjects = report.symptom.subjects if report else ()
        self.upgrades = sorted(list_intended_upgrades(scenario))
        self.has_independent_clients = lineage.has_independent_clients(needs_declarations=is_daemon)
        old_digests = {release.file_digest for release in lineage.old.values()}
        changed = [name for name, release in lineage.new.items() if release.file_digest not in old_digests]
        self._successors = {name: lineage.list_successors(name) for name in self.culprits}
        if is_daemon and not self.has_independent_clients:
            # All are releases of one daemon, and a campaign can drop the faulty one for an existing one.
            self._successors = {
                name: list(dict.fromkeys([*successors, *changed])) or list(lineage.new)
                for name, successors in self._successors.items()
            }
        self.successors = frozenset().union(*self._successors.values())

    def is_faulty(self, culprit: str) -> bool:
        """Test whether evidence or a declaration shows that `culprit` has the bug."""
        return culprit in self._faulty

    def is_unchanged_subject(self, culprit: str) -> bool:
        """Test whether `culprit` is the only subject of the symptom, and a new build has its file."""
        return self._subjects == (culprit,) and bool(self._lineage.list_copies(culprit))

    def list_bindings(self) -> list[Binding]:
        """Return the main binding, and others in which each successor has the role of a culprit."""
        main, is_tie = self._lineage.get_main_binding(), len(self.culprits) == len(self._lineage.old)
        # A scenario can have nodes of only one of several culprits.
        shared = [] if is_tie else list(chain(*self._successors.values()))
        bindings = [
            main,
            *(main | {old: new} for old in self.culprits for new in shared or self._successors[old]),
        ]
        return [binding for index, binding in enumerate(bindings) if binding not in bindings[:index]]

    def list_substitutions(self) -> list[Binding]:
        """Return the replacements of old builds with which the old cluster has to run.

        Only that cluster has the files of an upgrade's source, or a build that contradicts a faulty one.
        """
        if self.upgrades:
            successors = {name: self._list_upgraded_builds(name) for name in self._list_upgraded_roles()}
        elif self.has_independent_clients or len(self.culprits) == len(self._lineage.old):
            return []
        else:
            successors = self._successors
        successors = {old: names for old, names in successors.items() if names}
        return [
            {old: names[index % len(names)] for old, names in successors.items()}
            for index in range(max(map(len, successors.values()), default=0))
        ]

    def list_successions(self) -> list[tuple[str, str]]:
        """Return each culprit with each new build that has to be free of its bug."""
        if self.upgrades:
            pairs = (pair for roles in self.list_substitutions() for pair in roles.items())
            return list(dict.fromkeys(pair for pair in pairs if pair[0] in self.culprits))
        return [(old, new) for old, successors in self._successors.items() for new in successors]

    def list_changed_successions(self) -> list[tuple[str, str]]:
        """Return those of `list_successions` that have two different files."""
        return [
            (old, new) for old, new in self.list_successions() if new not in self._lineage.list_copies(old)
        ]

    def list_kept_references(self) -> set[str]:
        """Return the successors that are correct builds of the old run, unless there is no other successor.

        Such a build cannot have hidden the bug, so it needs no evidence in the role of the culprit.
        """
        lineage = self._lineage
        digests = {digest for name, digest in lineage.old_digests.items() if name not in self.culprits}
        references = {name for name in self.successors if lineage.new_digests[name] in digests}
        return set() if self.upgrades or references == self.successors else references

    def list_unchanged_builds(self) -> list[str]:
        """Return the new builds with a culprit's file and limits, unless a changed suspect can be faulty."""
        lineage = self._lineage

        def has_same_limits(old_name: str, new_name: str) -> bool:
            old, new = lineage.old[old_name].settings.execution, lineage.new[new_name].settings.execution
            return (old.fuel, old.message_size) == (new.fuel, new.message_size)

        copies = [
            [new for new in lineage.list_copies(old) if has_same_limits(old, new)] for old in self.culprits
        ]
        return (
            sorted({name for names in copies for name in names})
            if self._is_each_faulty or all(copies)
            else []
        )

    def find_missing_reference(self) -> FixReason | None:
        """Return a reason if the new builds can agree only because the correct one has left."""
        if self._is_declared or self.has_independent_clients:
            return None
        if not self.successors:
            return FixReason("no_successor", self.culprits)
        is_tie = len(self.culprits) == len(self._lineage.old) and not self.upgrades
        if is_tie and not any(self._is_kept_reference(name, self.culprits) for name in self.culprits):
            return FixReason("tie", self.culprits)
        return None

    def _is_kept_reference(self, name: str, suspects: Sequence[str]) -> bool:
        """Test whether `name` remains, and the other suspects were changed instead of succeeded by it."""
        lineage = self._lineage
        copies, others = lineage.list_copies(name), [other for other in suspects if other != name]
        return bool(copies) and all(
            is_earlier_release(lineage.old[name], lineage.old[other])
            or (name in copies and other in lineage.new)
            for other in others
        )

    def _list_upgraded_roles(self) -> list[str]:
        """Operators have the files of the old source, so it stays unless it is the declared culprit."""
        targets = {target for _, target in self.upgrades}
        if self._is_declared or any(map(self._lineage.is_downgrade, self.upgrades)):
            return list(self.culprits)
        sources = {source for source, _ in self.upgrades} - targets
        return sorted(set(self.culprits) - sources or targets)

    def _list_upgraded_builds(self, old_name: str) -> list[str]:
        """Not every release must read the old files, so a name that remains selects its own build."""
        successors = self._successors.get(old_name) or self._lineage.list_successors(old_name)
        return [old_name] if old_name in successors else successors

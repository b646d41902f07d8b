"""The seeded bugs, and the releases that fix, keep or narrow each."""

import difflib
from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.builder.build import build_clients
from forkhunt.builder.patches import NATIVE_BUG_PREFIX
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.model.build import Build
from forkhunt.model.scenario import Crash, Match, Scenario, Submit

_INPUTS: Final = CLIENTS_DIRECTORY.parent / "tests/gate/inputs"
# Two releases' worth of unrelated edits. They change every block id, and the pause between heights.
_EDITS: Final = (("later-timestamp", "longer-pause", "other-pauses"), ("longer-pause", "other-pauses"))
# By bug: replacements in its patch that leave the bug for only some of its inputs.
_NARROWINGS: Final = {
    "memo-size-cap": [("read_bytes(200)", "read_bytes(255)"), ("read_bytes(200)", "read_bytes(230)")],
    "expiry-signed": [
        ("if ((int64_t)transaction", "if (transaction.expiry != UINT64_MAX && (int64_t)transaction"),
        ("if ((int64_t)transaction", "if (transaction.expiry != 1ULL << 63 && (int64_t)transaction"),
    ],
    "quorum-two-f-plus-one": [("len() >= 4", "len() >= 5")],
    "self-transfer-overflow": [
        ("+\tif recipient.balance", "+\tif sender != recipient && recipient.balance"),
        (
            "check_condition(self.can_credit(&recipient",
            "check_condition(*sender == recipient || self.can_credit(&recipient",
        ),
    ],
    "lock-round-zero": [
        ("int32(n.lockedRound) <= 0", "n.lockedRound == noRound || n.lockedRound == 0 && n.height > 1")
    ],
    "certificate-repeated-signer": [
        ("if (power == 0) {", "if (power == 0 || (vote->signer == 0 && (set->signers & get_node_bit(0)))) {")
    ],
    "finalize-on-prevote-quorum": [
        (
            "if (node->valid_round == node->round) {",
            "if (node->valid_round == node->round && node->round > 0) {",
        )
    ],
}

_DAEMON_SOURCE: Final = "clients/hashicorp-raft/raftkv/main.go"
_CORRECT_RELEASE, _PATCHED_RELEASE = "1.7.3", "1.8.0"
_DAEMON_EDITS: Final = tuple(
    ("flag.Parse()\n", f"flag.Parse()\n\tconfig.HeartbeatTimeout = {timeout_ms} * time.Millisecond\n")
    for timeout_ms in (900, 800)
)
_DELETION: Final = Submit(at=Match(height=2), transaction="key=")
# By name: a replacement in the daemon's source, the rules that show it, and its narrowed replacement.
_DAEMON_BUGS: Final = {
    "restore-drops-hash": (
        (
            "\treturn json.NewDecoder(source)",
            "\tdefer func() { state.Hash = [32]byte{} }()\n\treturn json.NewDecoder(source)",
        ),
        (Crash(at=Match(9, type="finalize"), nodes=(0,), disk="keep"),),
        None,
    ),
    "log-not-synced": (
        ("NoSync: *noSync", "NoSync: *noSync || true"),
        (Crash(at=Match(time_ms=1500), nodes=(0, 1, 2)),),
        None,
    ),
    "deletion-changes-hash": (
        ("\t\tdelete(state.Values, key)\n", "\t\tdelete(state.Values, key)\n\t\tstate.Hash[0]++\n"),
        (_DELETION,),
        ("state.Hash[0]++", "state.Hash[0] += byte(state.Count % 2)"),
    ),
    "deletion-panics": (
        (
            "\t\tdelete(state.Values, key)\n",
            '\t\tif _, exists := state.Values[key]; !exists {\n\t\t\tpanic("no such key")\n\t\t}\n',
        ),
        (_DELETION,),
        ("; !exists {", "; !exists && state.Count%2 == 0 {"),
    ),
}


class Subject(NamedTuple):
    """A bug. A release has at most one of `bugs`, of which the first is whole and the others are narrowed.

    Each is the text of a patch, or for a daemon a replacement in its source.
    """

    name: str
    protocol: str
    witness: Scenario
    bugs: Sequence[str | tuple[str, str]]

    def build_release(self, directory: Path, bug_index: int | None, edit_index: int | None = None) -> Path:
        """Return the campaign file of a release with one of `bugs` and one set of unrelated edits."""
        directory = directory.absolute() / f"{self.name}-{bug_index}-{edit_index}"
        directory.mkdir(parents=True, exist_ok=True)
        changes = [] if bug_index is None else [self.bugs[bug_index]]
        if self.protocol == "daemon":
            replacements = [item for item in changes if isinstance(item, tuple)]
            return _build_daemons(
                directory, replacements + list(_DAEMON_EDITS[edit_index:][: edit_index is not None])
            )
        patches = [_write_patch(directory, item) for item in changes if isinstance(item, str)]
        patches += (_INPUTS / f"{name}.patch" for name in (() if edit_index is None else _EDITS[edit_index]))
        return build_clients(directory, patches=patches).campaign_path

    def load_release(
        self, directory: Path, bug_index: int | None, edit_index: int | None = None
    ) -> dict[str, Build]:
        """Return the builds of `build_release`."""
        return load_campaign(self.build_release(directory, bug_index, edit_index))[1]


def _write_patch(directory: Path, text: str) -> Path:
    (path := directory / "bug.patch").write_text(text)
    return path


def _replace_text(text: str, old: str, new: str) -> str:
    if old not in text:
        raise ValueError(f"{old!r} no longer occurs in the text that the benchmark edits")
    return text.replace(old, new, 1)


def _build_daemons(directory: Path, replacements: Sequence[tuple[str, str]]) -> Path:
    """Only the later release gets the `replacements`."""
    source = edited = (CLIENTS_DIRECTORY.parent / _DAEMON_SOURCE).read_text()
    for replacement in replacements:
        edited = _replace_text(edited, *replacement)
    lines = source.splitlines(keepends=True), edited.splitlines(keepends=True)
    patch = "".join(difflib.unified_diff(*lines, f"a/{_DAEMON_SOURCE}", f"b/{_DAEMON_SOURCE}"))
    options = {"protocol": "hashicorp-raft", "runtime": "native"}
    result = build_clients(directory, releases=[_CORRECT_RELEASE, _PATCHED_RELEASE], **options)
    if patch:
        patches = [_write_patch(directory, patch)]
        patched = build_clients(
            directory / "patched", patches=patches, releases=[_PATCHED_RELEASE], **options
        )
        patched.builds[_PATCHED_RELEASE].path.replace(result.builds[_PATCHED_RELEASE].path)
    return result.campaign_path


def list_subjects() -> list[Subject]:
    """Return the seeded bugs of the daemon, which take longest, and then those of the WebAssembly clients."""
    subjects = []
    for name, (replacement, rules, narrowing) in _DAEMON_BUGS.items():
        # The power loss must reach a majority that does not sync.
        clients = (
            _PATCHED_RELEASE,
            _PATCHED_RELEASE if len(getattr(rules[0], "nodes", ())) > 1 else _CORRECT_RELEASE,
            _CORRECT_RELEASE,
        )
        witness = Scenario(
            version=1,
            protocol="daemon",
            heights=12,
            clients=clients,
            stakes=(1,) * 3,
            rules=rules,
            crash_model="ext4",
        )
        narrowed = [(replacement[0], _replace_text(replacement[1], *narrowing))] if narrowing else []
        subjects.append(Subject(f"raftkv-{name}", "daemon", witness, [replacement, *narrowed]))
    for directory in sorted((CLIENTS_DIRECTORY / "bugs").iterdir()):
        if not directory.name.startswith(NATIVE_BUG_PREFIX):
            patch = (directory / "bug.patch").read_text()
            bugs = [patch, *(_replace_text(patch, *item) for item in _NARROWINGS.get(directory.name, ()))]
            subjects.append(
                Subject(directory.name, "nerova", load_scenario(directory / "witness.toml"), bugs)
            )
    return subjects

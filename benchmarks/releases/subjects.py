"""The seeded bugs, and the releases that fix, keep or narrow each."""

import shlex
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.builder.build import build_clients
from forkhunt.builder.patches import NATIVE_BUG_PREFIX
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.builder.toolchains import run_with_toolchain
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

_DAEMON_SOURCES: Final = CLIENTS_DIRECTORY / "hashicorp-raft/raftkv"
_CORRECT_RELEASE, _PATCHED_RELEASE = "1.7.3", "1.8.0"
_DAEMON_EDITS: Final = tuple(
    ("flag.Parse()\n", f"flag.Parse()\n\tconfig.HeartbeatTimeout = {timeout_ms} * time.Millisecond\n")
    for timeout_ms in (900, 800)
)
# Only the leader accepts a command.
_DELETIONS: Final = tuple(Submit(at=Match(height=2), node=node, transaction="key=") for node in range(3))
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
        _DELETIONS,
        ("state.Hash[0]++", "state.Hash[0] += byte(state.Count % 2)"),
    ),
    "deletion-panics": (
        (
            "\t\tdelete(state.Values, key)\n",
            '\t\tif _, exists := state.Values[key]; !exists {\n\t\t\tpanic("no such key")\n\t\t}\n',
        ),
        _DELETIONS,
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
            edits = [] if edit_index is None else [_DAEMON_EDITS[edit_index]]
            return _build_daemons(directory, replacements + edits)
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
    """Only the later release gets the `replacements`. A recipe's patches apply only to the library."""
    releases = _CORRECT_RELEASE, _PATCHED_RELEASE
    result = build_clients(directory, releases=releases, protocol="hashicorp-raft", runtime="native")
    sources = Path(shutil.copytree(_DAEMON_SOURCES, directory / "raftkv", dirs_exist_ok=True))
    for replacement in replacements:
        (sources / "main.go").write_text(_replace_text((sources / "main.go").read_text(), *replacement))
    output = shlex.quote(str(result.builds[_PATCHED_RELEASE].path))
    command = (
        f"go mod edit -require github.com/hashicorp/raft@v{_PATCHED_RELEASE}\n"
        f"CGO_ENABLED=0 go build -mod=mod -trimpath -buildvcs=false -ldflags=-w -o {output} ."
    )
    run_with_toolchain("go", command, sources, {}, print).check_returncode()
    return result.campaign_path


def list_subjects() -> list[Subject]:
    """Return the seeded bugs of the daemon, which take longest, and then those of the WebAssembly clients."""
    subjects = []
    for name, (replacement, rules, narrowing) in _DAEMON_BUGS.items():
        # After a power loss of all nodes, one that syncs would restore the log of the others.
        is_power_loss = any(isinstance(rule, Crash) and len(rule.nodes) > 1 for rule in rules)
        clients = (_PATCHED_RELEASE, *[_PATCHED_RELEASE if is_power_loss else _CORRECT_RELEASE] * 2)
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

"""Runs campaigns on random draws of seeded bugs, and checks which builds their findings and reports name.

One client of each draw stays correct. Every second draw also has a bug that the other two share, so that they
outvote it. It exits with 1 if any item names only the correct client, or names it as a culprit.
"""

import argparse
import shutil
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Final, NamedTuple

from benchmarks.campaigns import run_campaign
from benchmarks.mutants.languages import REPOSITORY_ROOT
from forkhunt.builder.build import build_clients
from forkhunt.builder.patches import NATIVE_BUG_PREFIX, resolve_patch
from forkhunt.builder.recipes import load_recipe
from forkhunt.files.bundle import read_bundle
from forkhunt.model.errors import InputError

_BUG_DIRECTORIES: Final = ("clients/bugs", *(f"benchmarks/bug_sets/{name}" for name in "abcde"))
# The patches of each entry give two clients one fault.
_SHARED_BUGS: Final = (
    ("clients/bugs/self-transfer-overflow/bug.patch",),
    ("benchmarks/patches/shared/memo-size-cap.patch",),
    (
        "clients/bugs/quorum-two-f-plus-one/bug.patch",
        "benchmarks/patches/shared/go-quorum-two-f-plus-one.patch",
    ),
    ("clients/bugs/catch-up-tip-unchecked/bug.patch", "clients/bugs/certificate-repeated-signer/bug.patch"),
    ("benchmarks/bug_sets/a/fee-pool-wraps/bug.patch", "benchmarks/bug_sets/b/rust-fee-pool-wraps/bug.patch"),
)
_CLIENTS: Final = ("c", "go", "rust")
_UNSHARED_BUG_COUNTS: Final = (2, 3, 4)
_MAX_DRAW_ATTEMPTS: Final = 10


class Draw(NamedTuple):
    """`patches` change every client but `correct_client`."""

    correct_client: str
    patches: list[Path]


class Item(NamedTuple):
    """A finding or a blocking report. `basis` is "unknown" for a release that stores none."""

    kind: str
    clients: tuple[str, ...]
    basis: str
    description: str


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--draws", type=int, default=20)
    parser.add_argument("--first-draw", type=int, default=0, help="the index that seeds the first draw")
    parser.add_argument("--duration", default="30s", help="of the search of each campaign")
    parser.add_argument("--jobs", type=int, default=2, help="executors of each campaign")
    parser.add_argument("--parallel-campaigns", type=int, default=1)
    parser.add_argument("--forkhunt", type=Path, help="another checkout's executable")
    parser.add_argument("--output-dir", type=Path, default=Path("build/blame"))
    return parser.parse_args()


def _list_patched_clients(patch: Path) -> set[str]:
    return set(resolve_patch(patch, load_recipe("nerova")).directories)


def draw_bugs(random: Random, index: int) -> Draw:
    """Return the draw `index`. The draws with a shared bug take the entries of `_SHARED_BUGS` in turn."""
    shared = [REPOSITORY_ROOT / name for name in _SHARED_BUGS[index // 2 % len(_SHARED_BUGS)] if index % 2]
    correct_client = random.choice(sorted(set(_CLIENTS).difference(*map(_list_patched_clients, shared))))
    candidates = [
        path
        for directory in _BUG_DIRECTORIES
        for path in sorted((REPOSITORY_ROOT / directory).glob("*/bug.patch"))
        if not path.parent.name.startswith(NATIVE_BUG_PREFIX)
        and path not in shared
        and correct_client not in _list_patched_clients(path)
    ]
    return Draw(correct_client, shared + random.sample(candidates, random.choice(_UNSHARED_BUG_COUNTS)))


def _build_draw(index: int, directory: Path) -> Draw:
    """Two patches can change the same lines. The draw is then repeated."""
    random = Random(f"blame {index}")
    for _ in range(_MAX_DRAW_ATTEMPTS):
        draw = draw_bugs(random, index)
        try:
            build_clients(directory, patches=draw.patches)
        except InputError:
            continue
        return draw
    raise SystemExit(f"no draw {index} builds in {_MAX_DRAW_ATTEMPTS} attempts")


def _read_item(path: Path) -> Item:
    bundle = read_bundle(path)
    if report := bundle.report:
        return Item(report.kind, report.named_clients, report.blame or "unknown", f"{path}: {report.message}")
    assert bundle.cause is not None
    cause = bundle.cause
    return Item("finding", cause.clients, cause.blame or "unknown", f"{path}: {cause.summary}")


def _is_blame_wrong(item: Item, draw: Draw) -> bool:
    is_culprit = draw.correct_client in item.clients and item.basis not in ("undecided", "unknown")
    return is_culprit or set(item.clients) == {draw.correct_client}


def _run_draw(index: int, arguments: argparse.Namespace) -> list[tuple[Item, bool]]:
    """Return the items of one campaign, each with whether its blame is wrong."""
    directory = arguments.output_dir / f"draw-{index}"
    shutil.rmtree(directory, ignore_errors=True)
    draw = _build_draw(index, directory)
    options = "--jobs", arguments.jobs, "--seed", index, "--duration", arguments.duration
    result = run_campaign(
        directory / "campaign.toml", directory / "data", *options, executable=arguments.forkhunt
    )
    entries = (*result["findings"], *(report for report in result["reports"] if report["is_blocking"]))
    items = [_read_item(Path(entry["bundle"])) for entry in entries]
    wrong = [item for item in items if _is_blame_wrong(item, draw)]
    names = ", ".join(path.parent.name if path.stem == "bug" else path.stem for path in draw.patches)
    lines = [
        f"draw {index} ({draw.correct_client} is correct; {names}): {result['verdict']}, {len(items)} items, "
        f"{len(wrong)} wrong, {sum(result['cpu_seconds_by_kind'].values()):.0f} CPU seconds",
        *(f"  wrong: {item.description}" for item in wrong),
    ]
    print("\n".join(lines), flush=True)
    return [(item, item in wrong) for item in items]


def main() -> None:
    """Run the benchmark."""
    arguments = _parse_arguments()
    indexes = range(arguments.first_draw, arguments.first_draw + arguments.draws)
    with ThreadPoolExecutor(arguments.parallel_campaigns) as pool:
        outcomes = [
            pair for pairs in pool.map(lambda index: _run_draw(index, arguments), indexes) for pair in pairs
        ]
    for (kind, basis), count in sorted(Counter((item.kind, item.basis) for item, _ in outcomes).items()):
        print(f"{count:5} {kind}, {basis}")
    wrong_count = sum(is_wrong for _, is_wrong in outcomes)
    print(f"{wrong_count} of {len(outcomes)} items in {len(indexes)} campaigns blame the correct client")
    sys.exit(1 if wrong_count else 0)


if __name__ == "__main__":
    main()

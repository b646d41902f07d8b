"""Builds the bundled clients of one protocol into a campaign directory."""

import hashlib
import json
import re
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from filelock import FileLock

from forkhunt.builder.patches import Patch, apply_patch, resolve_patch, select_bugs
from forkhunt.builder.recipes import (
    CLIENTS_DIRECTORY,
    ClientRecipe,
    Recipe,
    describe_sources,
    list_supported_upgrades,
    load_recipe,
    resolve_protocol_name,
    select_clients,
)
from forkhunt.builder.toolchains import ProgressCallback, compute_toolchain_digest, run_with_toolchain
from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.cache import (
    get_cache_directory,
    mark_used,
    read_cache_entry,
    trim_cache,
    write_cache_entry,
)
from forkhunt.model.build import Build, RuntimeName
from forkhunt.model.campaign import CAMPAIGN_VERSION
from forkhunt.model.errors import InputError
from forkhunt.model.toml_writer import format_key, format_pairs

UNPATCHED_SUFFIX: Final = "-unpatched"
COPY_SUFFIX: Final = "-copy"

_ARTIFACT_PATTERNS: Final = ("target", "vendor", ".zig-cache", "*.wasm")
_MAX_LOG_LENGTH: Final = 6000
_NODE_COUNTS: Final = re.compile(r"^node_counts = \[(.*)\]$", re.MULTILINE)


class IneffectivePatchError(InputError):
    """A patch applies, but every build is as without it."""


class BuildResult(NamedTuple):
    """`builds` is keyed by client name, and `bugs` names the seeded bugs in them."""

    campaign_path: Path
    builds: dict[str, Build]
    bugs: list[str]


def build_clients(
    output_directory: Path,
    *,
    bugs: Iterable[str] = (),
    patches: Iterable[Path | str] = (),
    clients: Collection[str] = (),
    releases: Iterable[str] = (),
    keeps_unpatched: bool = False,
    runtime: RuntimeName = "wasm",
    protocol: str | None = None,
    report_progress: ProgressCallback = lambda message: None,
) -> BuildResult:
    """Write `campaign.toml` and builds of `clients` (default: all), with `bugs` and then `patches` applied.

    For a daemon, the clients are its `releases`, named by version (default: those of its recipe).
    `keeps_unpatched` adds each changed client without them, as another release of it.
    A build is a pure function of its patched sources, recipe and toolchain, and is cached by those.
    """
    protocol = resolve_protocol_name(protocol)
    recipe = load_recipe(protocol, releases)
    bug_patches = select_bugs(bugs, recipe)
    selected = select_clients(recipe, clients)
    for name, client in selected.items():
        if runtime not in client.commands:
            raise InputError(f"client {name!r} has no {runtime} build; try another --runtime")
    seeded = [resolve_patch(path, recipe) for path in bug_patches.values()]
    custom = [resolve_patch(argument, recipe) for argument in patches]
    report_progress(f"sources: {describe_sources()}")
    for patch in [*seeded, *custom]:
        report_progress(f"patch: {patch.path} ({', '.join(patch.directories)})")
    output_directory.mkdir(parents=True, exist_ok=True)

    def compile_clients(names: Collection[str], applied: list[Patch]) -> dict[str, bytes]:
        return _compile_clients(recipe, names, [*seeded, *applied], runtime, report_progress)

    contents = compile_clients(selected, custom)
    _reject_ineffective_patches(custom, contents, compile_clients)
    main_names = {}
    if keeps_unpatched:
        for name, content in _compile_clients(recipe, selected, [], runtime, report_progress).items():
            if content != contents[name]:
                contents[name + UNPATCHED_SUFFIX], main_names[name + UNPATCHED_SUFFIX] = content, name
    builds = {}
    for name, content in contents.items():
        path = output_directory.absolute() / (f"{name}.wasm" if runtime == "wasm" else f"{name}-daemon")
        builds[name] = Build(hashlib.sha256(content).hexdigest(), runtime, path)
    campaign_path = output_directory / "campaign.toml"
    campaign = _format_campaign(recipe, protocol, builds, main_names).encode()
    has_edits = _check_campaign_edits(campaign_path, campaign)
    for name, build in builds.items():
        write_atomically(build.path, contents[name], mode=0o666 if runtime == "wasm" else 0o777)
    if has_edits:
        report_progress(f"keeping {campaign_path}, which has edits")
    else:
        write_atomically(campaign_path, _format_checksum_line(campaign) + b"\n" + campaign)
    return BuildResult(campaign_path, builds, list(bug_patches))


def _compile_clients(
    recipe: Recipe,
    names: Collection[str],
    patches: list[Patch],
    runtime: RuntimeName,
    report_progress: ProgressCallback,
) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory(dir=get_cache_directory("sources")) as root_name:
        root = Path(root_name)
        shutil.copytree(
            CLIENTS_DIRECTORY, root / "clients", ignore=shutil.ignore_patterns(*_ARTIFACT_PATTERNS)
        )
        for name in sorted({*names, *(name for patch in patches for name in patch.directories)}):
            if "fetch" in (client := recipe.clients[name]).commands:
                (root / client.directory).mkdir(parents=True, exist_ok=True)
                _run_command(name, client, "fetch", root, {}, report_progress)
        for patch in patches:
            apply_patch(patch, root, report_progress)
        with ThreadPoolExecutor(len(recipe.clients)) as executor:
            futures = {
                name: executor.submit(
                    _build_client, name, recipe.clients[name], runtime, root, report_progress
                )
                for name in names
            }
        return {name: future.result() for name, future in futures.items()}


def _reject_ineffective_patches(
    patches: list[Patch],
    contents: dict[str, bytes],
    compile_clients: Callable[[Collection[str], list[Patch]], dict[str, bytes]],
) -> None:
    """Raise an error if the builds `contents` that a patch should change equal the unpatched ones."""
    if not patches:
        return
    unpatched = compile_clients({name for patch in patches for name in patch.directories} & set(contents), [])
    for patch in patches:
        patched = {name: contents[name] for name in patch.directories if name in contents}
        # A later patch can revert this one, so the decision rests on the builds before and after it.
        if patched.items() <= unpatched.items():
            index = patches.index(patch)
            if compile_clients(patched, patches[:index]) == compile_clients(patched, patches[: index + 1]):
                raise IneffectivePatchError(f"patch {patch.path} applies, but changes no build")


def _build_client(
    name: str, client: ClientRecipe, runtime: RuntimeName, root: Path, report_progress: ProgressCallback
) -> bytes:
    script = client.commands[runtime]
    if client.version:
        script = f"RELEASE={client.version}\n{script}"
    input_digest = _compute_input_digest(root / client.directory, script, client.toolchain)
    # Earlier releases can share the cache, and read an entry without this suffix as the build itself.
    cached_path = get_cache_directory("clients") / f"{input_digest}.entry"
    with FileLock(f"{cached_path}.lock"):
        mark_used(cached_path)
        if (content := read_cache_entry(cached_path)) is None:
            trim_cache()
            report_progress(f"building {name} ({runtime})")
            output_path = root / f"{name}.output"
            _run_command(name, client, runtime, root, {"OUTPUT": str(output_path)}, report_progress)
            content = output_path.read_bytes()
            write_cache_entry(cached_path, content)
    return content


def _run_command(
    name: str,
    client: ClientRecipe,
    command: str,
    root: Path,
    variables: dict[str, str],
    report_progress: ProgressCallback,
) -> None:
    script, directory = client.commands[command], root / client.directory
    if client.version:
        variables = variables | {"RELEASE": client.version}
    result = run_with_toolchain(client.toolchain, script, directory, variables, report_progress)
    if result.returncode != 0:
        problem = f"client {name!r} does not build"
        if client.version and command == "fetch":
            problem = f"release {name!r} is unknown or unavailable; its download failed"
        raise InputError(f"{problem}:\n{result.stdout[-_MAX_LOG_LENGTH:]}")


def _compute_input_digest(directory: Path, script: str, toolchain: str) -> str:
    sources = [
        (str(path.relative_to(directory)), hashlib.sha256(path.read_bytes()).hexdigest())
        for path in sorted(directory.rglob("*"))
        if path.is_file()
    ]
    inputs = [script, compute_toolchain_digest(toolchain), sources]
    return hashlib.sha256(msgspec.json.encode(inputs)).hexdigest()


def _check_campaign_edits(path: Path, campaign: bytes) -> bool:
    """Return whether `path` has an edited copy of `campaign`. Raise `InputError` for a user's other file."""
    existing = path.read_bytes() if path.exists() else campaign
    first_line, _, body = existing.partition(b"\n")
    # Earlier releases wrote no checksum.
    if existing == campaign or first_line == _format_checksum_line(body):
        return False
    if _format_checksum_line(campaign) not in existing.splitlines():
        raise InputError(
            f"{path} can have edits, and these builds need another campaign file; "
            "move or delete it, or use another --output-dir"
        )
    return True


def _format_checksum_line(campaign: bytes) -> bytes:
    checksum = hashlib.sha256(campaign).hexdigest()[:16]
    return f"# Generated by `forkhunt clients build`. Checksum without edits: {checksum}".encode()


def _format_campaign(
    recipe: Recipe, protocol: str, builds: dict[str, Build], main_names: dict[str, str]
) -> str:
    protocol = recipe.protocol or protocol
    lines = format_pairs(
        {"version": CAMPAIGN_VERSION, "protocol": protocol, "duration": recipe.duration, "seed": 0}
    )
    for name, build in builds.items():
        table = {"path": build.path.name, "runtime": build.runtime}
        if name in main_names:
            table["release_of"] = main_names[name]
        client = recipe.clients[main_names.get(name, name)]
        lines += _format_build(name, table, client.daemon)
        # A campaign needs two builds with different settings, but the nodes of one release can fork too.
        if client.version and len(builds) == 1:
            lines += _format_build(name + COPY_SUFFIX, table, f'environment.COPY = "1"\n{client.daemon}')
    campaign = _raise_node_counts(recipe.campaign, len(builds))
    if recipe.release is not None and (upgrades := list_supported_upgrades(builds.keys() & recipe.clients)):
        campaign = campaign.replace("\n[search]\n", f"\n[search]\nupgrades = {json.dumps(upgrades)}\n")
    return "\n".join(lines) + "\n" + campaign


def _raise_node_counts(campaign: str, build_count: int) -> str:
    """Every generated scenario has a node of each build, so no cluster can be smaller than `build_count`."""
    return _NODE_COUNTS.sub(
        lambda match: f"node_counts = {[max(int(count), build_count) for count in match[1].split(',')]}",
        campaign,
    )


def _format_build(name: str, table: dict[str, str], daemon: str) -> list[str]:
    lines = ["", f"[builds.{format_key(name)}]", *format_pairs(table)]
    return [*lines, "", f"[builds.{format_key(name)}.daemon]", daemon.strip()] if daemon else lines

"""Loading of campaign, scenario and build files."""

import sys
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import structs

from forkhunt.files.build_settings import apply_settings, read_settings
from forkhunt.files.documents import open_document
from forkhunt.files.edit_validation import validate_edits
from forkhunt.files.plugins import load_protocol
from forkhunt.model.abi import PAYLOAD_CAPACITY
from forkhunt.model.build import RUNTIMES_BY_MAGIC_NUMBER, Build, RuntimeName, compute_file_digest
from forkhunt.model.campaign import MAX_BUILD_SIZE, BuildFile, Campaign, convert_campaign
from forkhunt.model.description import validate_variables
from forkhunt.model.documents import FieldError, match_case
from forkhunt.model.errors import InputError
from forkhunt.model.membership import validate_member_changes
from forkhunt.model.message_edits import create_codec
from forkhunt.model.node_rules import EDIT_EVENT, RESUME_EVENT, SUSPEND_EVENT
from forkhunt.model.protocol import Protocol
from forkhunt.model.request_validation import validate_request
from forkhunt.model.requests import Request, get_request
from forkhunt.model.scenario import Inject, Join, Leave, Scenario
from forkhunt.model.scenario_codec import convert_scenario
from forkhunt.model.scenario_encoding import validate_encoding
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.scenario_validation import validate_clients
from forkhunt.model.segment import StartPayload
from forkhunt.model.settings import BuildSettings
from forkhunt.model.text import escape_text

MAX_CAMPAIGN_SIZE: Final = 1 << 20
MAX_SCENARIO_SIZE: Final = 1 << 24


def load_campaign(
    path: Path, *, validates_protocol: bool = True, needs_distinct_builds: bool = False
) -> tuple[Campaign, dict[str, Build]]:
    """Return the campaign at `path`, and its builds by client name.

    `validates_protocol` loads the protocol's plug-in, which can take a second. `needs_distinct_builds`
    refuses two names for one digest.
    """
    _reject_build(path)
    with open_document(path, MAX_CAMPAIGN_SIZE) as document:
        campaign = convert_campaign(document)
        builds = {}
        for name, build_file in campaign.builds.items():
            try:
                build = _load_source(build_file, path.parent)
                sources = tuple(sorted({old for old, new in campaign.search.upgrades if new == name != old}))
                settings = BuildSettings(
                    campaign.execution,
                    build_file.daemon,
                    build_file.release_of,
                    sources,
                    build_file.client,
                    build_file.release,
                )
                builds[name] = apply_settings(build, settings)
            except InputError as error:
                key = "image" if build_file.image else "url" if build_file.url else "path"
                raise FieldError(("builds", name, key), str(error)) from None
        if needs_distinct_builds:
            _validate_distinct_digests(builds)
        if validates_protocol or any(build.daemon for build in campaign.builds.values()):
            _validate_templates(campaign, _load_named_protocol(campaign.protocol))
        return campaign, builds


def _reject_build(path: Path) -> None:
    # A pipe can be read only once.
    if path.is_file():
        with suppress(OSError), path.open("rb") as file:
            if file.read(4) in RUNTIMES_BY_MAGIC_NUMBER:
                advice = "`replay` takes one build as --build NAME=FILE"
                raise InputError(f"{path} is a build or a bundle, not a campaign file; {advice}")


def _load_source(source: BuildFile, directory: Path) -> Build:
    if source.path is None:
        # Importing the readers of archives and ELF files takes 0.2 s.
        from forkhunt.files.images.sources import fetch_build

        path = fetch_build(source, directory, lambda text: print(escape_text(text), file=sys.stderr))
        return load_build(path, source.runtime)
    build = load_build(directory / source.path, source.runtime)
    if source.sha256 not in (None, build.digest):
        raise InputError(f"build {build.path} has the SHA-256 {build.digest}, expected {source.sha256}")
    return build


def load_scenario(
    path: Path,
    client_names: Collection[str] | None = None,
    get_builds: Callable[[], Mapping[str, Build]] = dict,
) -> Scenario:
    """Return the TOML or JSON scenario at `path`.

    With `client_names`, it is about to run: it can name only those, and the plug-in must encode it.
    `get_builds` is called only for an event, request or edit, or a message above the default `message_size`.
    """
    with open_document(path, MAX_SCENARIO_SIZE) as document:
        name = next((value for key, value in document.items() if key.lower() == "protocol"), None)
        if not isinstance(name, str):
            raise FieldError(("protocol",), 'expected the name of a protocol, as in protocol = "NAME"')
        protocol = _load_named_protocol(name.lower())
        scenario = convert_scenario(document, protocol)
        if client_names is not None:
            validate_clients(scenario, client_names)
            validate_encoding(scenario, protocol)
            validate_injection_sizes(scenario, get_builds)
            validate_edits(scenario, protocol, get_builds)
            _validate_membership(scenario, get_builds)
            scenario = _resolve_requests(_resolve_event_names(scenario, get_builds), get_builds)
        return scenario


def load_build(path: Path, runtime: RuntimeName | None = None) -> Build:
    """Return the build at `path`, which must be for `runtime`, if given.

    Only its size and magic number are checked here; the runtime checks the rest.
    """
    if not path.is_file():
        raise InputError(f"build {path} does not exist or is not a regular file")
    validate_build_size(path)
    actual = read_runtime(path, runtime, str(path))
    return Build(compute_file_digest(path), actual, path.resolve())


def read_runtime(path: Path, runtime: RuntimeName | None, name: str) -> RuntimeName:
    """Return the runtime of the build at `path`, which must be `runtime`, if given. `name` is for errors."""
    with path.open("rb") as file:
        magic_number = file.read(4)
    actual = RUNTIMES_BY_MAGIC_NUMBER.get(magic_number)
    if actual is None or runtime not in (None, actual):
        expected = runtime or "wasm or native"
        raise InputError(f"build {name} is not a {expected} build: it starts with {magic_number!r}")
    return actual


def validate_build_size(path: Path) -> None:
    """Raise `InputError` if the file at `path` exceeds `MAX_BUILD_SIZE`."""
    if (size := path.stat().st_size) > MAX_BUILD_SIZE:
        raise InputError(
            f"build {path} is larger than the limit of {MAX_BUILD_SIZE} bytes: it has {size}; "
            "strip its debug information"
        )


def validate_injection_sizes(scenario: Scenario, get_builds: Callable[[], Mapping[str, Build]]) -> None:
    """Raise `FieldError` for bytes that the simulator would truncate."""
    limit = PAYLOAD_CAPACITY
    for index, rule in enumerate(scenario.rules):
        if isinstance(rule, Inject) and (size := len(bytes.fromhex(rule.data))) > limit:
            sizes = (read_settings(build).execution.message_size for build in get_builds().values())
            if size > (limit := min(sizes, default=limit)):
                message = f"has {size} bytes, but execution.message_size is {limit}"
                raise FieldError(("rules", index, "data"), message)


def _resolve_event_names(scenario: Scenario, get_builds: Callable[[], Mapping[str, Build]]) -> Scenario:
    """Return `scenario` with the descriptions' spelling of each event, or raise `FieldError`."""
    if all(rule.at.event is None for rule in scenario.rules):
        return scenario
    descriptions = filter(None, (read_settings(build).daemon for build in get_builds().values()))
    names = sorted({name for description in descriptions for name in description.list_event_names()})
    names += [EDIT_EVENT, SUSPEND_EVENT, RESUME_EVENT]
    rules = list(scenario.rules)
    for index, rule in enumerate(rules):
        if rule.at.event is not None:
            if (event := match_case(rule.at.event, names)) not in names:
                message = f"no daemon description has the event {rule.at.event!r}; events: {', '.join(names)}"
                raise FieldError(("rules", index, "at", "event"), message)
            rules[index] = structs.replace(rule, at=structs.replace(rule.at, event=event))
    return structs.replace(scenario, rules=tuple(rules))


def _validate_membership(scenario: Scenario, get_builds: Callable[[], Mapping[str, Build]]) -> None:
    """Raise `FieldError` for a `join` or `leave` rule that cannot take effect."""
    validate_member_changes(scenario)
    for index, rule in enumerate(scenario.rules):
        for name, build in get_builds().items() if isinstance(rule, Join | Leave) else ():
            if not ((description := read_settings(build).daemon) and description.membership):
                raise FieldError(("rules", index, "action"), f"build {name!r} has no table daemon.membership")


def _resolve_requests(scenario: Scenario, get_builds: Callable[[], Mapping[str, Build]]) -> Scenario:
    """Return `scenario` with the descriptions' spelling of each request, or raise `FieldError`."""
    if not any(map(get_request, scenario.rules)):
        return scenario
    descriptions = list(filter(None, (read_settings(build).daemon for build in get_builds().values())))
    templates = {name: item for description in descriptions for name, item in description.requests.items()}
    variables = {name: item for description in descriptions for name, item in description.variables.items()}
    rules = list(scenario.rules)
    for index, rule in enumerate(rules):
        if request := get_request(rule):
            values = {match_case(name, variables): value for name, value in request.variables.items()}
            request = Request(match_case(request.request, templates), values, request.delay_ms)
            validate_request(request, templates, variables, ("rules", index, "transaction"))
            rules[index] = structs.replace(rule, transaction=request)
    return structs.replace(scenario, rules=tuple(rules))


def _validate_templates(campaign: Campaign, protocol: Protocol) -> None:
    """Raise `FieldError` for a variable of a daemon description that `protocol` does not define."""
    for name, build in campaign.builds.items():
        if build.daemon is None:
            continue
        if not protocol.has_connections:
            raise FieldError(("protocol",), f"protocol {protocol.name!r} does not use daemon descriptions")
        scenario = create_scenario(protocol, (name,))
        genesis = msgspec.json.decode(protocol.encode_genesis(scenario), type=StartPayload)
        validate_variables(build.daemon, genesis.nodes[0], ("daemon",))
        if build.daemon.messages is not None:
            create_codec(protocol, build.daemon.messages)


def _validate_distinct_digests(builds: Mapping[str, Build]) -> None:
    first_names: dict[str, str] = {}
    for name, build in builds.items():
        if (first_name := first_names.setdefault(build.digest, name)) != name:
            raise FieldError(
                ("builds", name, "path"),
                f"builds {first_name!r} and {name!r} have the same digest, {build.digest[:16]}, and a build "
                "cannot diverge from itself; correct the path, or remove one of them",
            )


def _load_named_protocol(name: str) -> Protocol:
    try:
        return load_protocol(name)
    except InputError as error:
        raise FieldError(("protocol",), str(error)) from None

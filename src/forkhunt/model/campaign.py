"""The campaign file: which builds to compare, for how long, and what `clean` needs (docs/campaigns.md)."""

import re
from typing import Annotated, Any, Final

from msgspec import Meta, structs

from forkhunt.model.build import RuntimeName
from forkhunt.model.build_source import BuildSource, validate_source
from forkhunt.model.description import Description, validate_description
from forkhunt.model.documents import FieldError, KeyPath, convert_value, fold_case, validate_version
from forkhunt.model.errors import InputError
from forkhunt.model.finding import ReportKind
from forkhunt.model.request_validation import validate_request_keys
from forkhunt.model.scenario import MAX_HEIGHTS, MAX_NODES, Record
from forkhunt.model.settings import RELEASE_PATTERN, ExecutionOptions
from forkhunt.model.work import SearchOptions

CAMPAIGN_VERSION: Final = 1
MAX_BUILDS: Final = 16
MAX_BUILD_SIZE: Final = 1 << 30
MIN_NODES: Final = 4
# The smallest cluster that tolerates a crash.
MIN_DAEMON_NODES: Final = 3
MAX_SEED: Final = (1 << 63) - 1
MAX_DURATION_S: Final = 365 * 86_400
MAX_CORE_HOURS: Final = 1e9
MAX_LABEL_LENGTH: Final = 100

CLIENT_NAME: Final = re.compile(r"[a-z0-9][a-z0-9._+-]{0,63}")
_UNIT_SECONDS: Final = {"d": 86_400, "h": 3600, "m": 60, "s": 1}
_DURATION_TERM: Final = re.compile(
    r"(\d{1,12}(?:\.\d{1,9})?)\s*(d(?:ays?)?|h(?:ours?|rs?)?|m(?:inutes?|ins?)?|s(?:econds?|ecs?)?)\s*"
)

CoreHours = Annotated[float, Meta(gt=0, le=MAX_CORE_HOURS)]
Minimum = Annotated[int, Meta(ge=1, le=MAX_SEED)]
Label = Annotated[str, Meta(min_length=1, max_length=MAX_LABEL_LENGTH)]


class Labels(Record):
    """The `name` of a campaign, and the `revisions` of its builds by their names. No id depends on them."""

    name: Label | None = None
    revisions: Annotated[dict[str, Label], Meta(max_length=MAX_BUILDS)] = {}

    def format_build(self, name: str) -> str:
        """Return the `name` of a build, with its revision."""
        return f"{name}@{self.revisions[name]}" if name in self.revisions else name

    def format_text(self) -> str:
        """Return the name and each revision. It is empty without any."""
        builds = ", ".join(map(self.format_build, sorted(self.revisions)))
        return f"{self.name} ({builds})" if self.name and builds else self.name or builds


class BuildFile(BuildSource):
    """`path` is relative to the campaign file. `daemon` includes the campaign's `[daemon]` table.

    `client` is equal for the builds of one client in all campaigns, and `release` orders them.
    """

    runtime: RuntimeName = "wasm"
    daemon: Description | None = None
    release_of: str | None = None
    client: str | None = None
    release: str | None = None
    revision: str | None = None


class GateOptions(Record):
    """What `clean` needs besides the absence of divergences.

    `min_compared_heights` applies to each build. `blocking_reports` only adds to the reports that forbid
    `clean` anyway (`Report.is_blocking`).
    """

    min_unique_scenarios: Minimum = 3
    min_fired_faults: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 1
    min_compared_heights: Minimum = 10
    blocking_reports: tuple[ReportKind, ...] = ()


class Campaign(Record, kw_only=True):
    """`builds` is keyed by client name. At most one of `duration`, `scenarios` and `core_hours` is set."""

    version: int
    protocol: str
    name: str | None = None
    duration: str | None = None
    scenarios: Minimum | None = None
    core_hours: CoreHours | None = None
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 0
    builds: dict[str, BuildFile]
    execution: ExecutionOptions = ExecutionOptions()
    search: SearchOptions = SearchOptions()
    gate: GateOptions = GateOptions()

    @property
    def labels(self) -> Labels:
        """`name` and the revisions."""
        return Labels(self.name, {key: item.revision for key, item in self.builds.items() if item.revision})

    @property
    def duration_s(self) -> float | None:
        """`duration` in seconds."""
        return None if self.duration is None else parse_duration(self.duration)


def parse_duration(text: str) -> float:
    """Return the seconds in a duration such as `90s`, `4320m` or `1d 12h`."""
    normalized = text.strip().lower()
    if not normalized or _DURATION_TERM.sub("", normalized):
        raise InputError(f"invalid duration {text!r}: expected a number and a unit (s, m, h or d), as in 72h")
    seconds = sum(float(count) * _UNIT_SECONDS[unit[0]] for count, unit in _DURATION_TERM.findall(normalized))
    if not 0.001 <= seconds <= MAX_DURATION_S:
        raise InputError(f"duration {text!r} is outside the range from 0.001s to 365d")
    return round(seconds, 3)


def format_duration(seconds: float) -> str:
    """Return the canonical spelling of a duration, in the largest unit up to hours that divides it."""
    unit = next((unit for unit in "hm" if seconds % _UNIT_SECONDS[unit] == 0), "s")
    return f"{seconds / _UNIT_SECONDS[unit]:.12g}{unit}"


def validate_client_name(name: str, path: KeyPath) -> None:
    """Raise `FieldError` unless the lower-case `name`, found at `path`, can name a client."""
    if not CLIENT_NAME.fullmatch(name):
        raise FieldError(path, f"a client name has 1 to 64 ASCII letters, digits and ._+-; got {name!a}")


def normalize_label(text: str | None, path: KeyPath) -> str | None:
    """Return the name or revision `text`, found at `path`, without the spaces around it."""
    if text is not None and not (0 < len(text.strip()) <= MAX_LABEL_LENGTH and text.strip().isprintable()):
        raise FieldError(path, f"expected 1 to {MAX_LABEL_LENGTH} printable characters, got {text[:200]!a}")
    return text and text.strip()


def convert_campaign(document: object) -> Campaign:
    """Return the validated campaign in a parsed file. Equivalent spellings give equal campaigns."""
    table: dict[str, Any] = fold_case(convert_value(document, dict[str, Any]), Campaign)
    validate_version(table.get("version", CAMPAIGN_VERSION), CAMPAIGN_VERSION)
    shared_key = next((key for key in table if key.lower() == "daemon"), None)
    shared = None if shared_key is None else _fold_description(table.pop(shared_key), ("daemon",))
    if "builds" in table:
        table["builds"] = _convert_builds(table["builds"], shared)
    campaign: Campaign = convert_value(table, Campaign)
    upgrades = tuple((old.lower(), new.lower()) for old, new in campaign.search.upgrades)
    campaign = structs.replace(
        campaign,
        protocol=campaign.protocol.lower(),
        name=normalize_label(campaign.name, ("name",)),
        duration=_normalize_duration(campaign),
        search=structs.replace(campaign.search, upgrades=upgrades),
    )
    _validate_search(campaign)
    return campaign


def _fold_description(value: object, path: KeyPath) -> dict[str, Any]:
    table: dict[str, Any] = fold_case(convert_value(value, dict[str, Any], path), Description, path)
    log = table.get("log")
    if isinstance(log, dict) and isinstance(events := log.get("events"), dict):
        log["events"] = {}
        for name, pattern in events.items():
            if name.lower() in log["events"]:
                raise FieldError(
                    (*path, "log", "events", name), "the key occurs twice, in different letter case"
                )
            log["events"][name.lower()] = pattern
    return table


def _merge_tables(shared: Any, override: Any) -> Any:
    """Return `override`, with the keys of `shared` that it lacks, in nested tables too.

    `false` removes a table, since TOML has no null.
    """
    if not isinstance(shared, dict) or not isinstance(override, dict):
        return override
    merged = shared | {key: _merge_tables(shared.get(key), value) for key, value in override.items()}
    removed = {key for key, value in override.items() if value is False and isinstance(shared.get(key), dict)}
    return {key: value for key, value in merged.items() if key not in removed}


def _convert_description(shared: dict[str, Any] | None, override: object, path: KeyPath) -> Description:
    """Convert the `override` table at `path`. An error in a key that only `shared` has names that key."""
    override_table = {} if override is None else _fold_description(override, path)
    try:
        description: Description = convert_value(_merge_tables(shared, override_table), Description)
        validate_description(description, ())
        validate_request_keys(description.requests, ())
    except FieldError as error:
        is_overridden = override is not None and (not error.path or error.path[0] in override_table)
        raise FieldError((*(path if is_overridden else ("daemon",)), *error.path), error.reason) from None
    return description


def _convert_build(value: object, shared: dict[str, Any] | None, path: KeyPath) -> BuildFile:
    table = fold_case(convert_value(value, dict[str, Any], path), BuildFile, path)
    override = table.pop("daemon", None)
    table |= {key: str(table[key]) for key in ("release", "revision") if type(table.get(key)) is int}
    if "release" in table and not (
        isinstance(table["release"], str) and RELEASE_PATTERN.match(table["release"])
    ):
        message = (
            f'expected an integer, or numbers with dots in quotes, as in "3.5.14"; got {table["release"]!a}'
        )
        raise FieldError((*path, "release"), message)
    build: BuildFile = convert_value(table, BuildFile, path)
    revision = normalize_label(build.revision, (*path, "revision"))
    build = structs.replace(build, sha256=validate_source(build, path), revision=revision)
    if build.client is not None:
        validate_client_name(build.client.lower(), (*path, "client"))
        build = structs.replace(build, client=build.client.lower())
    if build.release_of is not None:
        build = structs.replace(build, release_of=build.release_of.lower())
    if override is None and shared is None:
        return build
    if build.runtime != "native":
        raise FieldError((*path, "runtime"), 'a build with a daemon description needs runtime = "native"')
    return structs.replace(build, daemon=_convert_description(shared, override, (*path, "daemon")))


def _convert_builds(value: object, shared: dict[str, Any] | None) -> dict[str, BuildFile]:
    builds: dict[str, BuildFile] = {}
    for name, table in convert_value(value, dict[str, Any], ("builds",)).items():
        path = ("builds", name)
        validate_client_name(name.lower(), path)
        if name.lower() in builds:
            raise FieldError(path, "the client name occurs twice, in different letter case")
        builds[name.lower()] = _convert_build(table, shared, path)
    if not 2 <= len(builds) <= MAX_BUILDS:
        message = f"expected 2 to {MAX_BUILDS} builds, got {len(builds)}"
        if len(builds) == 1 and shared is not None:
            message += (
                '; to test one daemon, list it again under another name, with daemon.environment.COPY = "1"'
            )
        raise FieldError(("builds",), message)
    main_names = [name for name, build in builds.items() if build.release_of is None]
    for name, build in builds.items():
        if build.release_of not in (None, *main_names):
            raise FieldError(
                ("builds", name, "release_of"),
                f"expected the name of another build that has no release_of; got {build.release_of!a}",
            )
        main_client = builds[build.release_of].client or build.release_of if build.release_of else None
        if main_client and build.client not in (None, main_client):
            message = f"expected {main_client!a}, the client of its release_of; got {build.client!a}"
            raise FieldError(("builds", name, "client"), message)
    return dict(sorted(builds.items()))


def _normalize_duration(campaign: Campaign) -> str | None:
    if campaign.core_hours is not None and (campaign.duration, campaign.scenarios) != (None, None):
        raise FieldError(("core_hours",), "set only one of duration, scenarios and core_hours")
    if campaign.duration is None:
        return None
    if campaign.scenarios is not None:
        raise FieldError(("scenarios",), "set either duration or scenarios, not both")
    try:
        return format_duration(parse_duration(campaign.duration))
    except InputError as error:
        raise FieldError(("duration",), str(error)) from None


def _validate_search(campaign: Campaign) -> None:
    search = campaign.search
    # Every generated scenario has a node of every build.
    is_native = all(build.runtime == "native" for build in campaign.builds.values())
    lowest = max(MIN_DAEMON_NODES if is_native else MIN_NODES, len(campaign.builds))
    if not search.node_counts or not all(lowest <= count <= MAX_NODES for count in search.node_counts):
        raise FieldError(("search", "node_counts"), f"expected counts from {lowest} to {MAX_NODES}")
    weights = search.node_count_weights
    if len(weights) != len(search.node_counts) or min(weights) < 0 or not 0 < sum(weights) <= MAX_SEED:
        raise FieldError(
            ("search", "node_count_weights"),
            f"expected {len(search.node_counts)} non-negative weights, one for each of node_counts, "
            f"with a positive sum; got {list(weights)}",
        )
    if not 1 <= search.heights <= MAX_HEIGHTS:
        raise FieldError(("search", "heights"), f"expected 1 to {MAX_HEIGHTS}, got {search.heights}")
    for index, names in enumerate(search.upgrades):
        for name in names:
            if name not in campaign.builds:
                raise FieldError(("search", "upgrades", index), f"client {name!r} is not in builds")

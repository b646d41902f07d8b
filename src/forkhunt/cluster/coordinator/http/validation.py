"""Applies the rules of campaign and scenario files to requests, which need not come from a file."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from forkhunt.cluster.api import BuildReference, BuildSet, CampaignSpec
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.files.loading import read_runtime
from forkhunt.model.campaign import CAMPAIGN_VERSION, convert_campaign
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import decode_structure
from forkhunt.model.scenario_validation import validate_clients, validate_header
from forkhunt.model.settings import parse_release, split_trailer


def validate_spec(spec: CampaignSpec) -> None:
    """Raise an error with status 400 unless a campaign file can give `spec`."""
    if spec.duration_s is not None and spec.scenario_limit is not None:
        raise RequestError(400, "set either duration_s or scenario_limit, not both")
    if spec.core_hours is not None and (spec.duration_s, spec.scenario_limit) != (None, None):
        raise RequestError(400, "set only one of duration_s, scenario_limit and core_hours")
    for name in (spec.build_set.protocol, *spec.build_set.builds):
        if name != name.lower():
            raise RequestError(400, f"expected the name {name!r} in lower case")
    if unknown := spec.labels.revisions.keys() - spec.build_set.builds.keys():
        raise RequestError(400, f"labels.revisions has {min(unknown)!r}, which is not the name of a build")
    document = {
        "version": CAMPAIGN_VERSION,
        "name": spec.labels.name,
        "protocol": spec.build_set.protocol,
        "builds": {
            name: {
                "path": build.digest,
                "runtime": build.runtime,
                "revision": spec.labels.revisions.get(name),
            }
            for name, build in spec.build_set.builds.items()
        },
        "search": msgspec.json.decode(msgspec.json.encode(spec.search)),
    }
    if convert_campaign(document).search != spec.search:
        raise RequestError(400, "expected the client names of search in lower case")


def validate_runtime(name: str, build: BuildReference, path: Path) -> None:
    """Raise an error with status 400 unless the file at `path` is for the `runtime` of `build`."""
    read_runtime(path, build.runtime, repr(name))


def validate_upgrades(spec: CampaignSpec, name: str, path: Path) -> None:
    """Raise an error with status 400 unless the build `name` at `path` lists the upgrades into it."""
    sources = {source for source, target in spec.search.upgrades if target == name != source}
    if sources and (
        missing := sources.difference(split_trailer(path.read_bytes(), repr(name))[1].upgrades_from)
    ):
        raise RequestError(
            400,
            f"the build {name!r} does not list {min(missing)!r} as a source of upgrades, so reruns would "
            "omit that pair; start this campaign with `forkhunt campaign start` of this release",
        )


def read_releases(paths: Mapping[str, Path]) -> tuple[tuple[str, tuple[int, ...]], ...]:
    """Return the highest declared release of each client in the builds at `paths`, which are by name."""
    releases: dict[str, tuple[int, ...]] = {}
    for name, path in paths.items():
        settings = split_trailer(path.read_bytes(), repr(name))[1]
        if settings.release and not settings.release_of:
            client = settings.client or name
            releases[client] = max(releases.get(client, ()), parse_release(settings.release))
    return tuple(sorted(releases.items()))


def validate_scenarios(scenarios: Sequence[bytes], build_set: BuildSet) -> None:
    """Apply the checks that need no plug-in, which only workers must have."""
    for index, data in enumerate(scenarios):
        try:
            scenario = decode_structure(data)
            validate_header(scenario, build_set.protocol)
            validate_clients(scenario, build_set.builds)
        except InputError as error:
            raise RequestError(400, f"scenarios[{index}]: {error}") from None

"""Turns campaign files and scenario files into requests."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import get_args

from msgspec import structs

from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.api import (
    MAX_BODY_SIZE,
    MAX_PAGE_LENGTH,
    BuildReference,
    BuildSet,
    CampaignSpec,
    CampaignStatus,
)
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.campaign import MAX_CORE_HOURS, Campaign, normalize_label, parse_duration
from forkhunt.model.documents import FieldError
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario, Suspend
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import Strategy


def load_spec(
    path: Path,
    duration: str | None = None,
    scenario_count: int | None = None,
    seed: int | None = None,
    strategy: str | None = None,
    core_hours: float | None = None,
    name: str | None = None,
) -> tuple[CampaignSpec, dict[str, Build]]:
    """Return the campaign at `path` and its builds. Any limit or `name` replaces that of the file."""
    campaign, builds = load_campaign(path, needs_distinct_builds=True)
    spec = CampaignSpec(
        create_build_set(campaign.protocol, load_protocol(campaign.protocol).version, builds),
        campaign.duration_s,
        campaign.scenarios,
        campaign.seed,
        campaign.search,
        campaign.gate,
        campaign.core_hours,
        campaign.labels,
    )
    spec = override_spec(spec, duration, scenario_count, seed, strategy, core_hours, name)
    if any(
        build.daemon and (build.daemon.requests or build.daemon.membership or build.daemon.messages)
        for build in campaign.builds.values()
    ):
        _try_requests(path, campaign, builds)
    return spec, builds


def override_spec(
    spec: CampaignSpec,
    duration: str | None,
    scenario_count: int | None,
    seed: int | None,
    strategy: str | None,
    core_hours: float | None,
    name: str | None,
) -> CampaignSpec:
    """Return `spec` with the options of a command that are not None. One limit replaces any other."""
    if duration is not None and scenario_count is not None:
        raise InputError("give either --duration or --scenarios, not both")
    if core_hours is not None and (duration, scenario_count) != (None, None):
        raise InputError("give only one of --duration, --scenarios and --core-hours")
    if core_hours is not None and not 0 < core_hours <= MAX_CORE_HOURS:
        raise InputError(
            f"--core-hours {core_hours:g} is out of range: expected over 0, up to {MAX_CORE_HOURS:g}"
        )
    if strategy is not None:
        if strategy.lower() not in get_args(Strategy):
            raise InputError(
                f"unknown strategy {strategy!r}: expected one of {', '.join(get_args(Strategy))}"
            )
        spec = structs.replace(spec, search=structs.replace(spec.search, strategy=strategy.lower()))
    if (duration, scenario_count, core_hours) != (None, None, None):
        duration_s = None if duration is None else parse_duration(duration)
        spec = structs.replace(
            spec, duration_s=duration_s, scenario_limit=scenario_count, core_hours=core_hours
        )
    labels = structs.replace(spec.labels, name=normalize_label(name, ("--name",)) or spec.labels.name)
    return structs.replace(spec, seed=spec.seed if seed is None else seed, labels=labels)


def _try_requests(path: Path, campaign: Campaign, builds: Mapping[str, Build]) -> None:
    # Importing the simulator takes a second, which other campaigns do not need here.
    from forkhunt.fuzzer.membership_trials import try_membership
    from forkhunt.fuzzer.message_trials import try_messages
    from forkhunt.fuzzer.request_trials import try_requests
    from forkhunt.simulator.simulator import create_simulator

    simulator = create_simulator(load_protocol(campaign.protocol), builds)
    try:
        try_messages(simulator, campaign.search.node_counts)
        try_requests(simulator, min(campaign.search.node_counts))
        try_membership(simulator, min(campaign.search.node_counts))
    except FieldError as error:
        raise InputError(f"{path}: {error}") from None


def create_build_set(protocol: str, protocol_version: int, builds: Mapping[str, Build]) -> BuildSet:
    """Return the references to `builds`."""
    references = {name: BuildReference(build.digest, build.runtime) for name, build in builds.items()}
    return BuildSet(protocol, protocol_version, references)


def submit_files(client: ClusterClient, campaign: str, paths: Sequence[Path]) -> CampaignStatus:
    """Add the scenarios at `paths` to `campaign`. If one is invalid, none is added."""
    status = client.get_campaign(campaign)
    build_set = status.spec.build_set
    with open_exporter(client) as exporter:
        get_builds = partial(exporter.download_builds, build_set)
        scenarios = [load_scenario(path, build_set.builds, get_builds) for path in paths]
        for path, scenario in zip(paths, scenarios, strict=True):
            if scenario.protocol != build_set.protocol:
                raise InputError(
                    f"{path}: expected protocol {build_set.protocol!r}, got {scenario.protocol!r}"
                )
        if any(isinstance(rule, Suspend) for scenario in scenarios for rule in scenario.rules):
            _validate_suspensions(paths, scenarios, get_builds())
    for batch in _split_batches(map(encode_scenario, scenarios)):
        status = client.submit_scenarios(campaign, batch)
    return status


def _validate_suspensions(
    paths: Sequence[Path], scenarios: Sequence[Scenario], builds: Mapping[str, Build]
) -> None:
    from forkhunt.simulator.simulator import create_simulator
    from forkhunt.simulator.suspension_validation import validate_suspensions

    simulator = create_simulator(load_protocol(scenarios[0].protocol), builds)
    for path, scenario in zip(paths, scenarios, strict=True):
        try:
            validate_suspensions(simulator, scenario)
        except FieldError as error:
            raise InputError(f"{path}: {error}") from None


def _split_batches(scenarios: Iterable[bytes]) -> Iterator[list[bytes]]:
    """Yield `scenarios` in batches that each fit one request, in which they are base64."""
    batch: list[bytes] = []
    size = 0
    for scenario in scenarios:
        if batch and (len(batch) == MAX_PAGE_LENGTH or size + len(scenario) > MAX_BODY_SIZE // 2):
            yield batch
            batch, size = [], 0
        batch.append(scenario)
        size += len(scenario)
    yield batch

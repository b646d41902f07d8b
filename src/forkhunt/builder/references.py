"""Chooses the builds with which a conformance check compares a build."""

import tempfile
from collections.abc import Callable
from pathlib import Path

from forkhunt.builder.build import build_clients
from forkhunt.builder.conformance import CheckResult, check_build
from forkhunt.builder.recipes import list_protocols
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.campaign import Campaign
from forkhunt.model.errors import InputError
from forkhunt.model.settings import BuildSettings


def check_against_references(
    build: Build, protocol: str | None, campaign_path: Path | None, report_progress: Callable[[str], None]
) -> list[CheckResult]:
    """Check `build` against the builds of `campaign_path`, or else the bundled clients of `protocol`."""
    if campaign_path is None and protocol is not None and protocol.lower() not in list_protocols():
        load_protocol(protocol.lower())  # Reports a misspelled name as unknown.
        raise InputError(f"protocol {protocol!r} has no bundled clients; use --builds CAMPAIGN instead")
    with tempfile.TemporaryDirectory() as directory:
        campaign_path = (
            campaign_path
            or build_clients(
                Path(directory), runtime=build.runtime, protocol=protocol, report_progress=report_progress
            ).campaign_path
        )
        campaign, references = load_campaign(campaign_path)
        if protocol is not None and protocol.lower() != campaign.protocol:
            raise InputError(f"--protocol is {protocol!r}, but {campaign_path} has {campaign.protocol!r}")
        candidate = apply_settings(build, _select_settings(build, campaign, campaign_path))
        return list(check_build(load_protocol(campaign.protocol), candidate, references))


def _select_settings(build: Build, campaign: Campaign, campaign_path: Path) -> BuildSettings:
    """Return the settings of the file `build` in `campaign`, or else those of the builds of its runtime."""
    entries = campaign.builds.values()
    directory = campaign_path.parent
    own_entries = [entry for entry in entries if entry.path and (directory / entry.path).samefile(build.path)]
    descriptions = [entry.daemon for entry in own_entries[:1] or entries if entry.runtime == build.runtime]
    if any(description != descriptions[0] for description in descriptions):
        raise InputError(
            f"the builds of {campaign_path} have different daemon tables; add {build.path} to it"
        )
    return BuildSettings(campaign.execution, next(iter(descriptions), None))

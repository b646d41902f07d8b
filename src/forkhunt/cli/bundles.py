"""What the commands that take a bundle share."""

from pathlib import Path
from typing import Annotated, Final, NamedTuple

import typer

from forkhunt.model.errors import InputError
from forkhunt.model.finding import Reproduction
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.protocols import load_protocol
from forkhunt.triage.bundle import Bundle, read_bundle

EXIT_NOT_REPRODUCED: Final = 3

BundleArgument = Annotated[
    Path, typer.Argument(metavar="BUNDLE", help="The bundle of a finding or a report.")
]


class OpenBundle(NamedTuple):
    """`scenario` is that of `reproduction`, or of the bundle's report if `reproduction` is None."""

    bundle: Bundle
    protocol: Protocol
    reproduction: Reproduction | None
    scenario: Scenario

    @property
    def is_minimized(self) -> bool:
        """Whether `scenario` is the bundle's minimized one."""
        return self.reproduction is not None and self.reproduction is self.bundle.minimized


def open_bundle(path: Path, *, prefers_minimized: bool) -> OpenBundle:
    """Read the bundle at `path`, and decode one of its scenarios."""
    bundle = read_bundle(path)
    protocol = load_protocol(bundle.protocol)
    if bundle.protocol_version > protocol.version:
        raise InputError(
            f"bundle {path} needs version {bundle.protocol_version} of the {protocol.name} plug-in; "
            f"version {protocol.version} is installed"
        )
    reproduction = (bundle.minimized if prefers_minimized else None) or bundle.original
    source = reproduction or bundle.report
    assert source is not None  # `Bundle` guarantees it.
    try:
        return OpenBundle(bundle, protocol, reproduction, decode_scenario(source.scenario, protocol))
    except InputError as error:
        raise InputError(f"bundle {path} has an invalid scenario: {error}") from None

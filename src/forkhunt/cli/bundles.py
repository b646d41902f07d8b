"""What the commands that take a bundle share."""

from pathlib import Path
from typing import Annotated, Final

import typer

EXIT_NOT_REPRODUCED: Final = 3

BundleArgument = Annotated[
    Path, typer.Argument(metavar="BUNDLE", help="The bundle of a finding or a report.")
]

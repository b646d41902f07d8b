"""What the processes of one node share."""

from collections.abc import Collection
from random import Random
from typing import NamedTuple

from forkhunt.model.limits import Limits
from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.linux.sockets import SocketNetwork
from forkhunt.runtimes.native.linux.unix_sockets import UnixBindings
from forkhunt.runtimes.native.volume import Volume


class Machine(NamedTuple):
    """`random` is the node's source of entropy."""

    image: ExecutableImage
    network: SocketNetwork
    volume: Volume
    random: Random
    unix_bindings: UnixBindings
    revision: Revision = CURRENT_REVISION
    limits: Limits = Limits()
    failing_calls: Collection[str] = ()
    cpu_count: int = 1

"""The cluster directory: node addresses in `cluster.json`, and certificates under `tls/`."""

import logging
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Final, Literal, NamedTuple

import msgspec

from forkhunt.model.errors import InputError

CONFIG_NAME: Final = "cluster.json"
STORAGE_COUNT: Final = 3
RELOAD_INTERVAL_S: Final = 1.0
ERROR_RELOAD_DELAY_S: Final = 5.0

Role = Literal["reader", "checker", "worker", "admin", "coordinator", "storage"]
READERS: Final[tuple[Role, ...]] = ("reader", "admin")
CHECKERS: Final[tuple[Role, ...]] = ("checker", "admin")
CHECK_READERS: Final[tuple[Role, ...]] = ("checker", *READERS)
WORKERS: Final[tuple[Role, ...]] = ("worker",)

_logger = logging.getLogger(__name__)


class Endpoint(NamedTuple):
    """A TCP endpoint."""

    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


def parse_address(text: str) -> Endpoint:
    """Return the address in `HOST:PORT`."""
    host, _, port = text.strip().rpartition(":")
    if not host.isprintable():
        raise InputError(f"invalid address {text!r}: the host is not valid UTF-8, or has a control character")
    if not host or not port.isdecimal() or len(port) > 5 or not 0 < int(port) < 1 << 16:
        raise InputError(f"invalid address {text!r}: expected HOST:PORT with a port from 1 to 65535")
    return Endpoint(host.strip("[]").lower(), int(port))


class ConfigFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`automatic_ports` lets the launcher choose other ports if one is taken when all nodes start."""

    version: Literal[1]
    storage: tuple[str, ...]
    coordinators: tuple[str, ...]
    automatic_ports: bool = False


class Cluster:
    """A cluster directory. `storage` and `coordinators` override the addresses in its file."""

    def __init__(self, directory: Path, storage: Sequence[str] = (), coordinators: Sequence[str] = ()):
        path = directory / CONFIG_NAME
        try:
            file = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=ConfigFile)
        except FileNotFoundError:
            raise InputError(
                f"{path} does not exist; pass the cluster's directory as --cluster, "
                "or create a cluster with `forkhunt cluster up` or `forkhunt cluster init`"
            ) from None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path}: {error}") from None
        self.directory = directory
        self.automatic_ports = file.automatic_ports
        self.storage = [parse_address(text) for text in storage or file.storage]
        self.coordinators = [parse_address(text) for text in coordinators or file.coordinators]
        validate_addresses(self.storage, self.coordinators)
        self._overrides = storage, coordinators
        self._reload_at = time.monotonic() + RELOAD_INTERVAL_S

    def get_address(self, role: Literal["storage", "coordinator"], index: int) -> Endpoint:
        """Return a server's address in the current file, so that a machine is replaced without restarts."""
        if time.monotonic() >= self._reload_at:
            self._reload_at = time.monotonic() + RELOAD_INTERVAL_S
            try:
                current = Cluster(self.directory, *self._overrides)
                if len(current.coordinators) != len(self.coordinators):
                    raise InputError("another number of coordinators needs a restart")
                self.storage, self.coordinators = current.storage, current.coordinators
            except (InputError, OSError) as error:
                self._reload_at += ERROR_RELOAD_DELAY_S
                _logger.warning("keeping the previous addresses: %s", error)
        return (self.storage if role == "storage" else self.coordinators)[index]

    def get_identity_path(self, name: str) -> Path:
        """Return the file with the certificate and private key of the identity `name`."""
        return self.directory / "tls" / f"{name.lower()}.pem"

    def create_tls_context(self, identity: str, *, is_server: bool = False) -> ssl.SSLContext:
        """Return a context that presents `identity` and accepts only this cluster's certificates."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        if is_server:
            context.num_tickets = 0  # No client resumes a session.
        for path, load in (
            (self.get_identity_path("ca"), context.load_verify_locations),
            (self.get_identity_path(identity), context.load_cert_chain),
        ):
            try:
                load(path)
            except OSError as error:
                raise InputError(f"cannot load the certificate {path}: {error.strerror}") from None
        # Lists are part of ca.pem. With this flag and no list, OpenSSL would reject every peer.
        if context.cert_store_stats()["crl"]:
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        return context


def validate_addresses(storage: Sequence[Endpoint], coordinators: Sequence[Endpoint]) -> None:
    """Raise `InputError` unless the addresses describe a cluster."""
    if len(storage) != STORAGE_COUNT:
        raise InputError(f"expected {STORAGE_COUNT} storage addresses, got {len(storage)}")
    if not coordinators:
        raise InputError("expected at least one coordinator address")
    addresses = [*storage, *coordinators]
    if repeated := [address for address in addresses if addresses.count(address) > 1]:
        raise InputError(f"address {repeated[0]} is given to more than one node")

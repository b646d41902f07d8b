"""The cluster's certificate authority. A certificate's subject carries its name, role and client."""

import re
from datetime import UTC, datetime
from pathlib import Path
from typing import Final

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from forkhunt.cluster import disk
from forkhunt.cluster.config import STORAGE_COUNT, Role
from forkhunt.model.errors import InputError
from forkhunt.runtimes.atomic_file import PRIVATE_MODE, write_atomically

# Valid at any date (RFC 5280, section 4.1.2.5), so that a wrong clock cannot cut a node off.
_NOT_BEFORE: Final = datetime(1970, 1, 1, tzinfo=UTC)
_NOT_AFTER: Final = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
_AUTHORITY_NAME: Final = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "forkhunt cluster")])
_IDENTITY_NAME: Final = re.compile(r"[a-z0-9][a-z0-9._-]{0,62}")
_DEFAULT_ROLES: Final[tuple[Role, ...]] = ("reader", "worker", "admin", "coordinator")


def create_certificates(directory: Path) -> None:
    """Create an authority in `directory`, and one identity for each role and storage node."""
    disk.create_directory(directory)
    key = ec.generate_private_key(ec.SECP256R1())
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # Signs certificates.
    builder = _create_builder(_AUTHORITY_NAME, key, key, is_authority=True).add_extension(usage, True)
    write_atomically(directory / "ca.key", _encode_key(key), PRIVATE_MODE)
    write_atomically(directory / "ca.pem", _sign_certificate(builder, key), PRIVATE_MODE)
    for role in _DEFAULT_ROLES:
        _write_identity(directory, key, role, role, None)
    for index in range(STORAGE_COUNT):
        _write_identity(directory, key, f"storage-{index}", "storage", None)


def issue_certificate(directory: Path, name: str, role: Role, client: str | None = None) -> Path:
    """Create the identity `name`. A reader with a `client` sees only that client's findings."""
    if not _IDENTITY_NAME.fullmatch(name):
        raise InputError(f"invalid name {name!r}: expected 1 to 63 lower-case letters, digits and ._-")
    if client is not None and role != "reader":
        raise InputError(f"only a reader can be limited to a client, and the role is {role}")
    if (directory / f"{name}.pem").exists():
        raise InputError(f"identity {name!r} already exists in {directory}")
    key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{directory / 'ca.key'} is not an elliptic-curve key")
    return _write_identity(directory, key, name, role, client)


def _write_identity(
    directory: Path, authority_key: ec.EllipticCurvePrivateKey, name: str, role: Role, client: str | None
) -> Path:
    attributes = {
        NameOID.COMMON_NAME: name,
        NameOID.ORGANIZATIONAL_UNIT_NAME: role,
        NameOID.ORGANIZATION_NAME: client,
    }
    subject = x509.Name(x509.NameAttribute(oid, value) for oid, value in attributes.items() if value)
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _create_builder(subject, key, authority_key, is_authority=False)
    purposes = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if role in ("coordinator", "storage"):
        # Clients check this name in place of the host name, so a node can move to another machine.
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
        purposes.append(ExtendedKeyUsageOID.SERVER_AUTH)
    builder = builder.add_extension(x509.ExtendedKeyUsage(purposes), False)
    path = directory / f"{name}.pem"
    write_atomically(path, _sign_certificate(builder, authority_key) + _encode_key(key), PRIVATE_MODE)
    return path


def _create_builder(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .issuer_name(_AUTHORITY_NAME)
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(_NOT_AFTER)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), False)
    )


def _sign_certificate(builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey) -> bytes:
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )

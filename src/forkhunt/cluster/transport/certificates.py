"""The cluster's certificate authority. A certificate's subject carries its name, role and client."""

import re
from pathlib import Path
from typing import Final, cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from forkhunt.cluster.config import STORAGE_COUNT, Role
from forkhunt.cluster.host import disk
from forkhunt.cluster.transport.revocation import (
    AUTHORITY_NAME,
    NOT_AFTER,
    NOT_BEFORE,
    extend_revocation_list,
)
from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.model.errors import InputError

_IDENTITY_NAME: Final = re.compile(r"[a-z0-9][a-z0-9._-]{0,62}")
_DEFAULT_ROLES: Final[tuple[Role, ...]] = ("reader", "worker", "admin", "coordinator")
_PREVIOUS_DIRECTORY: Final = "previous"


def create_certificates(directory: Path) -> None:
    """Create what `directory` lacks of an authority, and of one identity for each role and storage node."""
    disk.create_directory(directory)
    if not (directory / "ca.key").exists():
        if existing := sorted(directory.glob("*.pem")):
            raise InputError(f"{existing[0]} already exists, without the ca.key that signed it")
        new_key = ec.generate_private_key(ec.SECP256R1())
        write_atomically(directory / "ca.key", _encode_key(new_key), PRIVATE_MODE)
    key = _load_authority_key(directory)
    if not (directory / "ca.pem").exists():
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # Signs only.
        builder = _create_builder(AUTHORITY_NAME, key, key, is_authority=True).add_extension(usage, True)
        authority = extend_revocation_list(_sign_certificate(builder, key), key, ())
        write_atomically(directory / "ca.pem", authority, PRIVATE_MODE)
    roles: dict[str, Role] = {role: role for role in _DEFAULT_ROLES}
    roles |= {f"storage-{index}": "storage" for index in range(STORAGE_COUNT)}
    for name, role in roles.items():
        if not (directory / f"{name}.pem").exists():
            _write_identity(directory, key, name, role, None)


def issue_certificate(directory: Path, name: str, role: Role, client: str | None = None) -> Path:
    """Create the identity `name`. With a `client`, it sees only that client's findings, or checks only it."""
    _validate_name(name)
    if client is not None and role not in ("reader", "checker"):
        raise InputError(f"only a reader or a checker can be limited to a client, and the role is {role}")
    if (directory / f"{name}.pem").exists():
        raise InputError(f"identity {name!r} already exists in {directory}")
    return _write_identity(directory, _load_authority_key(directory), name, role, client)


def renew_certificate(directory: Path, name: str) -> Path:
    """Give the identity `name` a new key. Its previous certificate stays valid until it is revoked."""
    key = _load_authority_key(directory)
    certificate = _load_certificate(_get_identity_path(directory, name), key)
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    _record_certificate(directory, name, certificate)  # Earlier releases kept no copy when they issued it.
    role = cast(Role, subject[NameOID.ORGANIZATIONAL_UNIT_NAME])
    return _write_identity(directory, key, name, role, subject.get(NameOID.ORGANIZATION_NAME))


def revoke_certificates(directory: Path, name: str, *, keeps_current: bool) -> list[int]:
    """Add the certificates of `name` to the revocation list in ca.pem, and return their serial numbers."""
    key = _load_authority_key(directory)
    _validate_name(name)
    paths = (directory / _PREVIOUS_DIRECTORY / name).glob("*.pem")
    numbers = {_load_certificate(path, key).serial_number for path in paths}
    if keeps_current or not numbers or (directory / f"{name}.pem").exists():
        current = _load_certificate(_get_identity_path(directory, name), key).serial_number
        numbers = numbers - {current} if keeps_current else numbers | {current}
    if not (serial_numbers := sorted(numbers)):
        raise InputError(f"identity {name!r} has no previous certificate; `cluster renew` creates one")
    authority = extend_revocation_list((directory / "ca.pem").read_bytes(), key, serial_numbers)
    write_atomically(directory / "ca.pem", authority, PRIVATE_MODE)
    return serial_numbers


def _record_certificate(directory: Path, name: str, certificate: x509.Certificate) -> None:
    """Keep a copy for revocation, without the private key: the identity's file can be moved or replaced."""
    previous_directory = directory / _PREVIOUS_DIRECTORY / name
    disk.create_directory(previous_directory)
    content = certificate.public_bytes(serialization.Encoding.PEM)
    write_atomically(previous_directory / f"{certificate.serial_number:x}.pem", content, PRIVATE_MODE)


def _validate_name(name: str) -> None:
    if not _IDENTITY_NAME.fullmatch(name):
        raise InputError(f"invalid name {name!r}: expected 1 to 63 lower-case letters, digits and ._-")


def _get_identity_path(directory: Path, name: str) -> Path:
    _validate_name(name)
    if name == "ca" or not (path := directory / f"{name}.pem").exists():
        raise InputError(f"identity {name!r} does not exist in {directory}")
    return path


def _load_authority_key(directory: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), password=None)
    except (ValueError, TypeError):
        raise InputError(f"{directory / 'ca.key'} is not an unencrypted private key") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{directory / 'ca.key'} is not an elliptic-curve key")
    return key


def _load_certificate(path: Path, authority_key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    """Another authority's certificate is an error: this authority's list could not revoke it."""
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        algorithm = ec.ECDSA(hashes.SHA256())
        authority_key.public_key().verify(certificate.signature, certificate.tbs_certificate_bytes, algorithm)
    except (ValueError, InvalidSignature):
        raise InputError(f"{path} is not a certificate that ca.key has signed") from None
    return certificate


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
    if role in ("coordinator", "storage", "worker"):  # A worker serves its metrics and builds.
        # Clients check this name in place of the host name, so a node can move to another machine.
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), False)
        purposes.append(ExtendedKeyUsageOID.SERVER_AUTH)
    builder = builder.add_extension(x509.ExtendedKeyUsage(purposes), False)
    path = directory / f"{name}.pem"
    certificate = _sign_certificate(builder, authority_key)
    _record_certificate(directory, name, x509.load_pem_x509_certificate(certificate))
    write_atomically(path, certificate + _encode_key(key), PRIVATE_MODE)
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
        .issuer_name(AUTHORITY_NAME)
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(NOT_BEFORE)
        .not_valid_after(NOT_AFTER)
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

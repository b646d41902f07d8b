"""Revocation lists. They are stored in ca.pem, so a node cannot have the authority and lack its list."""

import re
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Final

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

# Valid at any date (RFC 5280, section 4.1.2.5), so that a wrong clock cannot cut a node off.
NOT_BEFORE: Final = datetime(1970, 1, 1, tzinfo=UTC)
NOT_AFTER: Final = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
AUTHORITY_NAME: Final = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "forkhunt cluster")])
_LIST_BLOCK: Final = re.compile(rb"-----BEGIN X509 CRL-----.*?-----END X509 CRL-----\s*", re.DOTALL)


def extend_revocation_list(
    authorities: bytes, key: ec.EllipticCurvePrivateKey, serial_numbers: Iterable[int]
) -> bytes:
    """Return the PEM file `authorities` with `serial_numbers` added to the list that `key` signs.

    During a rotation the file also holds another authority, whose list stays as it is.
    """
    revoked = set(serial_numbers)
    for block in _LIST_BLOCK.findall(authorities):
        if (existing := x509.load_pem_x509_crl(block)).is_signature_valid(key.public_key()):
            revoked.update(entry.serial_number for entry in existing)
            authorities = authorities.replace(block, b"")
    builder = (
        x509.CertificateRevocationListBuilder()
        .issuer_name(AUTHORITY_NAME)
        .last_update(NOT_BEFORE)
        .next_update(NOT_AFTER)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key()), False)
    )
    for number in sorted(revoked):
        entry = x509.RevokedCertificateBuilder().serial_number(number).revocation_date(NOT_BEFORE)
        builder = builder.add_revoked_certificate(entry.build())
    encoded_list = builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    return authorities.rstrip() + b"\n" + encoded_list

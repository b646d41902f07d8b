"""Lets a coordinator recognize what any coordinator has said, even if the log no longer has it."""

import hmac

from forkhunt.cluster.config import Cluster


class Signer:
    """The key is the coordinators' identity file, so `cluster renew coordinator` changes it."""

    def __init__(self, cluster: Cluster):
        self._key = b"".join(cluster.get_identity_path("coordinator").read_bytes().split())

    def sign_message(self, message: bytes) -> str:
        """Return the signature of `message`."""
        return hmac.digest(self._key, message, "sha256")[:16].hex()

    def is_authentic(self, message: bytes, signature: str) -> bool:
        """Test whether `signature` is that of `message`."""
        return signature.isascii() and hmac.compare_digest(self.sign_message(message), signature)

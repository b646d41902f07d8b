"""The plug-in's entry point. It adds keys, signatures and proposers to clients/recipes/cometbft.toml."""

import base64
import hashlib
from collections.abc import Mapping
from functools import cache

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from forkhunt.model.messages import Fields
from forkhunt.model.scenario import Scenario
from forkhunt.protocols.cometbft.signing import sign_message
from forkhunt.protocols.daemon.plugin import DescribedBftProtocol


@cache
def _create_key(label: str) -> tuple[str, str, str]:
    """Return the address, and the public and private key in base64, of the Ed25519 test key `label`."""
    seed = hashlib.sha256(label.encode()).digest()
    public_key = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()
    address = hashlib.sha256(public_key).digest()[:20].hex()
    return address, base64.b64encode(public_key).decode(), base64.b64encode(seed + public_key).decode()


class CometBft(DescribedBftProtocol):
    """Each node has a validator key, and a node key for its encrypted connections."""

    name = "cometbft"
    # The routine that logs a vote also adds it to the state that is gossiped, and does that afterwards.
    monitor_options = DescribedBftProtocol.monitor_options._replace(has_late_logs=False)
    signing_keys = ("chain_id", "private_key")

    def create_variables(self, index: int) -> dict[str, str]:
        address, public_key, private_key = _create_key(f"validator {index}")
        node_id, _, node_key = _create_key(f"node {index}")
        return super().create_variables(index) | {
            "address": address.upper(),
            "public_key": public_key,
            "private_key": private_key,
            "node_id": node_id,
            "node_key": node_key,
        }

    def sign_message(
        self, channel: str, original: Fields, edited: Fields, signing: Mapping[str, str]
    ) -> Fields:
        return sign_message(original, edited, signing)

    def list_proposers(self, scenario: Scenario, height: int, round_count: int) -> list[int]:
        """Follow `ValidatorSet.IncrementProposerPriority`. Each height and each round is one increment."""
        weights, proposers = self.get_initial_weights(scenario), []
        # The lower address wins a tie.
        validators = sorted(range(len(weights)), key=lambda node: self.create_variables(node)["address"])
        priorities = {node: 0 for node in validators if weights[node]}
        for _ in range(height - 1 + round_count):
            priorities = {node: priority + weights[node] for node, priority in priorities.items()}
            proposers.append(max(priorities, key=priorities.__getitem__))
            priorities[proposers[-1]] -= sum(weights)
        return proposers[height - 1 :]

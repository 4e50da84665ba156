"""The roster and the signer, from the alliance manifest and a node's key."""

from typing import TYPE_CHECKING

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.structs import replace

from cerise.config.alliance import NEVER_TRAINED_ROUND, Alliance
from cerise.config.training import MAX_HOLDER_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.rounds.signing import Roster, Signer

if TYPE_CHECKING:
    from cerise.runtime.context import NodeContext


def create_roster(alliance: Alliance) -> Roster:
    """Return the signature keys of the operators that have joined, and train or have trained."""
    public_keys = {
        operator_index: Ed25519PublicKey.from_public_bytes(public_key)
        for operator_index, public_key in enumerate(alliance.operator_public_keys)
        if public_key and alliance.departure_rounds.get(operator_index) != NEVER_TRAINED_ROUND
    }
    operators = alliance.topology.operators
    active_indexes = tuple(index for index in public_keys if operators[index].is_trainer)
    max_holder_count = MAX_HOLDER_COUNT
    if applies_version_7_rules(alliance.active_version):
        # The topology's check counts every trainer, including those that have not joined yet.
        max_holder_count = alliance.topology.training.get_max_holder_count()
    return Roster(
        alliance.cluster_id,
        public_keys,
        active_indexes,
        alliance.departure_rounds,
        alliance.earlier_rosters,
        max_holder_count,
    )


def record_earlier_roster(current: Alliance, revised: Alliance) -> Alliance:
    """Return `revised`, with the members of `current` in `earlier_rosters` if they differ."""
    indexes = create_roster(current).active_indexes
    if not current.topology.training.enabled or indexes == create_roster(revised).active_indexes:
        return revised
    return replace(revised, earlier_rosters=(*current.earlier_rosters, indexes))


def create_signer(context: "NodeContext") -> Signer:
    """Return the signer of an operator node."""
    return Signer(context.alliance.cluster_id, context.node.index, context.load_signing_key())

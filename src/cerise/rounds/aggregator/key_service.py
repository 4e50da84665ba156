"""The leader's relay of key generation, connected to the round log."""

import time

from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.keys import EpochCertificate, KeyRelay
from cerise.rounds.log.commands import ActivateEpoch
from cerise.rounds.log.state import LogState
from cerise.rounds.records import KeySummary
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import THRESHOLD


class KeyService:
    """Keeps one relay for each term, roster and version of the settings."""

    def __init__(self, replica: LogReplica) -> None:
        self._replica = replica
        self._relay: KeyRelay | None = None
        self._relay_scope: object = None

    async def relay_request(self, operator_index: int, request: bytes) -> bytes:
        """Answer an operator's poll, and commit the epoch that it completes."""
        replica = self._replica
        relay = self._get_relay()
        epochs = replica.state.epochs
        if _is_latest_key_suspect(replica.state) or _lacks_holders(replica.state):
            relay.request_rotation()
        now_seconds = replica.log.correct_time(time.time())
        reply = relay.handle_request(
            operator_index,
            request,
            replica.decode_epoch(epochs[-1]) if epochs else None,
            create_schedule(replica.context.alliance).get_round_number(now_seconds),
            time.monotonic(),
        )
        if (encoded := relay.take_certificate()) is not None:
            certificate = EpochCertificate.decode(encoded, replica.roster)
            public_key = certificate.public_key
            groups = public_key.holders, public_key.context.non_holders
            summary = KeySummary(certificate.epoch, certificate.first_round, *groups)
            await replica.commit_command(
                ActivateEpoch(summary, public_key.endorsement_quorum, encoded)
            )
        return reply

    def request_rotation(self, known_epoch: int) -> None:
        """Make a new epoch due, unless one above `known_epoch` is already activated."""
        relay = self._get_relay()
        epochs = self._replica.state.epochs
        if epochs and epochs[-1].summary.epoch <= known_epoch:
            relay.request_rotation()

    def _get_relay(self) -> KeyRelay:
        replica = self._replica
        replica.require_leadership()
        settings = replica.context.alliance.topology.training
        version = replica.context.alliance.active_version
        scope = (replica.raft.term, replica.roster, settings, version)
        if self._relay is None or scope != self._relay_scope:
            self._relay_scope = scope
            self._relay = KeyRelay(
                replica.roster,
                grace_seconds=settings.key_grace_seconds,
                rotation_round_count=settings.key_rotation_round_count,
                version=version,
            )
        return self._relay


def _is_latest_key_suspect(state: LogState) -> bool:
    """Return whether the key has failed to open a sum and never opened one, with 10 holders.

    Any 10 public-key shares fit a polynomial, so only a round can reveal a wrong one.
    """
    if not state.epochs or not state.finished:
        return False
    key, last = state.epochs[-1].summary, state.finished[-1]
    return (
        len(key.holder_indexes) == THRESHOLD
        and last.epoch == key.epoch
        and last.decrypted_ms is not None
        and not any(
            each.epoch == key.epoch
            and (each.model_digest or each.precision_margin_bits is not None)
            for each in reversed(state.finished)
        )
    )


def _lacks_holders(state: LogState) -> bool:
    """Return whether the last round had its endorsers, but too few of the latest committee."""
    if not state.epochs or not state.finished:
        return False
    key, last = state.epochs[-1].summary, state.finished[-1]
    return (
        bool(key.non_holder_indexes)
        and (last.epoch, last.phase) == (key.epoch, "aborted")
        and 0 < last.partial_decryption_count < THRESHOLD
    )

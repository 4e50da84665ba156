"""Who may make which call. A peer's role and index come from its TLS certificate."""

import time

from cerise.config.alliance import Role
from cerise.errors import AuthorizationError, UnavailableError
from cerise.identity.tls import PeerIdentity
from cerise.rounds import protocol
from cerise.rounds.certificates import MemberList, ModelStatement
from cerise.rounds.log import commands
from cerise.rounds.signing import Roster, Statement, VerificationError, decode_statement
from cerise.rounds.statements import (
    Attestation,
    Endorsement,
    Header,
    ModelEndorsement,
    OpeningFailure,
    PartialDecryption,
)

_OPERATORS = frozenset({Role.OPERATOR})
_MAINTAINERS = _OPERATORS | {Role.ADMIN}
_PARTICIPANTS = _OPERATORS | {Role.AGGREGATOR}
_READERS = _MAINTAINERS | _PARTICIPANTS | {Role.GATEWAY}

_STATEMENT_TYPE_BY_COMMAND: dict[type, type[Statement]] = {
    commands.AddAttestation: Attestation,
    commands.AddContribution: Header,
    commands.AddEndorsement: Endorsement,
    commands.AddPartialDecryption: PartialDecryption,
    commands.AddModelEndorsement: ModelEndorsement,
    commands.AddCertification: ModelStatement,
    commands.AddOpeningFailure: OpeningFailure,
}

# Log writes by one peer. An operator makes up to seven in a round.
MAX_COMMANDS_PER_SECOND = 100


def authorize_call(peer: PeerIdentity, call: protocol.Call, roster: Roster) -> None:
    """Raise AuthorizationError unless `peer` may make `call`."""
    if peer.role not in _get_permitted_roles(call):
        raise AuthorizationError(f"role {peer.role} may not make this {type(call).__name__} call")
    if peer.role is Role.OPERATOR and peer.index not in roster.active_indexes:
        raise AuthorizationError(f"operator_index={peer.index} is not a member of the alliance")
    if isinstance(call, protocol.Submit) and not isinstance(call.command, commands.RetryRound):
        command = call.command
        author = command.signed if isinstance(command, commands.SignedCommand) else command
        author_index = author.operator_index
        if author_index != peer.index:
            raise AuthorizationError(
                f"operator_index={peer.index} may not submit for operator_index={author_index}"
            )


def is_command_call(call: protocol.Call) -> bool:
    """Return whether the command line makes `call`. Any other belongs to the node protocol."""
    return Role.ADMIN in _get_permitted_roles(call)


def verify_command_signature(command: commands.ClientCommand, roster: Roster) -> None:
    """Raise VerificationError if the command carries a statement that its author did not sign."""
    if isinstance(command, commands.SignedCommand):
        roster.verify_signed(command.signed, _STATEMENT_TYPE_BY_COMMAND[type(command)])
    if isinstance(command, commands.AddCertification) and (signed := command.member_list):
        round_number = decode_statement(command.signed.payload, ModelStatement).round_number
        actual = (signed.operator_index, roster.verify_signed(signed, MemberList).round_number)
        if actual != (command.signed.operator_index, round_number):
            raise VerificationError(f"member_list is not the signer's for round {round_number}")


def _get_permitted_roles(call: protocol.Call) -> frozenset[Role]:
    match call:
        case protocol.ListRounds() | protocol.GetCertificate():
            return _READERS
        case protocol.GetChunk():
            return _READERS if call.bucket.kind == "model" else _PARTICIPANTS
        case protocol.InspectChunks():
            return _PARTICIPANTS
        case protocol.RotateKey() | protocol.Submit(command=commands.RetryRound()):
            return _MAINTAINERS
        case _:
            return _OPERATORS


class CommandRateLimit:
    """Counts each peer's log writes in windows of one second."""

    def __init__(self) -> None:
        self._window = 0
        self._count_by_peer: dict[PeerIdentity, int] = {}

    def charge_peer(self, peer: PeerIdentity) -> None:
        """Count one write, or raise UnavailableError if the peer is over the limit."""
        if (window := int(time.monotonic())) != self._window:
            self._window, self._count_by_peer = window, {}
        self._count_by_peer[peer] = self._count_by_peer.get(peer, 0) + 1
        if self._count_by_peer[peer] > MAX_COMMANDS_PER_SECOND:
            raise UnavailableError(f"more than {MAX_COMMANDS_PER_SECOND} commands a second")

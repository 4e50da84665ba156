"""Dishonest aggregators: some alter their replies, or all of them show a second manifest."""

import asyncio
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import msgspec

from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from cerise.rounds import protocol
from cerise.rounds.log import commands
from cerise.rounds.log.state import ActiveRound, LogState
from cerise.rounds.signing import Signed
from cerise.rounds.statements import compute_manifest_digest
from tests.rounds.scripted_aggregator import add_offset

if TYPE_CHECKING:
    from tests.rounds.simulation.alliance import SimulatedAlliance
    from tests.rounds.simulation.connections import SimulatedConnection
    from tests.rounds.simulation.nodes import SimulatedAggregator

# Above every index of the real log.
_FIRST_FORGED_VERSION = 1 << 40
_POLL_SECONDS = 0.05
_call_decoder = msgspec.msgpack.Decoder(protocol.Call)


class ForgedLog:
    """Shows operators a round again, and records whatever they sign for it.

    With `manifest` the round is sealed. Without, it is collecting and has no contribution yet.
    """

    def __init__(
        self, state: LogState, manifest: Mapping[int, Signed] | None, chunks: Mapping[bytes, bytes]
    ) -> None:
        assert state.active is not None
        self.active = ActiveRound(state.active.summary)
        if manifest is not None:
            self.active.headers = dict(manifest)
            self.active.manifest_digest = compute_manifest_digest(manifest)
            # These are valid signatures, but for the real manifest.
            self.active.endorsements = dict(state.active.endorsements)
        model = state.find_model()
        self._certificate = None if model is None else model.certificate
        self._challenges, self._attestations = dict(state.challenges), dict(state.attestations)
        self._chunks = chunks
        self._version = _FIRST_FORGED_VERSION + 1

    async def answer_call(self, call: protocol.Call) -> object:
        match call:
            case protocol.Watch(version):
                while version == self._version:
                    await asyncio.sleep(_POLL_SECONDS)
                # A view without the round makes an operator end its session and start another.
                is_first = version < _FIRST_FORGED_VERSION
                return protocol.View(
                    _FIRST_FORGED_VERSION if is_first else self._version,
                    None if is_first else self.active,
                    self._certificate,
                    self._challenges,
                    self._attestations,
                )
            case protocol.Submit(command):
                self._record_command(command)
                self._version += 1
            case protocol.GetChunk(_, digest) if digest in self._chunks:
                return self._chunks[digest]
            case protocol.InspectChunks(_, digests):
                return [None] * len(digests)
            case protocol.PutChunk():
                pass
            case _:
                raise UnavailableError(f"the forged log does not answer {type(call).__name__}")
        return None

    def _record_command(self, command: commands.ClientCommand) -> None:
        match command:
            case commands.AddChallenge(operator_index, nonce):
                self._challenges[operator_index] = nonce
            case commands.AddAttestation(signed):
                self._attestations[signed.operator_index] = signed
            case commands.AddEndorsement(signed):
                self.active.endorsements[signed.operator_index] = signed


class Adversary:
    """Every call to an aggregator passes through `answer_call`."""

    def __init__(self, alliance: "SimulatedAlliance") -> None:
        self._alliance = alliance
        self.altering_slots: set[int] = set()
        self._altered_slots_by_round: dict[int, set[int]] = {}
        self.forged_log: ForgedLog | None = None

    def forge_log(self, contribution_count: int) -> None:
        """Show the sealed round with so many of its contributions, or with 0 as collecting."""
        alliance = self._alliance
        state = alliance.get_leader_state()
        assert state.active is not None
        headers = sorted(state.active.headers.items())
        manifest = dict(alliance.simulation.random.sample(headers, contribution_count))
        self.set_forged_log(ForgedLog(state, manifest or None, alliance.checker.chunk_by_digest))

    def set_forged_log(self, forged_log: ForgedLog | None) -> None:
        """Have `forged_log` answer the operators, or with None the real log."""
        if forged_log is not self.forged_log:
            self.forged_log = forged_log
            for link in self._alliance.link_by_names.values():
                link.reset_connection()

    async def answer_call(
        self, server: "SimulatedAggregator", connection: "SimulatedConnection", request: bytes
    ) -> bytes:
        call: Any = _call_decoder.decode(request)
        is_forgeable = not (
            isinstance(call, protocol.ExchangeKeyMessage)
            or (isinstance(call, protocol.GetChunk) and call.bucket.kind == "model")
        )
        if self.forged_log and is_forgeable and connection.peer.role is Role.OPERATOR:
            return msgspec.msgpack.encode(await self.forged_log.answer_call(call))
        reply = await server.dispatcher.handle_call(connection, request)
        if isinstance(call, protocol.GetBodySum):
            self._alliance.checker.check_body_sum(call, msgspec.msgpack.decode(reply))
        if server.node.slot not in self.altering_slots:
            return reply
        result = msgspec.msgpack.decode(reply)
        if isinstance(call, protocol.GetBodySum):
            result = add_offset(result)
            slots = self._altered_slots_by_round.setdefault(call.round_number, set())
            slots.add(server.node.slot)
            if len(slots) > len(self._alliance.group.nodes) // 2:
                self._alliance.checker.is_search_expected = True
        elif (
            isinstance(call, protocol.GetChunk) and self._alliance.simulation.random.random() < 0.3
        ):
            result = result[:-1] + bytes([result[-1] ^ 1])
        return msgspec.msgpack.encode(result)

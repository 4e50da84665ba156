"""The leader's interface to the rows that only sealed files have."""

from collections.abc import Callable

from cerise.protocol.records import Records
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold_messages import ColdMessages
from cerise.reservations.leader.cold_requests import ColdRequests
from cerise.reservations.leader.stored_rows import ColdDirectives, RowReader
from cerise.reservations.state.batch import Chunk, Directive
from cerise.reservations.state.state_machine import StateMachine


class ColdRows:
    """Attaches rows to the leader's entries, and delays the operations whose rows are being read.

    An entry's operations pass through this between `begin_entry` and `end_entry`.
    """

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        send_responses: Callable[[Records], None],
        max_wait_seconds: float,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._reader = reader = RowReader(machine, host)
        self._messages: dict[int, ColdMessages] = {}
        self._directives = ColdDirectives(reader, raft.request_proposal)
        self._requests = ColdRequests(machine, raft, host, reader, send_responses, max_wait_seconds)

    @property
    def has_directives(self) -> bool:
        return bool(self._directives.queues)

    def reset_stream(self, peer: int) -> None:
        """Start from the replicated state of the stream from `peer`."""
        self._messages[peer] = ColdMessages(
            self._machine.streams, peer, self._reader, self._raft.request_proposal
        )

    def begin_entry(self) -> None:
        """Start an entry, which may turn out to be empty."""

    def resume_messages(self, peer: int) -> list[int]:
        """Return the sequences of the deferred messages that the entry applies."""
        return self._messages[peer].take_ready_sequences()

    def can_take_messages(self, peer: int) -> bool:
        return not self._messages[peer].is_full

    def defer_messages(self, chunk: Chunk) -> list[int]:
        """Return the sequences of the stream's next `chunk` that the entry must defer."""
        return self._messages[chunk.sender].defer_messages(chunk)

    def exchange_directives(self, directives: list[Directive]) -> list[Directive]:
        """Take new `directives`. Return those, new or earlier, that can enter the log now."""
        return self._directives.exchange_directives(directives)

    def exchange_requests(self, payload: bytearray) -> bytearray:
        """Take new requests. Return those, new or earlier, that can enter the log now."""
        return self._requests.exchange_requests(payload)

    def end_entry(self) -> bytes:
        """Return the entry's `stored_rows`."""
        return self._reader.take_rows()

    def handle_tick(self) -> None:
        self._requests.handle_tick()
        for messages in self._messages.values():
            messages.handle_tick(self._host.get_monotonic_seconds())

    def close(self) -> None:
        """Drop all requests. The gateways send them to the next leader."""
        self._requests.close()

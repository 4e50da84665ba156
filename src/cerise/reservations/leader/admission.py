"""The first stage of a request: the leader queues it for an entry, or rejects it."""

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.records import REQUEST_DTYPE, create_responses, view_bytes, view_records
from cerise.protocol.replica_wire import FrameKind
from cerise.raft.core.clock import UNUSABLE_CLOCK_STATES
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.leader.protection import Protection
from cerise.reservations.leader.request_queue import RequestQueue, add_cancellation_times


class Admission:
    """Belongs to one term."""

    def __init__(
        self,
        region: int,
        raft: RaftMember,
        host: ReplicaHost,
        status: LogStatus,
        queue: RequestQueue,
        protection: Protection,
    ) -> None:
        self._region = region
        self._raft = raft
        self._host = host
        self._status = status
        self._queue = queue
        self._protection = protection

    def is_overloaded(self) -> bool:
        """Return whether new requests are rejected, because the log or the storage is behind."""
        now = self._host.get_monotonic_seconds()
        return self._queue.is_overloaded(now) or not self._status.has_storage()

    def add_requests(self, gateway_index: int, payload: bytes) -> None:
        """Add a gateway's frame to the open batch, or reject the requests that cannot be served."""
        status, now = self._status, self._host.get_monotonic_seconds()
        if status.clock_state in UNUSABLE_CLOCK_STATES:
            self._reject_requests(gateway_index, payload, Reason.NO_LEADER)
            return
        if status.is_unconfirmed():
            self._reject_requests(gateway_index, payload, Reason.REBUILDING)
            return
        if status.is_rolled_back():
            payload = self._reject_earlier_ids(gateway_index, payload)
        if wall_time_ms := self._raft.clock.get_later_wall_time_ms(now):
            payload = add_cancellation_times(payload, wall_time_ms)
        payload, releases = self._protection.split_excess(payload)
        payload, excess = self._queue.split_excess(payload, now)
        self._reject_requests(gateway_index, releases + excess, Reason.OVERLOADED)
        if not status.has_storage():
            # A lookup stores no shift, and a site needs it to resolve an `unknown` answer.
            requests = view_records(payload, REQUEST_DTYPE)
            is_lookup = requests["kind"] == Kind.LOOKUP
            self._reject_requests(gateway_index, requests[~is_lookup].tobytes(), Reason.OVERLOADED)
            payload = requests[is_lookup].tobytes()
        if payload:
            self._queue.add_requests(gateway_index, payload, now)
            self._raft.request_proposal()

    def _reject_earlier_ids(self, gateway_index: int, payload: bytes) -> bytes:
        """Reject the requests that may name a shift which a rollback lost. Return the others."""
        requests = view_records(payload, REQUEST_DTYPE)
        is_new = self._status.mark_later_ids(requests) & (requests["replaced_id_high"] == 0)
        self._reject_requests(gateway_index, requests[~is_new].tobytes(), Reason.REBUILDING)
        return bytes(view_bytes(requests.compress(is_new)))

    def _reject_requests(self, gateway_index: int, payload: bytes, reason: Reason) -> None:
        if payload:
            requests = view_records(payload, REQUEST_DTYPE)
            responses = create_responses(requests, self._region, Status.REJECTED, reason)
            self._host.send_to_gateway(gateway_index, FrameKind.ANSWERS, view_bytes(responses))

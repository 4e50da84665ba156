"""The third stage of a request: the leader sends the results of an applied entry."""

import numpy as np

from cerise.protocol.codes import Status
from cerise.protocol.records import Records, view_bytes, view_records
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME, FrameKind
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.commit_records import CommitRecords
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.leader.protection import Protection
from cerise.reservations.leader.request_queue import RequestQueue
from cerise.reservations.leader.timeouts import Timeouts
from cerise.reservations.state.batch import Batch
from cerise.reservations.state.state_machine import StateMachine

# By status, whether a response awaits the record of its commit. An ending must not overtake the
# acceptance before it. A refusal starts no load, and may have little of its deadline left.
_AWAITS_COMMIT_RECORD = np.isin(
    np.arange(256), [Status.ACCEPTED, Status.CANCELLING, Status.CANCELLED, Status.REVOKED]
)


class Delivery:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        host: ReplicaHost,
        *,
        status: LogStatus,
        queue: RequestQueue,
        timeouts: Timeouts,
        protection: Protection,
        commit_records: CommitRecords,
    ) -> None:
        self._machine = machine
        self._host = host
        self._status = status
        self._queue = queue
        self._timeouts = timeouts
        self._protection = protection
        self._commit_records = commit_records

    def deliver_outputs(self, batch: Batch, has_operations: bool) -> None:
        """Answer the gateways and start the timeouts of a batch that has just been applied."""
        outputs = self._machine.outputs
        revocation_count, hold_count = outputs.counts.item(0)
        outputs.counts.fill(0)
        self._commit_records.handle_batch(batch, has_operations)
        for gateway_index, responses in self._protection.take_protected_responses():
            self.send_records(gateway_index, FrameKind.ANSWERS, responses)
        self._send_responses(outputs.revocations[:revocation_count])
        if batch.requests:
            arrival_seconds = self._queue.finish_requests(len(batch.requests))
            if hold_count > 0:
                self._timeouts.add_holds(outputs.new_holds[:hold_count], arrival_seconds)

    def _send_responses(self, revocations: Records) -> None:
        """Send the last entry's responses and `revocations`, now or after its commit record."""

        def send_delayed(is_recorded: bool) -> None:
            # Otherwise the gateways repeat their requests to the next leader.
            for arguments in delayed if is_recorded else ():
                self.send_records(*arguments)

        outputs, delayed = self._machine.outputs, list[tuple[int, FrameKind, Records]]()
        response_counts = outputs.response_counts.tolist()
        outputs.response_counts.fill(0)
        if is_rolled_back := self._status.is_rolled_back():
            self._status.record_rollback()
        if len(revocations) > 0:
            revocations = view_records(bytes(view_bytes(revocations)), revocations.dtype)
        for gateway_index, count in enumerate(response_counts):
            if count > 0:
                responses, kind = outputs.responses[gateway_index, :count], FrameKind.ANSWERS
                responses = self._protection.withhold_responses(responses)
                if is_rolled_back:
                    responses = responses.compress(self._status.mark_later_ids(responses))
                is_delayed = _AWAITS_COMMIT_RECORD.take(responses["status"])
                is_delayed &= self._commit_records.is_delaying
                delayed_count = np.count_nonzero(is_delayed)
                if delayed_count < len(responses):
                    self.send_records(gateway_index, kind, responses.compress(~is_delayed))
                if delayed_count > 0:
                    delayed.append((gateway_index, kind, responses.compress(is_delayed)))
            if len(revocations) > 0:
                delayed.append((gateway_index, FrameKind.REVOCATIONS, revocations))
        if delayed:
            self._commit_records.call_after_record(send_delayed)

    def send_records(self, gateway_index: int, kind: FrameKind, records: Records) -> None:
        for start in range(0, len(records), MAX_REQUESTS_PER_FRAME):
            payload = view_bytes(records[start : start + MAX_REQUESTS_PER_FRAME])
            self._host.send_to_gateway(gateway_index, kind, payload)

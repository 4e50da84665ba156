"""Reports changed shifts to the gateways that have subscribed. Without one, it does no work.

The reports follow the state, since a response may be withheld, expire or go to a lookup. A new
leader reads the changes that a gateway has missed from the store, or every site would list again.
"""

import asyncio
import itertools
from functools import partial

import msgspec
import numpy as np

from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.protocol.records import join_records, view_bytes
from cerise.protocol.replica_wire import SUBSCRIBE_CHANGES_METHOD, FrameKind
from cerise.protocol.shift_changes import CHANGE_DTYPE, ChangePosition, Subscription, list_changes
from cerise.reservations.node.replica import Replica
from cerise.reservations.queries.scheduler import NOT_LEADER_MESSAGE, Caller, Job, Result
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY
from cerise.reservations.table.scanning import REFUSED_MASK, Selection
from cerise.transport import Connection, Router

# After a report, the changes of this time are reported together.
_REPORT_INTERVAL_SECONDS = 0.05
_IDLE_INTERVAL_SECONDS = 0.01
# A gateway that has missed more ranges of about 30,000 stored shifts reports a gap instead.
_MAX_MISSED_RANGE_COUNT = 16


def create_resumption_job(machine: StateMachine, timestamp: int, position: ChangePosition) -> Job:
    """Return a job for the Subscription of a gateway that has the changes up to `timestamp`."""
    view = machine.store.create_view(
        Selection(source=machine.region, after_timestamp=timestamp, status_mask=~REFUSED_MASK)
    )

    def read_changes() -> Subscription:
        parts = []
        ranges = view.iterate_ranges(MIN_KEY)
        for rows, next_key in itertools.islice(ranges, _MAX_MISSED_RANGE_COUNT):
            parts.append(list_changes(rows))
            if next_key is None:
                changes = np.unique(
                    join_records(parts, CHANGE_DTYPE).view(f"S{CHANGE_DTYPE.itemsize}")
                )
                return Subscription(position, changes.tobytes())
        return Subscription(position, None)

    return read_changes


class ChangePublisher:
    """`gateways` has the connection of each of the region's gateways, by index."""

    def __init__(self, router: Router, replica: Replica, gateways: dict[int, Connection]) -> None:
        self._replica = replica
        self._gateways = gateways
        # The region's timestamp at each connection's first subscription.
        self._subscribers: dict[Connection, int] = {}
        self._timer: asyncio.TimerHandle | None = None
        router.add_call_handler(SUBSCRIBE_CHANGES_METHOD, self._handle_subscription)
        router.add_close_handler(self._remove_subscriber)

    def _remove_subscriber(self, connection: Connection) -> None:
        self._subscribers.pop(connection, None)

    async def _handle_subscription(self, connection: Connection, request: bytes) -> bytes:
        if self._gateways.get(connection.peer.index) is not connection:
            raise AuthorizationError("only the region's gateways may subscribe to shift changes")
        start_timestamp = self._replica.machine.get_register("timestamp")
        if not connection.is_closed:
            start_timestamp = self._subscribers.setdefault(connection, start_timestamp)
            # The replica may have installed a snapshot, whose machine records nothing yet.
            self._send_report()
        if not request:
            return b""
        try:
            previous = msgspec.msgpack.decode(request, type=ChangePosition | None)
        except msgspec.DecodeError as error:
            raise InputError(f"invalid subscription: {error}") from None
        return msgspec.msgpack.encode(await self._resume_reports(previous, start_timestamp))

    async def _resume_reports(
        self, previous: ChangePosition | None, start_timestamp: int
    ) -> Result:
        """Call it directly after a report to a subscriber since `start_timestamp`."""
        machine, leader = self._replica.machine, self._replica.leader
        if leader is None:
            # A follower records no changes.
            raise UnavailableError(NOT_LEADER_MESSAGE)
        epoch, timestamp = self._replica.raft.epoch, machine.get_register("timestamp")
        position = ChangePosition(epoch, leader.term, timestamp)
        # A recovery can undo changes.
        if previous is None or previous.epoch != epoch:
            return Subscription(position, None)
        if previous.term == leader.term and previous.timestamp >= start_timestamp:
            return Subscription(position, b"")
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        create_job = partial(create_resumption_job, machine, previous.timestamp, position)
        leader.queries.add_query(Caller((None, None)), create_job, future.set_result)
        if isinstance(result := await asyncio.shield(future), CeriseError):
            return Subscription(position, None)
        return result

    def _send_report(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        shifts = self._replica.machine.take_status_changes(is_recording=bool(self._subscribers))
        if not self._subscribers:
            return
        is_idle = shifts is None or len(shifts) == 0
        delay_seconds = _IDLE_INTERVAL_SECONDS if is_idle else _REPORT_INTERVAL_SECONDS
        self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._send_report)
        if shifts is None:
            for connection in list(self._subscribers):
                # Its gateway then asks for the changes that it has missed.
                connection.close()
        elif not is_idle and len(changes := list_changes(shifts)) > 0:
            for connection in list(self._subscribers):
                connection.send(FrameKind.SHIFT_CHANGES, view_bytes(changes))

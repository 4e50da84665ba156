"""Limits the CPU time that requests with many intervals take, and shares it among operators.

Every replica applies an entry on its event loop, so a long one would delay all other requests and
the heartbeats. journal/flexible-requests.md has the measurements.
"""

from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import SITE_INDEX_BITS, Kind
from cerise.protocol.records import REQUEST_DTYPE, Records, view_bytes
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.planning import estimate_work
from cerise.reservations.leader.request_queue import reject_requests
from cerise.reservations.state.state_machine import StateMachine

# A token bucket of estimated CPU time. It refills in one tick, and its size bounds an entry.
MAX_WORK_NS = 3_000_000
_WORK_NS_PER_SECOND = 300_000_000
# A request up to this costs little more than its row, so the size of an entry bounds its work.
_MAX_FREE_WORK_NS = 400


class _Group(NamedTuple):
    """Requests of one operator that arrived together."""

    expiry_seconds: float
    requests: Records
    work_ns: NDArray[np.int64]


class SearchQueues:
    """A FIFO for each operator, of the expensive requests for which the bucket had too little."""

    def __init__(self, machine: StateMachine, host: ReplicaHost, max_wait_seconds: float) -> None:
        self._machine = machine
        self._host = host
        # The other half remains for the queue before the log.
        self._max_wait_seconds = max_wait_seconds / 2
        # No queue is empty.
        self._queues: dict[int, deque[_Group]] = defaultdict(deque)
        self._budget_ns = float(MAX_WORK_NS)
        self._refill_seconds = host.get_monotonic_seconds()

    def has_requests(self) -> bool:
        return bool(self._queues)

    def exchange_requests(self, payload: bytearray, now: float) -> bytearray:
        """Take new requests. Return those, new or earlier, that can enter the log now."""
        if not (payload or self._queues):
            return payload
        refill_ns = (now - self._refill_seconds) * _WORK_NS_PER_SECOND
        # A debt is forgiven, or many flooding operators could accumulate one that outlasts them.
        self._budget_ns = min(max(self._budget_ns + refill_ns, 0), MAX_WORK_NS)
        self._refill_seconds = now
        requests = np.frombuffer(payload, REQUEST_DTYPE)
        work_ns = np.empty(len(requests), np.int64)
        total_ns = estimate_work(self._machine.routing.routes, requests, work_ns)
        if total_ns <= self._budget_ns and not self._queues:
            self._budget_ns -= total_ns
            return payload
        is_expensive = work_ns > _MAX_FREE_WORK_NS
        # A site's cheap request must not overtake its expensive ones, nor the reverse.
        queued = [group.requests["site_key"] for queue in self._queues.values() for group in queue]
        site_keys = np.concatenate([requests["site_key"][is_expensive], *queued])
        is_expensive |= (requests["kind"] == Kind.RESERVE) & np.isin(
            requests["site_key"], site_keys
        )
        operator_indexes = requests["site_key"] >> SITE_INDEX_BITS
        for operator_index in set(operator_indexes[is_expensive].tolist()):
            is_member = is_expensive & (operator_indexes == operator_index)
            self._queues[operator_index].append(
                _Group(
                    now + self._max_wait_seconds, requests.compress(is_member), work_ns[is_member]
                )
            )
        # The queued requests come first, so that a cancellation in this entry finds its shift.
        parts = [*self._take_fair_shares(), requests.compress(~is_expensive)]
        return bytearray().join(map(view_bytes, parts))

    def reject_expired(self, now: float) -> None:
        for operator_index, queue in list(self._queues.items()):
            while queue and queue[0].expiry_seconds < now:
                payload = view_bytes(queue.popleft().requests)
                reject_requests(self._host, self._machine.region, payload)
            if not queue:
                del self._queues[operator_index]

    def _take_fair_shares(self) -> list[Records]:
        """Divide the budget equally. What the shorter queues leave goes to the longer ones."""
        parts = []
        queues = sorted(
            self._queues.items(), key=lambda item: sum(len(group.requests) for group in item[1])
        )
        for served_count, (operator_index, queue) in enumerate(queues):
            # An operator always gets one request, even from an empty bucket.
            share_ns = max(self._budget_ns / (len(queues) - served_count), 1)
            while queue and share_ns > 0:
                expiry_seconds, requests, work_ns = queue.popleft()
                sums_ns = work_ns.cumsum()
                count = min(int(sums_ns.searchsorted(share_ns)) + 1, len(requests))
                parts.append(requests[:count])
                share_ns -= int(sums_ns[count - 1])
                self._budget_ns -= int(sums_ns[count - 1])
                if count < len(requests):
                    queue.appendleft(_Group(expiry_seconds, requests[count:], work_ns[count:]))
            if not queue:
                del self._queues[operator_index]
        return parts

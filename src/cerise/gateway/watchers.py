"""Passes the leader's reports of changed shifts to the site connections that have sent WATCH."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

import msgspec

from cerise.errors import CeriseError
from cerise.protocol.records import view_records
from cerise.protocol.replica_wire import SUBSCRIBE_CHANGES_METHOD
from cerise.protocol.shift_changes import CHANGE_DTYPE, ChangePosition, Subscription
from cerise.protocol.wire import ShiftChange
from cerise.transport import Connection

SendChange = Callable[[int], None]

# Also the delay before the next attempt.
_SUBSCRIPTION_TIMEOUT_SECONDS = 2.0
# The next leader repeats the changes since the last renewal of the subscription.
_RENEWAL_SECONDS = 0.5
# A leader change concerns every watcher, and must not delay the requests that it resends.
_MAX_DELIVERY_COUNT = 32
_DELIVERY_INTERVAL_SECONDS = 0.005


class ShiftWatchers:
    """Subscribes at each leader once there is a watcher. Undelivered events are merged."""

    def __init__(self) -> None:
        self._watchers_by_site: dict[int, set[SendChange]] = {}
        self._pending: OrderedDict[SendChange, int] = OrderedDict()
        self._is_delivery_scheduled = False
        self._leader: Connection | None = None
        self._subscription: asyncio.Task[None] | None = None
        self._is_subscribed = False
        self._position: ChangePosition | None = None
        # The watchers that were added without a subscription, and so have not heard of their gap.
        self._new_watchers: set[SendChange] = set()

    def add_watcher(self, site_key: int, send: SendChange) -> None:
        self._watchers_by_site.setdefault(site_key, set()).add(send)
        if self._is_subscribed:
            self._queue_change(send, ShiftChange.HAS_GAP.value)
        else:
            self._new_watchers.add(send)
        self._start_subscription()

    def remove_watcher(self, site_key: int, send: SendChange) -> None:
        """Does nothing for a connection that has not sent WATCH."""
        self._pending.pop(send, None)
        self._new_watchers.discard(send)
        if watchers := self._watchers_by_site.get(site_key):
            watchers.discard(send)
            if not watchers:
                del self._watchers_by_site[site_key]

    def set_leader(self, leader: Connection | None) -> None:
        if self._subscription is not None:
            self._subscription.cancel()
        self._leader, self._subscription = leader, None
        if not self._watchers_by_site:
            self._position = None
        self._set_subscribed(False, has_gap=False)
        self._start_subscription()

    def handle_changes(self, _connection: Connection, _kind: int, payload: bytes) -> None:
        """Process a SHIFT_CHANGES frame. One of a former leader only causes needless lookups."""
        self._queue_changes(payload)

    def _queue_changes(self, payload: bytes) -> None:
        changes = view_records(payload, CHANGE_DTYPE)
        site_keys = changes["site_key"].tolist()
        if watched_keys := self._watchers_by_site.keys() & site_keys:
            for site_key, change in set(zip(site_keys, changes["change"].tolist(), strict=True)):
                if site_key in watched_keys:
                    for send in self._watchers_by_site[site_key]:
                        self._queue_change(send, change)

    def _start_subscription(self) -> None:
        if self._watchers_by_site and self._leader is not None and self._subscription is None:
            self._subscription = asyncio.create_task(self._subscribe_at(self._leader))

    async def _subscribe_at(self, leader: Connection) -> None:
        while True:
            try:
                reply = await leader.call(
                    SUBSCRIBE_CHANGES_METHOD,
                    msgspec.msgpack.encode(self._position),
                    timeout_seconds=_SUBSCRIPTION_TIMEOUT_SECONDS,
                )
            except CeriseError:
                await asyncio.sleep(_SUBSCRIPTION_TIMEOUT_SECONDS)
                continue
            if not reply:
                self._position = None
                return self._set_subscribed(True, has_gap=True)
            subscription = msgspec.msgpack.decode(reply, type=Subscription)
            self._position = subscription.position
            self._queue_changes(subscription.missed_changes or b"")
            self._set_subscribed(True, has_gap=subscription.missed_changes is None)
            await asyncio.sleep(_RENEWAL_SECONDS)

    def _set_subscribed(self, is_subscribed: bool, has_gap: bool) -> None:
        if has_gap or is_subscribed != self._is_subscribed:
            self._is_subscribed, gap = is_subscribed, ShiftChange.HAS_GAP.value
            for watchers in self._watchers_by_site.values():
                for send in watchers:
                    self._queue_change(send, gap if has_gap or send in self._new_watchers else 0)
            self._new_watchers.clear()

    def _queue_change(self, send: SendChange, change: int) -> None:
        self._pending[send] = self._pending.get(send, 0) | change
        if not self._is_delivery_scheduled:
            self._is_delivery_scheduled = True
            asyncio.get_running_loop().call_soon(self._deliver_changes)

    def _deliver_changes(self) -> None:
        state = ShiftChange.IS_WATCHING.value if self._is_subscribed else 0
        remaining_count = _MAX_DELIVERY_COUNT
        # A failed write removes its watcher.
        while self._pending and remaining_count:
            send, change = self._pending.popitem(last=False)
            send(change | state)
            remaining_count -= 1
        self._is_delivery_scheduled = bool(self._pending)
        if self._pending:
            asyncio.get_running_loop().call_later(_DELIVERY_INTERVAL_SECONDS, self._deliver_changes)

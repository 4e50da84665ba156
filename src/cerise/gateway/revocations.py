"""The revocations that sites have not acknowledged, and their paced delivery.

No call takes longer, and no frame or buffer grows, with the number of revocations.
"""

import itertools
from bisect import bisect_right
from collections import OrderedDict, deque
from collections.abc import Callable

from cerise.gateway.late_revocations import LateRevocations
from cerise.protocol.codes import Flag
from cerise.protocol.wire import RESPONSE_RECORD, REVOCATION_KEY

_RECORD_SIZE = RESPONSE_RECORD.size
_ID_SIZE = 16
_UNACKNOWLEDGED = Flag.UNACKNOWLEDGED.value
_MAX_PAGE_BYTES = 128 * _RECORD_SIZE
_MAX_DELIVERIES_PER_TICK = 32
_MAX_SITE_DELIVERIES_PER_TICK = 4
_MAX_FREED_PAGES_PER_TICK = 256


class _SiteRecords:
    """One site's records, in unsorted pages that partition the IDs by their bytes."""

    __slots__ = ("min_ids", "page_ids", "pages")

    def __init__(self) -> None:
        self.min_ids = [b""]
        self.pages = [bytearray()]
        # The IDs of each page's records, which are a quarter as much to search.
        self.page_ids = [bytearray()]

    def set_record(self, shift_id: bytes, record: bytes) -> int:
        """Store `record`, or delete the stored one if it is empty. Return the change in count."""
        index = bisect_right(self.min_ids, shift_id) - 1
        page, ids = self.pages[index], self.page_ids[index]
        offset = ids.find(shift_id)
        while offset > 0 and offset % _ID_SIZE:
            offset = ids.find(shift_id, offset + 1)
        if is_stored := offset >= 0:
            start = offset // _ID_SIZE * _RECORD_SIZE
            del ids[offset : offset + _ID_SIZE], page[start : start + _RECORD_SIZE]
        if record:
            ids += shift_id
            page += record
            if len(page) > _MAX_PAGE_BYTES:
                self._split_page(index)
        elif not page and len(self.pages) > 1:
            del self.pages[index], self.page_ids[index], self.min_ids[max(index, 1)]
        return bool(record) - is_stored

    def _split_page(self, index: int) -> None:
        page = bytes(self.pages[index])
        offsets = range(0, len(page), _RECORD_SIZE)
        records = sorted([page[offset : offset + _RECORD_SIZE] for offset in offsets])
        middle = len(records) // 2
        ids = [record[:_ID_SIZE] for record in records]
        for pages, items in ((self.pages, records), (self.page_ids, ids)):
            pages[index : index + 1] = map(bytearray().join, (items[:middle], items[middle:]))
        self.min_ids.insert(index + 1, ids[middle])


class Subscription:
    """One connection's share of the delivery.

    `send(records)` returns False, and takes nothing, while the connection has unsent output.
    """

    __slots__ = ("cursor", "is_scheduled", "needs_scan", "queue", "send", "site_key")

    def __init__(self, site_key: int, send: Callable[[bytes], bool]) -> None:
        self.site_key = site_key
        self.send = send
        # At most one page of new records. More set `needs_scan`, which sends all of the site's.
        self.queue = b""
        self.needs_scan = True
        # The position of the scan in progress.
        self.cursor: bytes | None = None
        self.is_scheduled = False


class RevocationRegistry:
    """A copy of the leader's set. Every subscription gets each revocation at least once."""

    def __init__(self, request_tick: Callable[[], None]) -> None:
        """After `request_tick`, the owner calls `handle_tick` regularly while `is_busy`."""
        self.revocation_count = 0
        # False until the leader has sent its whole set.
        self.is_complete = False
        # True if the set stays incomplete until the region's rebuild ends.
        self.is_rebuilding = False
        self.late_revocations = LateRevocations()
        self._request_tick = request_tick
        self._records_by_site: dict[int, _SiteRecords] = {}
        self._discarded_sites: list[_SiteRecords] = []
        self._subscriptions_by_site: dict[int, list[Subscription]] = {}
        # Sites take turns, however many connections each has.
        self._scheduled: OrderedDict[int, deque[Subscription]] = OrderedDict()

    @property
    def is_busy(self) -> bool:
        return bool(self._scheduled or self._discarded_sites)

    def read_page(self, site_key: int, cursor: bytes) -> tuple[bytes, bytes | None]:
        """Return some of the site's RESPONSE_RECORDs and the next cursor, or None after the last.

        The first cursor is empty. A scan may repeat records if others are acknowledged meanwhile.
        """
        site = self._records_by_site.get(site_key)
        if site is None:
            return b"", None
        end = bisect_right(site.min_ids, cursor)
        return bytes(site.pages[end - 1]), site.min_ids[end] if end < len(site.pages) else None

    def add_subscription(self, subscription: Subscription) -> None:
        """Send the first page of the site's revocations now, and the others in later ticks."""
        self._subscriptions_by_site.setdefault(subscription.site_key, []).append(subscription)
        self._deliver_page(subscription)

    def remove_subscription(self, subscription: Subscription) -> None:
        subscription.queue, subscription.needs_scan, subscription.cursor = b"", False, None
        subscriptions = self._subscriptions_by_site[subscription.site_key]
        subscriptions.remove(subscription)
        if not subscriptions:
            del self._subscriptions_by_site[subscription.site_key]

    def clear_revocations(self, *, is_rebuilding: bool = False) -> None:
        """Forget everything, before a leader sends its whole set."""
        self._discarded_sites += self._records_by_site.values()
        self._records_by_site, self.revocation_count, self.is_complete = {}, 0, False
        self.is_rebuilding = is_rebuilding
        self._request_tick()

    def apply_revocations(self, payload: bytes) -> None:
        """Process a REVOCATIONS frame from the leader. An empty one ends its whole set."""
        self.is_complete |= not payload
        new_records_by_site: dict[int, list[bytes]] = {}
        for index, (shift_id, site_key, flags) in enumerate(REVOCATION_KEY.iter_unpack(payload)):
            site = self._records_by_site.get(site_key)
            if site is None:
                site = self._records_by_site[site_key] = _SiteRecords()
            record = payload[index * _RECORD_SIZE : (index + 1) * _RECORD_SIZE]
            self.late_revocations.add_revocation(site_key, record)
            if flags & _UNACKNOWLEDGED:
                self.revocation_count += site.set_record(shift_id, record)
                if site_key in self._subscriptions_by_site:
                    new_records_by_site.setdefault(site_key, []).append(record)
            else:
                self.revocation_count += site.set_record(shift_id, b"")
                if not site.pages[0]:
                    del self._records_by_site[site_key]
        for site_key, new_records in new_records_by_site.items():
            records = b"".join(new_records)
            for subscription in self._subscriptions_by_site[site_key]:
                self._queue_records(subscription, records)

    def handle_tick(self) -> None:
        """Send one page to each of the next subscriptions, and free some discarded pages."""
        due: list[Subscription] = []
        for site_key in list(itertools.islice(self._scheduled, _MAX_DELIVERIES_PER_TICK)):
            subscriptions = self._scheduled[site_key]
            free_count = _MAX_DELIVERIES_PER_TICK - len(due)
            for _ in range(min(len(subscriptions), _MAX_SITE_DELIVERIES_PER_TICK, free_count)):
                due.append(subscriptions.popleft())
            if not subscriptions:
                del self._scheduled[site_key]
            elif free_count:
                self._scheduled.move_to_end(site_key)
        for subscription in due:
            subscription.is_scheduled = False
            self._deliver_page(subscription)
        for _ in range(_MAX_FREED_PAGES_PER_TICK):
            if not self._discarded_sites:
                break
            site = self._discarded_sites[-1]
            del site.pages[-1], site.page_ids[-1]
            if not site.pages:
                self._discarded_sites.pop()

    def _queue_records(self, subscription: Subscription, records: bytes) -> None:
        if len(subscription.queue) + len(records) <= _MAX_PAGE_BYTES:
            subscription.queue += records
        else:
            subscription.needs_scan = True
        self._schedule_delivery(subscription)

    def _schedule_delivery(self, subscription: Subscription) -> None:
        if not subscription.is_scheduled:
            subscription.is_scheduled = True
            self._scheduled.setdefault(subscription.site_key, deque()).append(subscription)
            self._request_tick()

    def _deliver_page(self, subscription: Subscription) -> None:
        if subscription.needs_scan and subscription.cursor is None:
            subscription.queue, subscription.needs_scan, subscription.cursor = b"", False, b""
        queue, cursor, page = subscription.queue, subscription.cursor, b""
        # The state advances first, because a failed write removes the subscription.
        subscription.queue = b""
        if cursor is not None:
            page, subscription.cursor = self.read_page(subscription.site_key, cursor)
        if (queue or page) and not subscription.send(queue + page):
            subscription.queue, subscription.cursor = queue, cursor
        if subscription.queue or subscription.needs_scan or subscription.cursor is not None:
            self._schedule_delivery(subscription)

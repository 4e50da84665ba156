"""The revocations that sites have not acknowledged, and their paced delivery.

No call takes longer, and no frame or buffer grows, with the number of revocations.
"""

import itertools
from array import array
from bisect import bisect_right
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator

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
_MAX_SWEPT_COUNT_PER_TICK = 1024
_GENERATION_COUNT = 1 << 16


class _SiteRecords:
    """One site's records, in unsorted pages that partition the IDs by their bytes."""

    __slots__ = ("generations", "min_ids", "page_ids", "pages")

    def __init__(self) -> None:
        self.min_ids = [b""]
        self.pages = [bytearray()]
        # The IDs of each page's records, which are a quarter as much to search.
        self.page_ids = [bytearray()]
        # For each record, the registry's generation in which it last arrived.
        self.generations = [array("H")]

    def set_record(self, shift_id: bytes, record: bytes, generation: int = 0) -> int | None:
        """Store `record`, or delete the stored one if it is empty. Return that one's generation."""
        index = bisect_right(self.min_ids, shift_id) - 1
        page, ids, stored_generation = self.pages[index], self.page_ids[index], None
        offset = ids.find(shift_id)
        while offset > 0 and offset % _ID_SIZE:
            offset = ids.find(shift_id, offset + 1)
        if offset >= 0:
            stored_generation = self.generations[index].pop(offset // _ID_SIZE)
            start = offset // _ID_SIZE * _RECORD_SIZE
            del ids[offset : offset + _ID_SIZE], page[start : start + _RECORD_SIZE]
        if record:
            ids += shift_id
            page += record
            self.generations[index].append(generation)
            if len(page) > _MAX_PAGE_BYTES:
                self._split_page(index)
        elif not page and len(self.pages) > 1:
            del self.pages[index], self.page_ids[index], self.min_ids[max(index, 1)]
            del self.generations[index]
        return stored_generation

    def find_page(self, cursor: bytes) -> tuple[int, bytes | None]:
        """Return the index of the page at `cursor`, and the next page's cursor or None."""
        end = bisect_right(self.min_ids, cursor)
        return end - 1, self.min_ids[end] if end < len(self.pages) else None

    def list_outdated_ids(self, index: int, generation: int) -> list[bytes]:
        ids, generations = bytes(self.page_ids[index]), self.generations[index]
        if generations.count(generation) == len(generations):
            return []
        offsets = (_ID_SIZE * row for row, each in enumerate(generations) if each != generation)
        return [ids[offset : offset + _ID_SIZE] for offset in offsets]

    def _split_page(self, index: int) -> None:
        page = bytes(self.pages[index])
        offsets = range(0, len(page), _RECORD_SIZE)
        records = [page[offset : offset + _RECORD_SIZE] for offset in offsets]
        order = sorted(range(len(records)), key=records.__getitem__)
        generations = array("H", map(self.generations[index].__getitem__, order))
        records.sort()
        middle = len(records) // 2
        ids = [record[:_ID_SIZE] for record in records]
        for pages, items in ((self.pages, records), (self.page_ids, ids)):
            pages[index : index + 1] = map(bytearray().join, (items[:middle], items[middle:]))
        self.generations[index : index + 1] = generations[:middle], generations[middle:]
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
        # The records of earlier generations are served until the leader's set proves to lack them.
        self._generation = self._outdated_count = 0
        self._sweep: Iterator[int] | None = None
        # True if the records include a whole set, possibly that of an earlier leader.
        self.was_complete = False
        self.late_revocations = LateRevocations()
        self._request_tick = request_tick
        self._records_by_site: dict[int, _SiteRecords] = {}
        self._discarded_sites: list[_SiteRecords] = []
        self._subscriptions_by_site: dict[int, list[Subscription]] = {}
        # Sites take turns, however many connections each has.
        self._scheduled: OrderedDict[int, deque[Subscription]] = OrderedDict()

    @property
    def is_busy(self) -> bool:
        return bool(self._scheduled or self._discarded_sites or self._sweep)

    def read_page(self, site_key: int, cursor: bytes) -> tuple[bytes, bytes | None]:
        """Return some of the site's RESPONSE_RECORDs and the next cursor, or None after the last.

        The first cursor is empty. A scan may repeat records if others are acknowledged meanwhile.
        """
        site = self._records_by_site.get(site_key)
        if site is None:
            return b"", None
        index, next_cursor = site.find_page(cursor)
        return bytes(site.pages[index]), next_cursor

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
        """Forget everything, because the next set may be of another history."""
        self._discarded_sites += self._records_by_site.values()
        self._records_by_site, self.revocation_count, self.was_complete = {}, 0, False
        self.start_generation()
        self.is_rebuilding = is_rebuilding
        self._request_tick()

    def start_generation(self) -> None:
        """Call before a leader sends its whole set. Subscriptions get only what is new in that."""
        self._generation = (self._generation + 1) % _GENERATION_COUNT
        self._outdated_count, self._sweep = self.revocation_count, None
        self.is_complete = self.is_rebuilding = False

    def apply_revocations(self, payload: bytes) -> None:
        """Process a REVOCATIONS frame from the leader. An empty one ends its whole set."""
        if not payload:
            self._sweep = self._delete_outdated_records()
            self._advance_sweep()
        generation = self._generation
        new_records_by_site: dict[int, list[bytes]] = {}
        for index, (shift_id, site_key, flags) in enumerate(REVOCATION_KEY.iter_unpack(payload)):
            site = self._records_by_site.get(site_key)
            if site is None:
                site = self._records_by_site[site_key] = _SiteRecords()
            record = payload[index * _RECORD_SIZE : (index + 1) * _RECORD_SIZE]
            self.late_revocations.add_revocation(site_key, record)
            if flags & _UNACKNOWLEDGED:
                stored_generation = site.set_record(shift_id, record, generation)
                self.revocation_count += stored_generation is None
                if stored_generation not in (None, generation):
                    self._outdated_count -= 1
                elif site_key in self._subscriptions_by_site:
                    new_records_by_site.setdefault(site_key, []).append(record)
            else:
                self._delete_record(site_key, shift_id)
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
        self._advance_sweep()
        for _ in range(_MAX_FREED_PAGES_PER_TICK):
            if not self._discarded_sites:
                break
            site = self._discarded_sites[-1]
            del site.pages[-1], site.page_ids[-1], site.generations[-1]
            if not site.pages:
                self._discarded_sites.pop()

    def _delete_record(self, site_key: int, shift_id: bytes) -> None:
        site = self._records_by_site[site_key]
        if (generation := site.set_record(shift_id, b"")) is not None:
            self.revocation_count -= 1
            self._outdated_count -= generation != self._generation
        if not site.pages[0]:
            del self._records_by_site[site_key]

    def _delete_outdated_records(self) -> Iterator[int]:
        """Yield the cost of each page, in deletions."""
        for site_key in list(self._records_by_site) if self._outdated_count else ():
            cursor: bytes | None = b""
            while cursor is not None and (site := self._records_by_site.get(site_key)):
                index, cursor = site.find_page(cursor)
                for shift_id in (ids := site.list_outdated_ids(index, self._generation)):
                    self._delete_record(site_key, shift_id)
                if self._outdated_count == 0:
                    return
                yield len(ids) + 1

    def _advance_sweep(self) -> None:
        if self._sweep is None:
            return
        if any(x >= _MAX_SWEPT_COUNT_PER_TICK for x in itertools.accumulate(self._sweep)):
            self._request_tick()
        else:
            self._sweep, self.is_complete, self.was_complete = None, True, True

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

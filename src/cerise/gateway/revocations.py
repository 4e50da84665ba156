"""The revocations that sites have not acknowledged, and their delivery."""

from collections.abc import Callable

from cerise.protocol.codes import Flag
from cerise.protocol.wire import ANSWER_RECORD, Answer

Subscriber = Callable[[bytes], None]


class RevocationRegistry:
    """A copy of the leader's set. A site gets each revocation at once and on every connection."""

    def __init__(self) -> None:
        self._records_by_site: dict[int, dict[tuple[int, int], bytes]] = {}
        self._subscribers_by_site: dict[int, list[Subscriber]] = {}

    def count_revocations(self) -> int:
        return sum(map(len, self._records_by_site.values()))

    def get_records(self, site_key: int) -> bytes:
        """Return the ANSWER_RECORDs of the site's unacknowledged revocations."""
        return b"".join(self._records_by_site.get(site_key, {}).values())

    def add_subscriber(self, site_key: int, subscriber: Subscriber) -> None:
        """Call `subscriber` with the site's current revocations, and later with new ones."""
        self._subscribers_by_site.setdefault(site_key, []).append(subscriber)
        if records := self.get_records(site_key):
            subscriber(records)

    def remove_subscriber(self, site_key: int, subscriber: Subscriber) -> None:
        subscribers = self._subscribers_by_site[site_key]
        subscribers.remove(subscriber)
        if not subscribers:
            del self._subscribers_by_site[site_key]

    def clear_revocations(self) -> None:
        """Forget everything, before a leader sends its whole set."""
        self._records_by_site.clear()

    def apply_revocations(self, payload: bytes) -> None:
        """Process a REVOCATIONS frame from the leader."""
        new_records_by_site: dict[int, list[bytes]] = {}
        for offset in range(0, len(payload), ANSWER_RECORD.size):
            record = payload[offset : offset + ANSWER_RECORD.size]
            answer = Answer(*ANSWER_RECORD.unpack(record))
            records = self._records_by_site.setdefault(answer.site_key, {})
            if answer.flags & Flag.UNACKNOWLEDGED.value:
                records[answer.id_high, answer.id_low] = record
                new_records_by_site.setdefault(answer.site_key, []).append(record)
            else:
                records.pop((answer.id_high, answer.id_low), None)
                if not records:
                    del self._records_by_site[answer.site_key]
        for site_key, new_records in new_records_by_site.items():
            # A failed write removes its subscriber from the list.
            for subscriber in list(self._subscribers_by_site.get(site_key, ())):
                subscriber(b"".join(new_records))

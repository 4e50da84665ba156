"""Makes a revocation win over an older acceptance that an HTTP response has not sent yet.

A batch waits for its slowest item, and a pipelined response for the earlier ones. Meanwhile the
site may acknowledge the revocation, so `accepted` would start a load that has no capacity.
"""

import weakref

from cerise.protocol.codes import Status
from cerise.protocol.wire import RESPONSE_RECORD, RESPONSE_STATUS_OFFSET

_ID_SIZE = 16


class RevocationCursor:
    """A node of one site's linked list of revocations. Only requests in progress reference it."""

    __slots__ = ("__weakref__", "next_cursor", "record")

    def __init__(self, record: bytes = b"") -> None:
        self.record = record
        self.next_cursor: RevocationCursor | None = None

    def replace_acceptances(self, records: bytes, size: int = RESPONSE_RECORD.size) -> bytes:
        """Return the responses or rows in `records`, with the later revocation of each acceptance.

        A replaced record loses its tag.
        """
        revocations, cursor = {}, self.next_cursor
        if cursor is None:
            return records
        while cursor is not None:
            revocations[cursor.record[:_ID_SIZE]] = cursor.record
            cursor = cursor.next_cursor
        result = bytearray(records)
        for start in range(0, len(records), size):
            revocation = revocations.get(records[start : start + _ID_SIZE])
            if revocation and records[start + RESPONSE_STATUS_OFFSET] == Status.ACCEPTED:
                result[start : start + len(revocation)] = revocation
        return bytes(result)


class LateRevocations:
    """Keeps a revocation only while an earlier request of its site holds a cursor."""

    def __init__(self) -> None:
        self._last_cursors = weakref.WeakValueDictionary[int, RevocationCursor]()

    def get_cursor(self, site_key: int) -> RevocationCursor:
        """Call this before a request is forwarded."""
        if (cursor := self._last_cursors.get(site_key)) is None:
            cursor = self._last_cursors[site_key] = RevocationCursor()
        return cursor

    def add_revocation(self, site_key: int, record: bytes) -> None:
        if (cursor := self._last_cursors.get(site_key)) is not None:
            cursor.next_cursor = self._last_cursors[site_key] = RevocationCursor(record)

"""The senders of requests, and their records in the kernels' state."""

import math
from collections.abc import Callable
from typing import Any

from cerise.transport.batch.segments import NO_DESCRIPTOR, NO_OWNER

_GENERATION_MASK = (1 << 32) - 1


class Sender:
    """A connection, or one HTTP request, whose requests act as `site_key`."""

    __slots__ = (
        "descriptor",
        "has_receipts",
        "index",
        "last_pause",
        "receive_responses",
        "send_empty_frame",
        "site_key",
        "suspend_reading",
    )

    def __init__(self, site_key: int, receive_responses: Callable[[bytes], None]) -> None:
        self.site_key = site_key
        self.receive_responses = receive_responses
        # Takes a whole RECEIPT, PING or CAPACITY frame that no kernel could write.
        self.send_empty_frame: Callable[[bytes], None] | None = None
        # A change of the next three takes effect with `SenderTable.register_sender`.
        self.has_receipts = False
        # Stops reading from the connection for this many seconds.
        self.suspend_reading: Callable[[float], None] | None = None
        # The socket to which a kernel may write this sender's frames.
        self.descriptor = NO_DESCRIPTOR
        # The index of its record, or NO_OWNER. Without a record, it keeps its last pause itself.
        self.index = NO_OWNER
        self.last_pause = (-math.inf, -math.inf, 0)


class SenderTable:
    """A sender has a record while it has a descriptor or an unanswered request."""

    def __init__(self, records: Any) -> None:
        self._senders: list[Sender] = []
        self._free_indexes: list[int] = []
        # A memoryview is several times faster than a field of a NumPy record.
        self._fields: dict[str, Any] = {name: records[name].data for name in records.dtype.names}
        self._pause_fields = [
            self._fields[name] for name in ("pause_start_time", "pause_end_time", "pause_priority")
        ]

    def register_sender(self, sender: Sender) -> int:
        """Give `sender` a record unless it has one, update that, and return its index."""
        fields, index = self._fields, sender.index
        if index == NO_OWNER:
            if self._free_indexes:
                index = sender.index = self._free_indexes.pop()
                self._senders[index] = sender
            else:
                index = sender.index = len(self._senders)
                self._senders.append(sender)
            fields["site_key"][index] = sender.site_key
            for name in ("violation_time", "careless_end_time", "sample_end_time"):
                fields[name][index] = -math.inf
            fields["rejected_tag"][index] = -1
            fields["generation"][index] = fields["generation"][index] + 1 & _GENERATION_MASK
            start_times, end_times, priorities = self._pause_fields
            start_times[index], end_times[index], priorities[index] = sender.last_pause
        fields["descriptor"][index] = sender.descriptor
        fields["has_receipts"][index] = sender.has_receipts
        fields["can_suspend"][index] = sender.suspend_reading is not None
        return index

    def disconnect_sender(self, sender: Sender) -> None:
        """Stop writing to the sender's descriptor, which another connection may get next."""
        sender.descriptor = NO_DESCRIPTOR
        self.update_sender(sender)

    def update_sender(self, sender: Sender) -> None:
        """Apply the changed attributes of `sender`, without keeping a record that is not needed."""
        self.register_sender(sender)
        self.release_if_idle(sender)

    def release_if_idle(self, sender: Sender) -> None:
        """Free the sender's record unless it has a descriptor or an unanswered request."""
        index = sender.index
        if index == NO_OWNER or sender.descriptor != NO_DESCRIPTOR or self.get_open_count(sender):
            return
        start_times, end_times, priorities = self._pause_fields
        sender.last_pause = start_times[index], end_times[index], priorities[index]
        sender.index = NO_OWNER
        self._senders[index] = _NO_SENDER
        self._free_indexes.append(index)

    def get_sender(self, index: int) -> Sender:
        return self._senders[index]

    def get_open_count(self, sender: Sender) -> int:
        """Return the number of the sender's requests whose answer has not been written."""
        fields, index = self._fields, sender.index
        if index == NO_OWNER:
            return 0
        return int(fields["open_count"][index] + fields["response_count"][index])


_NO_SENDER = Sender(0, lambda _responses: None)

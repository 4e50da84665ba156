"""The state of a request that a session must send again."""

import msgspec

from cerise.protocol.codes import Reason, Status
from cerise.protocol.overload import KIND_OFFSET, URGENT_KINDS
from cerise.protocol.wire import RESPONSE_REASON_OFFSET, RESPONSE_STATUS_OFFSET

_REJECTED, _CANCELLING = Status.REJECTED.value, Status.CANCELLING.value
_OVERLOADED = Reason.OVERLOADED.value


class Retry(msgspec.Struct, gc=False):
    """A request that its first copy did not settle."""

    tag: int
    kind: int
    record: bytes
    deadline: float
    is_persistent: bool
    failure_count: int = 0
    # A copy that no longer awaits an answer may be in the log.
    is_uncertain: bool = False
    # The most informative answer so far, or empty.
    response: bytes = b""

    def is_urgent(self) -> bool:
        return self.record[KIND_OFFSET] in URGENT_KINDS

    def is_sheddable(self) -> bool:
        """Return whether the request may end as `overloaded` before its deadline."""
        return (
            bool(self.response)
            and self.response[RESPONSE_REASON_OFFSET] == _OVERLOADED
            and not (self.is_uncertain or self.is_persistent or self.is_urgent())
        )

    def record_failure(self, response: bytes) -> None:
        """Take the answer to one copy, which is empty if its connection closed."""
        self.failure_count += 1
        if response and response[RESPONSE_STATUS_OFFSET] == _REJECTED:
            if not self.is_uncertain:
                self.response = response
            return
        self.is_uncertain = True
        if not self.response or self.response[RESPONSE_STATUS_OFFSET] != _CANCELLING:
            self.response = response

"""What gateways and replicas share of the rules for listings under overload."""

from cerise.protocol.control import ListShifts

# The error of a query that has waited too long for the leader's threads.
QUEUE_TIMEOUT_MESSAGE = "the operator's other calls took too long; retry later"


def is_listing_start(call: object) -> bool:
    """Return whether `call` asks for a listing's first page, whose refusal wastes no work."""
    return isinstance(call, ListShifts) and not call.cursor

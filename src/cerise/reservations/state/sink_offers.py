"""What an offer changes beside a sink's limit: the sink's terms, and the prices of intervals.

An interval's price is fixed while a shift has reserved it, and once it has begun. So every shift is
settled at the price that was offered at its acceptance, although its row has no price. No price
rises within the ledger's ring, even after a withdrawal, and buyers list only prices in the ring. So
no shift costs more than its caller has read, although its request has no price.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.protocol.codes import INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.control import MAX_PRICE, ChangeRecord, Excess, OfferSink
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.state.audit_trail import get_range
from cerise.reservations.state.line_settings import (
    PRICE_SUBJECT,
    LineSettings,
    LineUpdate,
    SinkTerms,
)
from cerise.reservations.state.step_function import Step

# A step's value is not negative, although a price can be.
_PRICE_OFFSET = MAX_PRICE


def get_price(step: Step) -> int:
    return step.value - _PRICE_OFFSET


def read_prices(settings: LineSettings, counter: int, start: int, end: int) -> NDArray[np.int64]:
    """Return the sink's price in each interval of a range, or 0 where it was never offered."""
    prices = np.zeros(end - start, np.int64)
    for step in settings.list_steps(counter, PRICE_SUBJECT, start, end):
        prices[max(step.start - start, 0) : step.end - start] = get_price(step)
    return prices


def find_fixed_prices(
    settings: LineSettings,
    offer: OfferSink,
    timestamp: int,
    loads: tuple[int, NDArray[np.int64]],
) -> tuple[Excess, ...]:
    """Return the intervals whose price `offer` would change, and must not.

    `loads` has the offer's first interval, and the reserved power from there to the ring's end.
    """
    if offer.price is None or offer.limit_kw == 0:
        return ()
    first, reserved_kw = loads
    # By the clock of its source, a shift may already have used a later interval and ended.
    last_begun = ((timestamp >> TIMESTAMP_COUNTER_BITS) + 2 * MAX_TIME_ERROR_MS) // INTERVAL_MS
    is_fixed = (reserved_kw > 0) | (first + np.arange(len(reserved_kw)) <= last_begun)
    increases = np.zeros(len(reserved_kw), np.int64)
    for step in settings.list_steps(offer.direction, PRICE_SUBJECT, first, first + len(is_fixed)):
        increases[max(step.start - first, 0) : step.end - first] = offer.price - get_price(step)
    offsets = np.flatnonzero((increases > 0) | is_fixed & (increases < 0)).tolist()
    return tuple(Excess(first + offset, int(reserved_kw[offset])) for offset in offsets)


def add_offer(
    settings: LineSettings, update: LineUpdate, offer: OfferSink, timestamp: int
) -> LineUpdate:
    """Return the `update` of the offer's limit with its terms and prices."""
    counter, (start, end) = offer.direction, get_range(ChangeRecord(offer, timestamp))
    terms = settings.sinks.get(counter) or SinkTerms(
        offer.name, offer.owner_index, offer.operator_indexes or (), offer.contract or ""
    )
    price = terms.last_price if offer.price is None else offer.price
    terms = replace(terms, last_price=price, version=update.version)
    if offer.limit_kw == 0:
        # A withdrawal must not bound the price of intervals that were never offered.
        return replace(update, sinks={counter: terms})
    kept_steps = settings.list_steps(counter, PRICE_SUBJECT, start, end)
    steps = []
    for kept in kept_steps if offer.price is None else ():
        steps.append(Step(start, kept.start, price + _PRICE_OFFSET, update.version))
        start = kept.end
    steps.append(Step(start, end, price + _PRICE_OFFSET, update.version))
    prices = counter, PRICE_SUBJECT, [step for step in steps if step.start < step.end]
    return replace(update, functions=[*update.functions, prices], sinks={counter: terms})

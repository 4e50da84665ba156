"""Bounds the power of equipment that may follow any of several lists of setpoints."""

import itertools
from collections.abc import Iterator

from cerise.site.state import Commitment, PowerRange

_IDLE = Commitment(0, 0, 0.0, {})


def extend_range(power_range: PowerRange, attempted: list[Commitment], since: int) -> PowerRange:
    """Return the range from the time `since` on that also contains `attempted`."""
    lowest = [
        _select_lowest(*each) for each in _iterate_pairs(power_range.lowest, attempted, since)
    ]
    highest = [
        Commitment(start, end, max(first.power_kw, second.power_kw), {})
        for start, end, first, second in _iterate_pairs(power_range.highest, attempted, since)
    ]
    return PowerRange(lowest, highest)


def _iterate_pairs(
    first: list[Commitment], second: list[Commitment], since: int
) -> Iterator[tuple[int, int, Commitment, Commitment]]:
    """Yield each time span in which both lists are constant. Outside its list, a power is 0."""
    times = {time for each in first + second for time in (each.start, each.end)}
    for start, end in itertools.pairwise(sorted(times)):
        if end > since:
            first_part, second_part = (
                next((each for each in parts if each.start <= start < each.end), _IDLE)
                for parts in (first, second)
            )
            yield start, end, first_part, second_part


def _select_lowest(start: int, end: int, first: Commitment, second: Commitment) -> Commitment:
    power_kw = min(first.power_kw, second.power_kw)
    home_kw = min(each.power_kw - each.remote_kw for each in (first, second))
    power_kw_by_job_id = {
        job_id: min(job_kw, second.power_kw_by_job_id[job_id])
        for job_id, job_kw in first.power_kw_by_job_id.items()
        if job_id in second.power_kw_by_job_id
    }
    return Commitment(start, end, power_kw, {}, power_kw_by_job_id, power_kw - home_kw)

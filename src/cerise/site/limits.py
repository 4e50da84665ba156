"""A site's temporary import and export limits. Times are Unix seconds."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import replace
from datetime import UTC, datetime

import numpy as np

from cerise.errors import InputError
from cerise.learning import sites
from cerise.learning.history.series import Values
from cerise.learning.planning.runs import Segment, slice_segments
from cerise.site.settings import Limit
from cerise.site.state import Commitment, SiteState

# Three and a half days of 5-minute intervals.
MAX_LIMIT_COUNT = 1000
_MAX_AHEAD_DAYS = 31
# The solver may report a final energy that needs exactly every limit as unreachable.
_FINAL_REACH_SHARE = 0.999


def store_limits(state: SiteState, limits: Sequence[Limit], now: int, step: int) -> None:
    """Replace the limits of each time in `limits`, extended to whole intervals of `step` seconds.

    Where those of one call overlap, the lowest counts. On an error nothing changes.
    """
    for limit in limits:
        if not now < limit.end.timestamp() <= now + 86_400 * _MAX_AHEAD_DAYS:
            raise InputError(
                f"a limit's end={limit.end} must be within the next {_MAX_AHEAD_DAYS} days"
            )
    origin = now - now % step
    imports, exports = (
        _merge_limits(stored, [(each, getattr(each, name)) for each in limits], origin, step)
        for stored, name in ((state.import_limits, "import_kw"), (state.export_limits, "export_kw"))
    )
    if max(len(imports), len(exports)) > MAX_LIMIT_COUNT:
        raise InputError(f"a site holds at most {MAX_LIMIT_COUNT} limits; post fewer")
    state.import_limits, state.export_limits = imports, exports


def _merge_limits(
    stored: list[Segment], changes: list[tuple[Limit, float | None]], origin: int, step: int
) -> list[Segment]:
    bounds = origin + step * np.arange(86_400 * _MAX_AHEAD_DAYS // step + 3)
    spans = [
        slice(
            max(int(each.start.timestamp()) - origin, 0) // step,
            math.ceil((each.end.timestamp() - origin) / step),
        )
        for each, _ in changes
    ]
    powers_kw = compute_interval_limits(stored, origin, step, len(bounds) - 1)
    for span in spans:
        powers_kw[span] = math.inf
    for span, (_, power_kw) in zip(spans, changes, strict=True):
        if power_kw is not None:
            powers_kw[span] = np.minimum(powers_kw[span], power_kw)
    segments, index = [], 0
    for power_kw, group in itertools.groupby(powers_kw.tolist()):
        first, index = index, index + len(list(group))
        if power_kw < math.inf:
            segments.append(Segment(int(bounds[first]), int(bounds[index]), power_kw))
    return segments


def compute_interval_limits(limits: list[Segment], origin: int, step: int, count: int) -> Values:
    """Return the lowest limit in each of `count` intervals from `origin`, or infinity."""
    powers_kw = np.full(count, math.inf)
    for start, end, power_kw in slice_segments(limits, origin, math.inf):
        span = slice((start - origin) // step, math.ceil((end - origin) / step))
        powers_kw[span] = np.minimum(powers_kw[span], power_kw)
    return powers_kw


def find_lowest_limit(limits: list[Segment], commitment: Commitment, cap_kw: float) -> float:
    parts = slice_segments(limits, commitment.start, commitment.end)
    return min([cap_kw, *(each.power_kw for each in parts)])


def list_limits(state: SiteState, now: int) -> list[Limit]:
    """Return one limit for each time in which both powers are constant."""
    groups = state.import_limits, state.export_limits
    times = sorted({time for group in groups for each in group for time in each[:2]})
    limits = []
    for start, end in itertools.pairwise(times):
        import_kw, export_kw = (
            next((kw for first, last, kw in group if first <= start < last), None)
            for group in groups
        )
        if end > now and (import_kw, export_kw) != (None, None):
            first, last = (datetime.fromtimestamp(time, UTC) for time in (start, end))
            limits.append(Limit(start=first, end=last, import_kw=import_kw, export_kw=export_kw))
    return limits


def apply_bank_limits(
    bank: sites.BatteryBank, state: SiteState, start: int, step: int, count: int
) -> sites.BatteryBank:
    """Return `bank` for `count` intervals from `start`, with a final energy that it can reach."""
    import_kw, export_kw = (
        compute_interval_limits(limits, start - start % step, step, count)
        for limits in (state.import_limits, state.export_limits)
    )
    # The first interval may have almost ended.
    charge_kwh = np.minimum(import_kw[1:], bank.power_cap_kw).sum() * step / 3600
    reachable_kwh = bank.stored_kwh + charge_kwh * bank.efficiency * _FINAL_REACH_SHARE
    return replace(
        bank,
        final_kwh=min(bank.final_kwh, reachable_kwh),
        elapsed_share=start % step / step,
        import_limits_kw=import_kw,
        export_limits_kw=export_kw,
    )


def narrow_bank_bounds(
    bank: sites.BatteryBank, errors_kwh: tuple[float, float]
) -> sites.BatteryBank:
    """Return `bank` with bounds that hold for any error of `stored_kwh` within `errors_kwh`."""
    min_kwh = min(bank.min_kwh - errors_kwh[0], bank.capacity_kwh)
    max_kwh = max(min(bank.max_kwh, bank.capacity_kwh) - errors_kwh[1], 0)
    if min_kwh > max_kwh:
        min_kwh = max_kwh = min(max(bank.stored_kwh, max_kwh), min_kwh)
    final_kwh = min(max(bank.final_kwh, min_kwh), max_kwh)
    return replace(bank, min_kwh=min_kwh, max_kwh=max_kwh, final_kwh=final_kwh)

"""The billing period of a demand charge, and the site's peak in it so far."""

from collections.abc import Iterable
from dataclasses import replace
from datetime import datetime

import numpy as np

from cerise.learning.history.formats.timezones import load_timezone
from cerise.learning.history.series import Series
from cerise.learning.series import convert_to_hourly
from cerise.learning.sites import Tariff
from cerise.site.settings import SiteSettings
from cerise.site.state import SiteState

_MAX_PERIOD_HOURS = 32 * 24


def get_billing_period(settings: SiteSettings, seconds: int) -> tuple[int, int]:
    """Return the Unix times at which the billing period around `seconds` starts and ends."""
    zone, day = load_timezone(settings.billing_timezone), settings.billing_day
    now = datetime.fromtimestamp(seconds, zone)
    first_month = 12 * now.year + now.month - 1 - (now.day < day)
    start, end = (
        int(datetime(month // 12, month % 12 + 1, day, tzinfo=zone).timestamp())
        for month in (first_month, first_month + 1)
    )
    return start, end


def record_home_energy(state: SiteState, start: int, energy_kwh: float) -> None:
    """Add the flexible energy of the interval at `start` to its hour, and forget old hours."""
    hour, energies = start // 3600, state.home_kwh_by_hour
    energies[hour] = energies.get(hour, 0) + energy_kwh
    for old_hour in [each for each in energies if each < hour - _MAX_PERIOD_HOURS]:
        del energies[old_hour]


def compute_current_tariff(
    settings: SiteSettings, state: SiteState, meters: Iterable[Series], start: int
) -> Tariff:
    """Return the tariff with the highest hourly mean of the billing period before `start`.

    A missing reading counts as 0, so the result does not exceed the peak that is billed.
    """
    period_start, period_end = get_billing_period(settings, start)
    hours = range(-(-period_start // 3600), -(-start // 3600))
    totals_kw = np.array([state.home_kwh_by_hour.get(hour, 0.0) for hour in hours])
    for meter in meters:
        past = convert_to_hourly(meter.select_range(period_start, start))
        totals_kw += np.nan_to_num(past.get_window(hours.start, hours.stop))
    return replace(
        settings.create_tariff(),
        peak_kw=float(totals_kw.max(initial=0)),
        remaining_days=(period_end - start) / 86_400,
    )

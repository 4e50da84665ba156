"""What the planner is told: a site's constraints and tariff, and the forecast for its horizon.

Power is in kW, energy in kWh and prices per MWh. Indexes count the outlook's intervals from 0.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.series import Values

# The largest energy, power or index.
MAX_VALUE = 1e12


def _check_range(owner: object, names: str, low: float = 0, high: float = MAX_VALUE) -> None:
    for name in names.split():
        value = getattr(owner, name)
        if not low <= value <= high:
            raise InputError(
                f"{type(owner).__name__}: {name}={value} must be between {low:g} and {high:g}"
            )


@dataclass(frozen=True)
class Outlook:
    """Expected prices and inflexible load. A NaN in `remote_prices` rules that shift out.

    `load_offsets_kw` is (interval, quantile): each quantile of the load less `base_load_kw`.
    Without it the load counts as certain.
    """

    interval_seconds: int
    prices: Values
    base_load_kw: Values
    remote_prices: Mapping[str, Values] = field(default_factory=dict)
    load_offsets_kw: Values | None = None

    @property
    def interval_hours(self) -> float:
        return self.interval_seconds / 3600


@dataclass(frozen=True)
class Tariff:
    """Energy that the whole site draws above `subscribed_kw` costs `overrun_price` extra.

    Each kW of the whole site's peak in a billing period costs `demand_price`. The peak so far is
    `peak_kw`, and the period ends `remaining_days` after the start of the outlook.
    """

    subscribed_kw: float = math.inf
    overrun_price: float = 0.0
    demand_price: float = 0.0
    peak_kw: float = 0.0
    remaining_days: float = 30.0

    def __post_init__(self) -> None:
        _check_range(self, "subscribed_kw peak_kw", high=math.inf)
        _check_range(self, "overrun_price demand_price", high=1e6)
        _check_range(self, "remaining_days", low=1e-6, high=366)

    def compute_cost_rate(self, prices: Values, base_load_kw: Values, power_kw: Values) -> Values:
        """Return the cost per hour that drawing `power_kw` adds, without the demand charge."""
        excess_kw = base_load_kw - self.subscribed_kw
        overrun_kw: Values = np.maximum(excess_kw + power_kw, 0) - np.maximum(excess_kw, 0)
        return (prices * power_kw + self.overrun_price * overrun_kw) / 1000


@dataclass(frozen=True)
class Job:
    """A computation or a vehicle that needs `energy_kwh` in [release_index, deadline_index).

    A fractional index is a time inside an interval. With `regions`, it may move only to those.
    """

    energy_kwh: float
    max_power_kw: float
    release_index: float
    deadline_index: float
    regions: frozenset[str] | None = None

    def __post_init__(self) -> None:
        _check_range(self, "energy_kwh max_power_kw release_index")
        _check_range(self, "deadline_index", low=self.release_index)

    def check_window(self, interval_hours: float, cap_kw: float) -> None:
        """Raise InputError unless the job meets its deadline when it runs alone."""
        hours = (self.deadline_index - self.release_index) * interval_hours
        power_kw = min(self.max_power_kw, cap_kw)
        if self.energy_kwh > hours * power_kw * (1 + 1e-9) + 1e-9:
            raise InputError(
                f"energy_kwh={self.energy_kwh:g} does not fit into {hours:g} h at "
                f"{power_kw:g} kW; extend the deadline or raise the power limit"
            )


@dataclass(frozen=True)
class DataCenterPark:
    """Jobs that share `power_cap_kw`. Up to `movable_kw` may run in another region instead.

    `power_cap_kw` limits the flexible load: the connection's rating less the peak base load.
    `shift_price` is the extra cost of energy used in another region. `unusable_shifts` count
    against `movable_kw`, but carry none of these jobs. Each of `cap_reductions` lowers the cap by
    its `max_power_kw` in its window, which its energy fills.
    """

    jobs: Sequence[Job]
    power_cap_kw: float
    tariff: Tariff = Tariff()
    movable_kw: float = 0.0
    shift_price: float = 0.0
    unusable_shifts: Sequence["Shift"] = ()
    cap_reductions: Sequence[Job] = ()

    def __post_init__(self) -> None:
        _check_range(self, "power_cap_kw movable_kw")
        _check_range(self, "shift_price", high=1e6)


@dataclass(frozen=True)
class ChargingDepot:
    """Vehicles that share `power_cap_kw`. Their `energy_kwh` is what must reach the battery."""

    vehicles: Sequence[Job]
    power_cap_kw: float
    tariff: Tariff = Tariff()
    charging_efficiency: float = 0.92
    cap_reductions: Sequence[Job] = ()

    def __post_init__(self) -> None:
        _check_range(self, "power_cap_kw")
        _check_range(self, "charging_efficiency", low=0.01, high=1)


@dataclass(frozen=True)
class BatteryBank:
    """Holds `stored_kwh` now and at least `final_kwh` at the end. `efficiency` is one way.

    `elapsed_share` of the first interval has passed, and the plan's power is for the rest of it.
    The bank stays within `min_kwh` and `max_kwh`, or returns there at once. `cycle_price` is its
    wear for each MWh that it gives out. The limits lower `power_cap_kw` in each interval.
    """

    capacity_kwh: float
    power_cap_kw: float
    stored_kwh: float
    final_kwh: float
    tariff: Tariff = Tariff()
    efficiency: float = 0.95
    elapsed_share: float = 0.0
    min_kwh: float = 0.0
    max_kwh: float = math.inf
    cycle_price: float = 0.0
    import_limits_kw: Values | float = math.inf
    export_limits_kw: Values | float = math.inf

    def __post_init__(self) -> None:
        _check_range(self, "min_kwh", high=self.capacity_kwh)
        _check_range(self, "max_kwh", low=self.min_kwh, high=math.inf)
        _check_range(self, "cycle_price", high=1e6)
        _check_range(self, "capacity_kwh power_cap_kw")
        _check_range(self, "stored_kwh final_kwh", high=self.capacity_kwh)
        _check_range(self, "efficiency", low=0.01, high=1)
        _check_range(self, "elapsed_share", high=1 - 1e-6)

    def compute_stored_change(self, power_kw: float, hours: float) -> float:
        """Return the change in stored energy when the bank draws `power_kw` from the grid."""
        return hours * power_kw * (self.efficiency if power_kw > 0 else 1 / self.efficiency)


Site = DataCenterPark | ChargingDepot | BatteryBank


@dataclass(frozen=True)
class Shift:
    """`power_kw` of planned load that runs in `region`, and the saving expected from it.

    `alternative_regions` would save nearly as much, the best first. The shift starts after the
    first of `margins`, and ends before the second. Both are shares of an interval.
    """

    region: str
    start_index: int
    interval_count: int
    power_kw: int
    saving: float = 0.0
    alternative_regions: tuple[str, ...] = ()
    margins: tuple[float, float] = (0.0, 0.0)

    @property
    def window(self) -> tuple[float, float]:
        """The fractional indexes of its start and end."""
        end_index = self.start_index + self.interval_count
        return self.start_index + self.margins[0], end_index - self.margins[1]

    @property
    def intervals(self) -> slice:
        """The intervals that have not passed. `start_index` is negative once it has begun."""
        return slice(max(self.start_index, 0), max(self.start_index + self.interval_count, 0))

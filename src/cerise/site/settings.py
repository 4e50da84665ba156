"""What an owner states about a site and its jobs. Power is in kW, prices per MWh."""

import math
from datetime import datetime, timezone
from typing import Annotated, Literal

import msgspec

from cerise.errors import InputError
from cerise.learning import sites
from cerise.learning.history.formats.timezones import load_timezone
from cerise.protocol.sink_names import normalize_name

_Time = Annotated[datetime, msgspec.Meta(tz=True)]
_MIN_POWER_KW = 0.001


class Job(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True
):
    """A computation or a vehicle that needs `energy_kwh` between `release` and `deadline`.

    A changed job keeps its progress. docs/sites.md says when a name starts a new job instead.
    """

    name: str
    energy_kwh: float
    max_power_kw: float
    release: _Time
    deadline: _Time
    # The job is either off or gets at least this power, for at least this time after each start.
    min_power_kw: float = 0.0
    min_run_minutes: float = 0.0
    # The other regions in which it may run. By default it may run in any.
    regions: tuple[str, ...] | None = None

    def __post_init__(self) -> None:
        for name, moment in (("release", self.release), ("deadline", self.deadline)):
            if (offset := moment.utcoffset()) is None:
                raise InputError(f"job {self.name!r}: release and deadline need a time zone")
            # Two datetimes of one zone compare by wall time, which repeats when summer time ends.
            msgspec.structs.force_setattr(self, name, moment.replace(tzinfo=timezone(offset)))
        if self.deadline <= self.release:
            raise InputError(f"job {self.name!r}: deadline={self.deadline} is not after release")
        sites.Job(self.energy_kwh, self.max_power_kw, 0, 0)
        if self.regions is not None:
            msgspec.structs.force_setattr(self, "regions", tuple(self.regions))
        self._check_minimums()

    def may_run_in(self, region: str) -> bool:
        return self.regions is None or region in self.regions

    def _check_minimums(self) -> None:
        prefix, power_kw, minutes = f"job {self.name!r}:", self.min_power_kw, self.min_run_minutes
        window_minutes = (self.deadline - self.release).total_seconds() / 60
        if not (power_kw == 0 or _MIN_POWER_KW <= power_kw <= self.max_power_kw):
            raise InputError(
                f"{prefix} min_power_kw={power_kw:g} must be 0, or from {_MIN_POWER_KW:g} to "
                f"max_power_kw={self.max_power_kw:g}"
            )
        if not 0 <= minutes <= window_minutes:
            raise InputError(
                f"{prefix} min_run_minutes={minutes:g} must be from 0 to the {window_minutes:g} "
                "between release and deadline"
            )
        if minutes and not power_kw:
            raise InputError(f"{prefix} min_run_minutes needs a min_power_kw above 0")


class Limit(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """From `start` to `end`, the flexible load draws and gives out at most these powers."""

    start: _Time
    end: _Time
    import_kw: float | None = None
    export_kw: float | None = None

    def __post_init__(self) -> None:
        if self.start.utcoffset() is None or self.end.utcoffset() is None:
            raise InputError("a limit's start and end need a time zone")
        if self.end.timestamp() <= self.start.timestamp():
            raise InputError(f"a limit's end={self.end} is not after its start")
        for name, power_kw in (("import_kw", self.import_kw), ("export_kw", self.export_kw)):
            if power_kw is not None and not 0 <= power_kw < math.inf:
                raise InputError(f"a limit's {name}={power_kw:g} must be 0 or more")


class SiteSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A site's equipment and tariff. docs/sites.md describes each field."""

    kind: Literal["data_center", "charging_depot", "battery_bank"]
    power_cap_kw: float
    interval_minutes: Literal[5, 10, 15, 20, 30, 60] = 5
    subscribed_kw: float = math.inf
    overrun_price: float = 0.0
    demand_price: float = 0.0
    billing_day: Annotated[int, msgspec.Meta(ge=1, le=28)] = 1
    billing_timezone: str = "UTC"
    movable_kw: float = 0.0
    shift_price: float = 0.0
    # By region, the sink that hosts the moved load. If there is any, no other region gets load.
    sinks: dict[str, str] = {}
    # Runs and cancels shifts without the daemon's mark, so that they hold no idle capacity. Off,
    # because other programs with the site's token may run those shifts. Turn it on to take over
    # the shifts of a lost 0.2.0 site directory (journal/site-bookings.md).
    adopt_unmarked_shifts: bool = False
    capacity_kwh: float = 0.0
    efficiency: float = 0.95
    min_kwh: float = 0.0
    max_kwh: float = math.inf
    cycle_price: float = 0.0

    def __post_init__(self) -> None:
        if self.movable_kw and self.kind != "data_center":
            raise InputError(f"a {self.kind} cannot move load; remove movable_kw")
        if self.sinks and not self.movable_kw:
            raise InputError("sinks needs a movable_kw above 0")
        sinks = {region: normalize_name(name) for region, name in self.sinks.items()}
        msgspec.structs.force_setattr(self, "sinks", sinks)
        if bool(self.capacity_kwh) != (self.kind == "battery_bank"):
            raise InputError("a battery_bank, and no other kind, needs a capacity_kwh above 0")
        if not self.capacity_kwh and (self.min_kwh or self.cycle_price or self.max_kwh < math.inf):
            raise InputError("only a battery_bank has min_kwh, max_kwh and cycle_price")
        try:
            load_timezone(self.billing_timezone)
        except InputError:
            raise InputError(
                f"billing_timezone={self.billing_timezone!r} is not a name such as Europe/Berlin"
            ) from None
        self.create_planner_site([], 0.0)

    @property
    def interval_seconds(self) -> int:
        return 60 * self.interval_minutes

    @property
    def job_efficiency(self) -> float:
        """The share of the energy drawn that counts toward a job."""
        return self.efficiency if self.kind == "charging_depot" else 1.0

    def create_tariff(self) -> sites.Tariff:
        """Return the site's tariff."""
        return sites.Tariff(self.subscribed_kw, self.overrun_price, self.demand_price)

    def create_planner_site(self, jobs: list[sites.Job], stored_kwh: float) -> sites.Site:
        """Return the planner's input. A bank ends the 24 hours midway between its bounds."""
        cap_kw, tariff = self.power_cap_kw, self.create_tariff()
        if self.kind == "data_center":
            return sites.DataCenterPark(jobs, cap_kw, tariff, self.movable_kw, self.shift_price)
        if self.kind == "charging_depot":
            return sites.ChargingDepot(jobs, cap_kw, tariff, self.efficiency)
        middle_kwh = (
            min(self.min_kwh + min(self.max_kwh, self.capacity_kwh), 2 * self.capacity_kwh) / 2
        )
        final_kwh = min(max(middle_kwh, 0), stored_kwh + 23 * cap_kw * self.efficiency)
        return sites.BatteryBank(
            self.capacity_kwh,
            cap_kw,
            stored_kwh,
            final_kwh,
            tariff,
            self.efficiency,
            min_kwh=self.min_kwh,
            max_kwh=self.max_kwh,
            cycle_price=self.cycle_price,
        )

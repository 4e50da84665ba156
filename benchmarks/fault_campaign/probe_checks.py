"""Replays a probe's steps on a model of one counter. Each answer must be the model's."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator

from benchmarks.fault_campaign.probe_record import (
    Change,
    Listing,
    ProbeRecord,
    ProbeRun,
    Reading,
    ShiftCall,
)
from benchmarks.region_loss.record import Row, get_interval
from cerise.bench.checker.cap_checks import get_version_7_time
from cerise.bench.load.record import REGION_LOSS_KINDS, Fault, Observations
from cerise.client import Shift

# The name of a check, and the evidence. A name that starts with `_` only counts a case.
Findings = Iterator[tuple[str, object]]
# docs/clocks.md allows this much between log time and the true time.
CLOCK_TOLERANCE_SECONDS = 10
_ENERGY_TOLERANCE_MWH = 1e-4

# A region can apply version 7 this long before the last one does.
_MAX_ACTIVATION_SECONDS = 10.0


def _compute_charge_kw(probe: ProbeRecord, shift: Shift) -> int:
    if probe.kind == "sink":
        return shift.power_kw
    region, weight = shift.source, 0
    for line in shift.route:
        weight += probe.weights.get(f"{line} {region}", 0)
        (region,) = set(line.split("-")) - {region}
    return -(-shift.power_kw * weight // 1000)


def compute_loads_kw(probe: ProbeRecord, shifts: Iterable[Shift]) -> list[int]:
    charges = [(_compute_charge_kw(probe, each), each.start, each.end) for each in shifts]
    return [
        sum(kw for kw, start, end in charges if get_interval(start) <= x < get_interval(end))
        for x in range(*probe.intervals)
    ]


def _get_grant(shift: Shift | Row) -> tuple[object, ...]:
    route = shift.route if isinstance(shift.route, str) else " ".join(shift.route)
    return shift.source, shift.destination, route, shift.power_kw, shift.start, shift.end


def _measure_mwh(row: Row, *periods: tuple[float, float]) -> float:
    """Return the energy of the part of the row's window that is within all `periods`."""
    starts, ends = zip((row.start.timestamp(), row.end.timestamp()), *periods, strict=True)
    return max(min(ends) - max(starts), 0) * row.power_kw / 3_600_000


def _list_periods(row: Row) -> dict[str, tuple[float, float]]:
    """Return the period that each column of a summary counts."""
    ended = row.ended_at.timestamp() if row.ended_at else math.inf
    released = row.released_at.timestamp() if row.released_at else math.inf
    return {
        "energy_mwh": (row.decided_at.timestamp(), ended),
        "cancelled_mwh": (ended if row.status == "cancelled" else math.inf, math.inf),
        "replaced_mwh": (ended if row.reason == "replaced" else math.inf, math.inf),
        "held_mwh": (ended if row.status == "revoked" else math.inf, released),
    }


def list_forgetful_losses(observations: Observations) -> list[Fault]:
    """Return the losses before cluster version 7, whose recoveries can undo a final answer."""
    end = get_version_7_time(observations)
    return [x for x in observations.faults if x.kind in REGION_LOSS_KINDS and x.start < end]


class ProbeModel:
    def __init__(self, probe: ProbeRecord, observations: Observations) -> None:
        self._probe, self._observations = probe, observations
        self._limit_kw, self._price = math.inf, None
        # In the order of their acceptance.
        self._live_shifts: dict[str, Shift] = {}
        self._acceptances: dict[str, ShiftCall] = {}
        self._refusals: dict[str, ShiftCall] = {}
        # The step that ended each shift, and its status and reason.
        self._endings: dict[str, tuple[ShiftCall | Change, tuple[str, str | None]]] = {}
        self._changes: dict[str, Change] = {}
        # By `change_id`, the indexes of the intervals in which the load has fitted no limit since.
        self._pending_indexes: dict[str, set[int]] = {}
        self._version_7_time = get_version_7_time(observations) + observations.unix_offset_seconds
        # When the present excess began, if there is one.
        self._excess_time = math.inf
        # The prepare of a shift that timed out may still arrive, and hold the counter briefly.
        self._may_have_hold = False

    def check_steps(self) -> Findings:
        checks = {
            ShiftCall: self._check_call,
            Listing: self._check_listing,
            Change: self._check_change,
            Reading: self._check_reading,
        }
        for step in self._probe.steps:
            yield f"_{getattr(step, 'kind', type(step).__name__.lower())}_steps", None
            for name in checks[type(step)](step):
                yield name, (self._probe.site_index, self._probe.name, step)
        if self._probe.rows is None:
            yield "probe_unfinished", self._probe.site_index
            return
        yield from self._check_rows()
        if self._probe.kind == "sink":
            yield from self._check_sink()

    def _has_fault(self, kinds: Iterable[str], region: str | None, *period: float) -> bool:
        observations = self._observations
        start, end = (each - observations.unix_offset_seconds for each in period)
        return any(
            fault.kind in kinds
            and (fault.start < end and start < fault.end)
            and (region is None or observations.topology.get_region_index(region) in fault.regions)
            for fault in observations.faults
        )

    def _was_lost(self, region: str, start: float, end: float) -> bool:
        return self._has_fault(REGION_LOSS_KINDS, region, start, end)

    def _may_decide_again(self, region: str, start: float, end: float) -> bool:
        """Return whether a recovery before cluster version 7 lies between the two times."""
        losses = list_forgetful_losses(self._observations)
        last_end = max((x.end for x in losses), default=-math.inf)
        last_end += self._observations.unix_offset_seconds
        return start < last_end and self._was_lost(region, start, min(end, last_end))

    def _fits(self, shift: Shift, replaced_id: str | None, has_credit: bool) -> bool:
        """A replacement reuses the old shift's power, and with `has_credit` even above a cap."""
        others = [each for each in self._live_shifts.values() if each.id != replaced_id]
        groups = [shift], self._live_shifts.values(), [*others, shift]
        loads_kw = zip(*(compute_loads_kw(self._probe, each) for each in groups), strict=True)
        return all(
            max(old, new) <= self._limit_kw or (has_credit and new <= old)
            for own, old, new in loads_kw
            if own
        )

    def _check_call(self, call: ShiftCall) -> Iterator[str]:
        shift, shift_id = call.shift, call.request.id
        if call.kind == "conflict":
            if shift.reason != "invalid":
                yield "conflict_not_rejected"
        elif call.kind == "foreign":
            # Another site's cancellation records an ID of its own.
            if shift.power_kw or shift.status not in ("rejected", "cancelled"):
                yield "foreign_shift_found"
        elif shift_id in self._acceptances:
            yield from self._check_granted_shift(call)
        elif (refusal := self._refusals.get(shift_id)) is None:
            yield from self._check_decision(call)
        elif (shift.status, shift.reason) != ("refused", refusal.shift.reason):
            is_unstored = refusal.shift.reason == "expired"
            is_lost = self._was_lost(call.request.source, refusal.sent, call.received)
            yield "_forgotten_refusals" if is_unstored or is_lost else "refusal_changed"
            if shift.status != "rejected":
                may_be_new = call.kind != "lookup" and self._may_decide_again(
                    call.request.source, refusal.sent, call.received
                )
                if not (may_be_new or shift.status == "refused"):
                    yield "refusal_booked"
                yield from self._check_decision(call)

    def _check_decision(self, call: ShiftCall) -> Iterator[str]:
        shift, request = call.shift, call.request
        if shift.status == "refused":
            self._refusals[shift.id] = call
            is_full = shift.reason in ("capacity", "sink_capacity")
            # A running probe's sink may offer nothing in its first interval.
            is_full &= not self._probe.is_running
            if is_full and call.kind == "request" and not self._may_have_hold:
                fits = self._fits(shift, request.replaces, call.sent > self._version_7_time)
                yield "unfounded_refusal" if fits else "_exact_refusals"
            self._may_have_hold |= shift.reason in ("timeout", "region_unreachable")
        elif shift.status == "accepted":
            fields = "source", "destination", "power_kw", "start", "end", "sink"
            if any(getattr(shift, each) != getattr(request, each) for each in fields):
                yield "wrong_grant"
            may_have_credit = call.received + _MAX_ACTIVATION_SECONDS > self._version_7_time
            if not self._fits(shift, request.replaces, may_have_credit):
                yield "limit_exceeded"
            if request.replaces is not None:
                if self._live_shifts.pop(request.replaces, None) is None:
                    yield "replaced_ended_shift"
                self._endings[request.replaces] = call, ("revoked", "replaced")
            self._live_shifts[shift.id], self._acceptances[shift.id] = shift, call
            self._may_have_hold &= not _compute_charge_kw(self._probe, shift)
        elif shift.status != "rejected":
            yield "ended_without_cause"
        elif not self._probe.is_running:
            # Only a running probe's window can pass while it repeats the request.
            yield "valid_request_rejected"

    def _check_granted_shift(self, call: ShiftCall) -> Iterator[str]:
        shift = call.shift
        if _get_grant(shift) != _get_grant(self._acceptances[shift.id].shift):
            yield "acceptance_lost"
        elif shift.id in self._endings:
            if not self._is_ending_kept(shift):
                yield "ending_lost"
        elif call.kind == "cancel" and shift.status == "cancelled":
            del self._live_shifts[shift.id]
            self._endings[shift.id] = call, ("cancelled", shift.reason)
        elif shift.status != "accepted":
            yield "ended_without_cause"
        elif call.kind == "cancel" and shift.end.timestamp() > call.received:
            yield "cancellation_ignored"

    def _is_ending_kept(self, shift: Shift | Row) -> bool:
        step, ending = self._endings[shift.id]
        # The client cancels a shift whose revocation was lost with its source.
        may_be_cancelled = isinstance(step, Change) and self._was_lost(
            shift.source, step.sent, step.received
        )
        is_cancelled = may_be_cancelled and shift.status == "cancelled"
        return (shift.status, shift.reason) == ending or is_cancelled

    def _check_listing(self, listing: Listing) -> Iterator[str]:
        def select_ids(shifts: Iterable[Shift]) -> list[str]:
            end = listing.received + CLOCK_TOLERANCE_SECONDS
            return sorted(
                x.id for x in shifts if x.status == "accepted" and x.end.timestamp() > end
            )

        if select_ids(listing.shifts) != select_ids(self._live_shifts.values()):
            yield "wrong_listing"

    def _check_reading(self, reading: Reading) -> Iterator[str]:
        if set(reading.limits_kw) != {self._limit_kw}:
            yield "limit_lost"
        if set(reading.prices) - {self._price}:
            yield "price_lost"
        if reading.reserved_kw != compute_loads_kw(self._probe, self._live_shifts.values()):
            yield "wrong_reserved_power"

    def _select_victims(self, limit_kw: int) -> set[str]:
        """Keep, from the oldest on, each shift that still fits."""
        kept = []
        for shift in self._live_shifts.values():
            if max(compute_loads_kw(self._probe, [*kept, shift])) <= limit_kw:
                kept.append(shift)
        return self._live_shifts.keys() - {each.id for each in kept}

    def _update_pending_changes(self) -> None:
        """Call before and after each change, since a load above its limit cannot rise."""
        loads_kw = compute_loads_kw(self._probe, self._live_shifts.values())
        for change_id, indexes in self._pending_indexes.items():
            limit_kw = max(self._changes[change_id].limit_kw, self._limit_kw)
            indexes -= {index for index in indexes if loads_kw[index] <= limit_kw}
        if max(loads_kw) <= self._limit_kw:
            self._excess_time = math.inf

    def _check_repetition(self, change: Change) -> Iterator[str]:
        is_pending = bool(self._pending_indexes[change.change_id])
        if is_pending and change.status == "applied":
            yield "cap_applied_early"
        elif not is_pending and change.status == "pending":
            # Before version 7, a cap kept every earlier limit pending that the load exceeded.
            is_early = self._excess_time < self._version_7_time
            is_excused = is_early or (self._may_have_hold and change.on_excess == "cap")
            yield "_unchecked_repetitions" if is_excused else "applied_change_pending"
        elif self._excess_time < math.inf:
            yield "_repetitions_beside_caps"

    def _check_change(self, change: Change) -> Iterator[str]:
        self._update_pending_changes()
        earlier = self._changes.get(change.change_id)
        is_refused = change.status == "refused"
        is_new = earlier is None
        if earlier is not None and (earlier.status == "refused") != is_refused:
            is_new = not is_refused
            is_lost = is_new and self._may_decide_again(
                self._probe.region, earlier.sent, change.received
            )
            yield "_forgotten_refused_changes" if is_lost else "repeated_change_differs"
        elif earlier is not None and not is_refused:
            yield from self._check_repetition(change)
        victims: set[str] = set()
        if is_new:
            self._changes[change.change_id] = change
            load_kw = max(compute_loads_kw(self._probe, self._live_shifts.values()))
            has_excess = load_kw > change.limit_kw
            must_refuse = has_excess and change.on_excess == "refuse"
            if self._price is not None and change.price not in (None, self._price):
                must_refuse |= load_kw > 0 or change.price > self._price
            if is_refused != must_refuse and (must_refuse or not self._may_have_hold):
                yield "wrong_change_status"
            if has_excess and change.on_excess == "cap" and change.status == "applied":
                yield "cap_applied_early"
            if change.status == "pending" and change.on_excess != "cap":
                yield "change_left_pending"
            if not is_refused:
                self._limit_kw = change.limit_kw
                first, end = self._probe.intervals
                self._pending_indexes[change.change_id] = set(range(end - first))
                self._excess_time = min(self._excess_time, change.sent)
                self._price = self._price if change.price is None else change.price
                if change.on_excess == "curtail":
                    victims = self._select_victims(change.limit_kw)
        if victims != set(change.revoked_ids):
            yield "wrong_revocations"
        elif victims:
            yield "_exact_curtailments"
        for shift_id in change.revoked_ids:
            self._live_shifts.pop(shift_id, None)
            self._endings.setdefault(shift_id, (change, ("revoked", "curtailed")))
        self._update_pending_changes()
        yield from self._check_stops(change)

    def _check_stops(self, change: Change) -> Iterator[str]:
        """A limit is `applied` only once enough revoked loads have stopped, or are attested."""
        stop_times = self._probe.stop_times
        running = [
            self._acceptances[each].shift
            for each in change.revoked_ids
            if stop_times.get(each, math.inf) > change.received
        ]
        load_kw = max(compute_loads_kw(self._probe, [*running, *self._live_shifts.values()]))
        is_attested = self._has_fault(["mass-curtailment"], None, change.sent, change.received)
        if running and load_kw > change.limit_kw and not is_attested:
            yield "applied_before_stop"

    def _check_rows(self) -> Findings:
        rows = self._probe.rows
        if sorted(each.id for each in rows) != sorted(self._acceptances):
            yield "wrong_export", {each.id for each in rows} ^ self._acceptances.keys()
        for row in (each for each in rows if each.id in self._acceptances):
            call, (step, _) = self._acceptances[row.id], self._endings.get(row.id, (None, None))
            is_kept = self._is_ending_kept(row) if step else row.status == "accepted"
            if not is_kept or _get_grant(row) != _get_grant(call.shift):
                yield "wrong_export", row
            for moment, cause in (row.decided_at, call), (row.ended_at, step):
                if moment and cause:
                    offsets = cause.sent - moment.timestamp(), moment.timestamp() - cause.received
                    if max(offsets) > CLOCK_TOLERANCE_SECONDS:
                        yield "wrong_time", (row, cause)
            for name in "energy_mwh", "held_mwh":
                if abs(getattr(row, name) - _measure_mwh(row, _list_periods(row)[name])) > 1e-6:
                    yield "wrong_energy", (name, row)
            if 0 < row.energy_mwh < _measure_mwh(row) - 1e-6:
                yield "_partly_settled_shifts", None

    def _check_sink(self) -> Findings:
        """An interval's price cannot change while it is booked, so the last one is what is owed."""
        probe, expected = self._probe, [0.0, 0.0]
        for index, interval in enumerate(range(*probe.intervals)):
            period = interval * 300, interval * 300 + 300
            mwh = sum(_measure_mwh(x, period, _list_periods(x)["energy_mwh"]) for x in probe.rows)
            expected[0] += mwh
            expected[1] += mwh * (probe.prices[index] if probe.is_running else self._price)
        sold, bought = probe.settlements
        if sold != bought or math.dist(sold, expected) > _ENERGY_TOLERANCE_MWH:
            yield "wrong_sink_settlement", (probe.site_index, probe.settlements, expected)
        counts = Counter((shift_id, status == "accepted") for shift_id, status in probe.events)
        for shift_id, call in self._acceptances.items():
            actual = counts.pop((shift_id, True), 0), counts.pop((shift_id, False), 0)
            expected_counts = 1, int(shift_id in self._endings)
            may_repeat = self._was_lost(probe.region, call.sent, math.inf)
            if (tuple(map(bool, actual)) if may_repeat else actual) != expected_counts:
                yield "wrong_sink_events", (probe.site_index, shift_id, actual)
        if counts:
            yield "wrong_sink_events", (probe.site_index, counts)


def check_probes(run: ProbeRun, observations: Observations) -> Findings:
    for probe in run.probes:
        yield from ProbeModel(probe, observations).check_steps()
    rows = [row for probe in run.probes if probe.is_running for row in probe.rows or ()]
    for summary in run.summaries:
        period = summary.start, summary.end
        for name, actual_mwh in summary.mwh_by_column.items():
            expected_mwh = sum(_measure_mwh(x, period, _list_periods(x)[name]) for x in rows)
            if abs(actual_mwh - expected_mwh) > _ENERGY_TOLERANCE_MWH:
                yield "wrong_summary", (name, summary, expected_mwh)

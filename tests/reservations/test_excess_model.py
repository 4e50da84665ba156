"""Limits, caps, replacements and repetitions, compared with a naive model of each interval."""

import math
import random
from dataclasses import dataclass

import pytest

from cerise.config.topology import Interface
from cerise.protocol.codes import MAX_POWER_KW, Kind, Status
from cerise.protocol.control import ConfirmLimits, SetLimit, SetSchedule
from cerise.reservations.leader.background_scans import create_commands
from tests.reservations import scripted
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, CENTRAL_TO_SOUTH, NORTH, SOUTH, create_change
from tests.reservations.test_interfaces import COUNTER, add_interfaces
from tests.reservations.test_line_replication import rebuild_region

INTERVALS = range(START_INTERVAL + 2, START_INTERVAL + 6)
INITIAL_LIMIT_KW = 100


@dataclass(eq=False)
class ModelShift:
    request: object
    source: int
    power_kw: int
    intervals: range
    is_revoked: bool = False


class ExcessModel:
    """Each `check_` method performs one random operation on both the grid and the model."""

    def __init__(self, seed):
        self.generator, self.grid = random.Random(seed), ScriptedGrid(limit_kw=INITIAL_LIMIT_KW)
        self.owner = self.grid.regions[CENTRAL]
        self.shifts = []
        self.limits_kw = dict.fromkeys(INTERVALS, INITIAL_LIMIT_KW)
        # The load above which shifts are revoked.
        self.thresholds_kw = dict(self.limits_kw)
        # For each applied change, its limit in the intervals that keep it pending.
        self.pending_limits_kw = {}

    def sum_load_kw(self, interval, include_revoked=True):
        shifts = (x for x in self.shifts if include_revoked or not x.is_revoked)
        return sum(shift.power_kw for shift in shifts if interval in shift.intervals)

    def needs_revocation(self, interval):
        return self.sum_load_kw(interval, include_revoked=False) > self.thresholds_kw[interval]

    def choose_intervals(self):
        return range(*sorted(self.generator.sample(range(INTERVALS.start, INTERVALS.stop + 1), 2)))

    def choose_shift(self, is_revoked=False):
        shifts = [shift for shift in self.shifts if shift.is_revoked == is_revoked]
        return self.generator.choice(shifts) if shifts else None

    def release_shift(self, shift, kind):
        self.grid.decide(self.grid.regions[shift.source], shift.request, kind)
        self.shifts.remove(shift)

    def check_request(self, replaced=None):
        power_kw, intervals = self.generator.randint(1, 40), self.choose_intervals()
        source = replaced.source if replaced else self.generator.choice([NORTH, CENTRAL])
        request = self.grid.create_request(
            SOUTH, power_kw, intervals.start, len(intervals), replaces=replaced and replaced.request
        )

        def measure_free_kw(interval):
            has_credit = replaced and interval in replaced.intervals
            has_credit = has_credit and not self.needs_revocation(interval)
            free_kw = max(self.limits_kw[interval] - self.sum_load_kw(interval), 0)
            return free_kw + (replaced.power_kw if has_credit else 0)

        status = self.grid.decide(self.grid.regions[source], request)["status"]

        fits = power_kw <= min(map(measure_free_kw, intervals))
        assert status == (Status.ACCEPTED if fits else Status.REFUSED)
        if fits:
            self.shifts.append(ModelShift(request, source, power_kw, intervals))
            if replaced:
                self.release_shift(replaced, Kind.ACKNOWLEDGE_REVOCATION)

    def check_replacement(self):
        self.check_request(self.choose_shift())

    def check_release(self):
        is_revoked = self.generator.random() < 0.7
        if shift := self.choose_shift(is_revoked):
            self.release_shift(shift, Kind.ACKNOWLEDGE_REVOCATION if is_revoked else Kind.CANCEL)

    def check_curtailment_command(self):
        """The leader may have selected the shift under limits that have changed since."""
        if shift := self.choose_shift():
            self.owner.commit(commands=create_commands(Kind.CURTAIL, shift.source, shift.request))
            self.grid.exchange_messages()
            shift.is_revoked = any(map(self.needs_revocation, shift.intervals))
            status = self.grid.regions[shift.source].get_status(shift.request)
            assert status == (Status.REVOKED if shift.is_revoked else Status.ACCEPTED)

    def check_limit(self):
        rule, intervals = (
            self.generator.choice(["cap", "cap", "curtail", ""]),
            self.choose_intervals(),
        )
        fields = {rule: True} if rule else {}
        limits_kw = {each: self.generator.choice([20, 40, 60, 100, 100]) for each in intervals}
        if self.generator.random() < 0.5:
            steps = tuple((each, each + 1, limit_kw) for each, limit_kw in limits_kw.items())
            change = create_change(SetSchedule, steps=steps, **fields)
        else:
            limits_kw = dict.fromkeys(intervals, limits_kw[intervals.start])
            fields |= {"start_interval": intervals.start, "end_interval": intervals.stop}
            change = create_change(SetLimit, limit_kw=limits_kw[intervals.start], **fields)

        (result,) = self.owner.commit(changes=[change])

        is_refused = not rule and any(self.sum_load_kw(x) > limits_kw[x] for x in intervals)
        assert (result.status == "refused") == is_refused
        if is_refused:
            return
        for interval, limit_kw in limits_kw.items():
            # A cap lets an unfinished curtailment continue.
            threshold_kw = self.thresholds_kw[interval]
            tolerated_kw = threshold_kw if self.sum_load_kw(interval) > threshold_kw else math.inf
            self.thresholds_kw[interval] = max(limit_kw, tolerated_kw if rule == "cap" else 0)
        self.limits_kw |= limits_kw
        self.pending_limits_kw[change] = limits_kw

    def check_restart(self):
        self.owner.restore_snapshot(self.owner.take_snapshot())

    def compare_state(self):
        lines, timestamp = self.owner.machine.lines, self.owner.machine.get_register("timestamp")
        for change, limits_kw in self.pending_limits_kw.items():
            for interval, limit_kw in list(limits_kw.items()):
                if self.sum_load_kw(interval) <= max(limit_kw, self.limits_kw[interval]):
                    del limits_kw[interval]
            excess = lines.evaluate_change(change, timestamp).excess
            assert [each.interval for each in excess] == list(limits_kw)
        excess_kw = lines.compute_excess_kw(CENTRAL_TO_SOUTH)
        expected = list(map(self.needs_revocation, INTERVALS))
        assert [excess_kw[each - START_INTERVAL] > 0 for each in INTERVALS] == expected
        assert (CENTRAL_TO_SOUTH in lines.list_exceeded_directions()) == any(expected)
        excess = lines.evaluate_change(create_change(ConfirmLimits, recovery_epoch=0), 0).excess
        assert [each.interval for each in excess] == [
            each for each in INTERVALS if self.sum_load_kw(each) > self.thresholds_kw[each]
        ]


@pytest.mark.parametrize("seed", range(12))
def test_every_user_of_the_excess_agrees_with_the_model(seed):
    model = ExcessModel(seed)
    weights = {
        model.check_request: 8,
        model.check_replacement: 4,
        model.check_release: 3,
        model.check_curtailment_command: 3,
        model.check_limit: 4,
        model.check_restart: 0.5,
    }

    for operation in model.generator.choices(list(weights), list(weights.values()), k=120):
        operation()
        model.compare_state()


def create_capped_grid():
    grid = ScriptedGrid(limit_kw=400)
    north, central, south = grid.regions
    earlier = create_change(SetLimit, limit_kw=200)
    central.commit(changes=[earlier, create_change(SetLimit, limit_kw=400)])
    request = grid.book_shift(north, south, 300)
    cap = create_change(SetLimit, limit_kw=250, cap=True)
    central.commit(changes=[cap])
    grid.exchange_messages()
    return grid, request, earlier, cap


def test_recovery_keeps_an_applied_limit_applied_beside_a_later_cap():
    grid, _, earlier, cap = create_capped_grid()
    central = grid.regions[CENTRAL]

    rebuild_region(grid, central)

    assert [x.status for x in central.commit(changes=[earlier, cap])] == ["applied", "pending"]


def test_confirmation_is_not_listed_as_pending_under_a_cap():
    grid, _, _, cap = create_capped_grid()
    central, confirmation = grid.regions[CENTRAL], create_change(ConfirmLimits, recovery_epoch=0)

    assert [x.status for x in central.commit(changes=[confirmation] * 2)] == ["applied"] * 2
    steps = central.machine.lines.list_overbooked_steps(CENTRAL_TO_SOUTH)
    assert [step.change_id for step in steps] == [cap.change_id]


@pytest.mark.parametrize(("version", "expected"), [(6, Status.REFUSED), (7, Status.ACCEPTED)])
def test_replacement_under_a_cap_is_decided_by_the_version_of_its_entry(
    monkeypatch, version, expected
):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 6)
    grid, request, _, _ = create_capped_grid()
    monkeypatch.setattr(scripted, "FORMAT_VERSION", version)

    replacement = grid.create_request(SOUTH, 100, replaces=request)

    assert grid.decide(grid.regions[NORTH], replacement)["status"] == expected


def test_new_interface_keeps_a_weighted_load_above_the_highest_limit():
    grid = ScriptedGrid(limit_kw=MAX_POWER_KW)
    _, central, south = grid.regions
    request = grid.book_shift(central, south, MAX_POWER_KW // 2)

    add_interfaces(grid, Interface("exports", CENTRAL, (CENTRAL_TO_SOUTH,), (10_000,), 1000))
    central.run_bulk_work()
    central.commit(changes=[create_change(SetLimit, COUNTER, limit_kw=5, cap=True)])
    central.run_bulk_work()

    assert central.get_reserved_kw(COUNTER) > MAX_POWER_KW
    assert central.get_status(request) == Status.ACCEPTED

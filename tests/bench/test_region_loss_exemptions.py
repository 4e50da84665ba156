"""The checks in benchmarks/region_loss excuse a changed answer only after its source's loss."""

from types import SimpleNamespace

import pytest

from benchmarks.region_loss.index import RecordIndex
from benchmarks.region_loss.record import Exchange, Loss, Record, ShiftHistory
from benchmarks.region_loss.shift_checks import check_record
from cerise.client import Shift
from cerise.protocol.shifts import format_shift_id

# Created at Unix time 10.
_SHIFT_ID = format_shift_id(10_000 << 16 | 0x7000, 1 << 63)


def _list_violations(losses, first, second):
    """`first` and `second` are (status, reason, route) of lookups at 20 and 40 s."""
    exchanges = [
        Exchange("lookup", time, time + 0.1, Shift(_SHIFT_ID, *fields))
        for time, fields in [(20, first), (40, second)]
    ]
    history = ShiftHistory("site", SimpleNamespace(id=_SHIFT_ID, source="north"), exchanges)
    index = RecordIndex(Record(shifts={_SHIFT_ID: history}, losses=losses))
    return [name for name, _ in check_record(index) if not name.startswith("_")]


@pytest.mark.parametrize(
    ("losses", "first", "is_excused"),
    [
        ([Loss("north", 9, 12)], ("refused", "expired"), True),
        ([], ("refused", "expired"), False),
        ([Loss("north", 5, 8)], ("refused", "expired"), False),
        ([Loss("south", 9, 12)], ("refused", "expired"), False),
        ([Loss("north", 9, 12)], ("refused", "expired", ("north-south",)), False),
        ([Loss("north", 9, 12)], ("accepted", "expired"), False),
    ],
)
def test_only_an_id_from_before_a_recovery_expires_without_a_record(losses, first, is_excused):
    violations = _list_violations(losses, first, ("rejected", "not_found"))

    assert violations == ([] if is_excused else [f"{first[0]}_became_rejected"])


@pytest.mark.parametrize(
    ("losses", "is_excused"),
    [
        ([Loss("north", 19, 30)], True),
        ([], False),
        ([Loss("north", 9, 12)], False),
        ([Loss("north", 50, 60)], False),
        ([Loss("south", 19, 30)], False),
    ],
)
def test_only_a_later_loss_of_the_source_changes_a_curtailment(losses, is_excused):
    violations = _list_violations(losses, ("revoked", "curtailed"), ("revoked", "region_recovered"))

    assert violations == ([] if is_excused else ["region_recovered"])

"""The time for which a stored shift counts."""

from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from cerise.client.export import ExportQuery, create_shift_table
from cerise.config.topology_file import load_topology
from cerise.protocol.codes import NO_DIRECTION, TIMESTAMP_COUNTER_BITS, Status
from cerise.protocol.control import NOT_RELEASED_MS, ShiftPage
from cerise.protocol.records import SHIFT_DTYPE, TERMS_DTYPE
from cerise.protocol.shifts import ShiftCodec, create_shift_id, parse_shift_id
from cerise.protocol.terms import ShiftTerms, decode_terms

START = datetime(2030, 1, 1, 14, tzinfo=UTC)


def get_time(minute: float) -> datetime:
    return START + timedelta(minutes=minute)


def create_page(status: Status, decided_minute: float | None, ended_minute: float | None) -> bytes:
    """Return a 60 MW shift for one hour from START, which is 1 MWh a minute."""
    row = np.zeros(1, SHIFT_DTYPE)
    row["status"], row["power_kw"], row["route"] = status, 60_000, NO_DIRECTION
    row["start_interval"], row["interval_count"] = START.timestamp() // 300, 12
    for name, minute in (("decided_timestamp", decided_minute), ("ended_timestamp", ended_minute)):
        if minute is not None:
            row[name] = int(get_time(minute).timestamp() * 1000) << TIMESTAMP_COUNTER_BITS | 5
    return row.tobytes()


@pytest.mark.parametrize(
    ("status", "decided_minute", "ended_minute", "expected_mwh", "is_reserved_at_minute_5"),
    [
        (Status.ACCEPTED, -10, None, [60], True),
        (Status.ACCEPTED, 6, None, [54], False),
        (Status.CANCELLED, -10, -1, [0], False),
        (Status.CANCELLED, -10, 5, [5], False),
        (Status.REVOKED, -10, 20.5, [20.5], True),
        (Status.CANCELLED, None, 3, [], False),
        (Status.REFUSED, -10, None, [], False),
    ],
)
def test_shift_counts_from_acceptance_until_it_ends(
    status: Status,
    decided_minute: float | None,
    ended_minute: float | None,
    expected_mwh: list[float],
    is_reserved_at_minute_5: bool,
) -> None:
    page = create_page(status, decided_minute, ended_minute)

    _, energy_mwh = ExportQuery().select_rows(page)
    _, early_mwh = ExportQuery(end=get_time(7)).select_rows(page)
    _, late_mwh = ExportQuery(start=get_time(7)).select_rows(page)
    reserved_rows, _ = ExportQuery(moment=get_time(5)).select_rows(page)

    assert energy_mwh.tolist() == (early_mwh + late_mwh).tolist() == expected_mwh
    assert len(reserved_rows) == is_reserved_at_minute_5


@pytest.mark.parametrize(("released_minute", "row_count"), [(None, 1), (6, 1), (4, 0)])
def test_revoked_shift_is_reserved_until_its_release(released_minute, row_count):
    released_ms = (
        get_time(released_minute).timestamp() * 1000 if released_minute else NOT_RELEASED_MS
    )
    releases = np.array([released_ms], "<i8").tobytes()
    page = ShiftPage(create_page(Status.REVOKED, -10, 1), b"", False, released_ms=releases)

    table = ExportQuery(moment=get_time(5)).create_table(ShiftCodec(load_topology(None)), page)

    assert len(table) == row_count


def test_table_spells_ids_as_the_client_does() -> None:
    shift_ids = [create_shift_id() for _ in range(50)]
    rows = np.frombuffer(bytearray(create_page(Status.ACCEPTED, 0, None) * 50), SHIFT_DTYPE)
    rows["id_high"], rows["id_low"] = np.array(list(map(parse_shift_id, shift_ids)), np.uint64).T

    table = create_shift_table(ShiftCodec(load_topology(None)), rows, np.zeros(50))

    assert table["id"].to_pylist() == shift_ids
    assert table["end"][0].as_py() == get_time(60)
    assert table["ended_at"].null_count == table["reason"].null_count == 50


def test_terms_are_null_except_for_a_flexible_request() -> None:
    topology, replaced_id = load_topology(None), create_shift_id()
    terms = np.zeros(3, TERMS_DTYPE)
    interval = START.timestamp() // 300
    terms[2] = (*parse_shift_id(replaced_id), 80_000, 5, interval, interval + 2, (2, 1, 255, 255))
    rows = create_page(Status.REFUSED, 0, None) + create_page(Status.ACCEPTED, 0, None) * 2
    page = ShiftPage(rows, b"", False, terms.tobytes())

    plain, flexible = ExportQuery().create_table(ShiftCodec(topology), page).to_pylist()

    names = (topology.regions[2].name, topology.regions[1].name)
    expected = (replaced_id, 80_000, 5, START, get_time(10))
    assert list(plain.values())[-10:-4] == [None] * 6
    assert list(flexible.values())[-10:-4] == [*expected, " ".join(names)]
    assert decode_terms(topology, page.terms, 1) is None
    assert decode_terms(topology, page.terms, 2) == ShiftTerms(*expected, names)

"""Generated workloads and trace parsing."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.bench.checker.arbiter import compute_serial_energy
from cerise.bench.load.flood import find_flood_site, generate_flood
from cerise.bench.load.generator import find_message_starts, view_options
from cerise.bench.load.record import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    Action,
    Record,
    Rows,
    compute_connection_keys,
    concatenate_rows,
)
from cerise.bench.load.trace import Trace, load_trace
from cerise.bench.load.workload import (
    Flood,
    Mix,
    Partition,
    Traffic,
    Workload,
    generate_schedule,
    split_workload,
)
from cerise.config.routes import compute_routes
from cerise.config.topology_file import load_topology
from cerise.errors import InputError
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS, Kind
from tests.bench.histories import TOPOLOGY, TRACE_HEADER, create_observations

WORKLOAD = Workload(
    mix=Mix.ACCEPTED, rate=25_000, site_count=9000, duration_seconds=10, batch_size=1, seed=1
)


def generate_partitions(workload: Workload) -> list[Rows]:
    return [
        generate_schedule(workload, load_topology(), each)
        for each in split_workload(workload, 6, 2)
    ]


@pytest.mark.parametrize("traffic", list(Traffic))
def test_late_request_expires_before_its_start_is_past(traffic: Traffic) -> None:
    """Otherwise a right `past_window` is an `answer_status` violation."""
    workload = replace(WORKLOAD, rate=200, duration_seconds=650, traffic=traffic, is_flexible=True)
    workload, topology = replace(workload, flood=Flood.PLAIN, flood_rate=200), load_topology()
    flood = Partition(3, 4, [find_flood_site(workload, topology)], is_flood=True)
    parts = [*generate_partitions(workload), generate_flood(workload, topology, flood)]
    rows = concatenate_rows(parts, REQUEST_DTYPE)
    rows = rows[rows["action"] == Action.RESERVE]

    # Interval 0 begins with the run at the earliest.
    past_times = (rows["start"] + 1) * INTERVAL_SECONDS

    assert np.all(past_times > rows["time"] + topology.reservations.admission_window_seconds)


def test_stored_shifts_fit_the_horizon_if_an_interval_starts_before_the_run() -> None:
    workload = replace(
        WORKLOAD, duration_seconds=1, traffic=Traffic.REAL, is_flexible=True, stored_count=500_000
    )
    rows = concatenate_rows(generate_partitions(workload), REQUEST_DTYPE)
    rows = rows[rows["action"] == Action.STORE]

    latest_ends = rows["start"] + rows["interval_count"] + rows["max_delay"]

    assert latest_ends.max() == HORIZON_INTERVAL_COUNT - 1


@pytest.mark.parametrize(
    ("mix", "min_share", "max_share"), [(Mix.ACCEPTED, 1, 1), (Mix.REFUSED, 0.001, 0.02)]
)
def test_share_of_energy_that_fits(mix: Mix, min_share: float, max_share: float) -> None:
    rows = concatenate_rows(generate_partitions(replace(WORKLOAD, mix=mix)), REQUEST_DTYPE)
    rows["kind"] = np.where(rows["action"] == Action.CANCEL, Kind.CANCEL, Kind.RESERVE)
    energies = rows["power_kw"].astype(np.int64) * rows["interval_count"]
    requested_energy = np.where(rows["action"] == Action.CANCEL, -energies, energies).sum()

    energy = compute_serial_energy(
        Record(create_observations(load_topology()), rows, np.zeros(0, RESPONSE_DTYPE))
    )

    assert min_share <= energy / requested_energy <= max_share


def test_workload_is_skewed_by_line_site_and_interval() -> None:
    rows = np.concatenate(generate_partitions(WORKLOAD))
    routes = [compute_routes(load_topology(), source) for source in range(6)]
    first_routes = [
        routes[source][end][0] for source, end in rows[["source", "destination"]].tolist()
    ]
    site_counts = np.unique(rows["site_key"], return_counts=True)[1]
    interval_counts = np.bincount(rows["start"])

    assert len(rows) == 250_000
    assert np.bincount(np.concatenate(first_routes)).max() / len(rows) == pytest.approx(
        0.6, abs=0.01
    )
    assert np.mean([len(route) > 1 for route in first_routes]) > 0.25
    assert site_counts.max() > 50 * np.median(site_counts)
    assert interval_counts.max() > 8 * np.median(interval_counts)
    assert np.mean(rows["action"] == Action.CANCEL) == pytest.approx(0.31, abs=0.02)


@pytest.mark.parametrize("batch_size", [1, 500])
def test_cancellation_follows_its_shift_on_the_same_connection(batch_size: int) -> None:
    partition = generate_partitions(replace(WORKLOAD, batch_size=batch_size))[0]
    cancellations = partition[partition["action"] == Action.CANCEL]
    shifts = partition[cancellations["number"] // 3]

    assert (np.diff(find_message_starts(partition, batch_size)) == batch_size).all()
    assert (shifts["action"] == Action.RESERVE).all()
    assert (shifts["time"] < cancellations["time"]).all()
    assert (shifts["number"] == cancellations["number"]).all()
    assert (compute_connection_keys(shifts) == compute_connection_keys(cancellations)).all()


def test_half_of_a_flexible_workload_has_options() -> None:
    rows = generate_partitions(replace(WORKLOAD, is_flexible=True))[0]
    is_flexible = view_options(rows).any(axis=1) & (rows["action"] == Action.RESERVE)

    assert is_flexible.mean() == pytest.approx(0.5, abs=0.01)
    assert rows["max_delay"].max() == 24 * 12
    for field in ("min_power_kw", "max_delay", "alternative_count", "replaced_marker"):
        assert np.mean(rows[field][is_flexible] > 0) > 0.25


def test_seed_determines_the_requests() -> None:
    fields = ["time", "site_key", "power_kw", "start", "destination"]
    first, repeat, other = (
        generate_partitions(replace(WORKLOAD, rate=100, seed=seed))[0][fields].tolist()
        for seed in (1, 1, 2)
    )

    assert first == repeat != other


def test_burst_multiplies_the_rate_in_the_middle() -> None:
    rows = np.concatenate(generate_partitions(replace(WORKLOAD, burst_factor=3, burst_seconds=4)))

    expected_rates = [25_000] * 3 + [75_000] * 4 + [25_000] * 3
    assert np.bincount(rows["time"].astype(int)) == pytest.approx(expected_rates, rel=0.03)


def parse_trace(directory: Path, text: str, duration_seconds: float | None = None) -> Trace:
    (directory / "trace.csv").write_text(text)
    return load_trace(directory / "trace.csv", TOPOLOGY, directory / "rows", duration_seconds)


def test_trace_resolves_overtaking_and_chained_references(tmp_path: Path) -> None:
    text = f"""{TRACE_HEADER}
0.2,5,1,reserve,70,,south,north,10,-1,2
0.1,5,1,cancel,71,70,,,,,

0.3,5,1,retry,72,71,,,,,
0.05,5,1,retry,73,70,south,north,10,-1,2
0.4,5,1,RESERVE,3,-1,North,central,20,4,1
0.5,5,1,cancel,74,999,,,,,
9.0,6,0,reserve,4,,north,central,20,4,1
"""
    trace = parse_trace(tmp_path, text, duration_seconds=1)

    busy, quiet = trace.iterate_partitions(2)

    assert trace.skipped_row_count == 1
    assert busy[["request_index", "action", "number"]].tolist() == [
        (73, Action.RETRY, 4),
        (71, Action.CANCEL, 4),
        (70, Action.RESERVE, 4),
        (72, Action.CANCEL, 4),
    ]
    fields = ["site_key", "source", "destination", "power_kw", "start", "interval_count"]
    assert set(busy[fields].tolist()) == {(1 << 24 | 5, 2, 0, 10, -1, 2)}
    assert len(set(busy[["id_high", "number"]].tolist())) == 1
    assert quiet[fields].tolist() == [(1 << 24 | 5, 0, 1, 20, 4, 1)]


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("0,0,0,reserve,0,,north,west,1,0,1", "row 1: destination_region='west'.*north, central"),
        ("0,0,0,book,0,,north,south,1,0,1", "action='book'"),
        ("0,0,0,reserve,0,,north,south,-1,0,1", "power_kw=-1"),
        ("nan,0,0,reserve,0,,north,south,1,0,1", "send_time_s="),
        ("0,0,0,reserve,0,,north,south,1.5,0,1", "'1.5'"),
        ("0,0,0,cancel,0,,north,south,1,0,1", "target_request_index=None"),
        ("0,0,0,reserve,7,,north,south,1,0,1\n" * 2, "request_index=7 occurs twice"),
        ("0,0,0,retry,0,1,,,,,\n0,0,0,retry,1,0,,,,,", "no `reserve` row"),
        ("0,0", "columns"),
        ("", "no `reserve` row"),
    ],
)
def test_invalid_trace_names_the_cause(tmp_path: Path, rows: str, message: str) -> None:
    with pytest.raises(InputError, match=message):
        parse_trace(tmp_path, f"{TRACE_HEADER}\n{rows}\n")


@pytest.mark.parametrize("batch_size", [1, 100])
def test_real_traffic_reaches_shifts_of_every_age(batch_size: int) -> None:
    workload = replace(
        WORKLOAD,
        traffic=Traffic.REAL,
        duration_seconds=20,
        stored_count=10**5,
        batch_size=batch_size,
    )
    rows = generate_partitions(workload)[0]
    timed = rows[rows["action"] != Action.STORE]
    is_replacement = timed["replaced_marker"] > 0
    is_reservation = timed["action"] == Action.RESERVE
    numbers = np.where(is_replacement, timed["replaced_number"], timed["number"])
    is_reference = is_replacement | ~is_reservation
    references, shifts = timed[is_reference], rows[numbers[is_reference] // 3]
    ages = references["time"] - shifts["time"]
    ended_numbers = numbers[is_replacement | (timed["action"] == Action.CANCEL)]

    assert len(rows) - len(timed) == 50_000
    assert (np.diff(rows["time"]) >= 0).all()
    assert np.isin(shifts["action"], (Action.RESERVE, Action.STORE)).all()
    assert (compute_connection_keys(shifts) == compute_connection_keys(references)).all()
    assert len(np.unique(ended_numbers)) == len(ended_numbers)
    assert 0.3 < ages.min() < 1 and ages.max() > 20
    # With the default interval, a snapshot seals a shift after 2.5 s on average.
    assert np.mean(ages > 2.5) > 0.7
    assert np.mean(timed["action"] == Action.CANCEL) == pytest.approx(0.25, abs=0.03)
    assert np.mean(timed["action"] == Action.TIMED_LOOKUP) == pytest.approx(0.05, abs=0.02)
    is_flexible = view_options(rows)[-len(timed) :].any(axis=1) & is_reservation
    assert is_flexible.mean() == pytest.approx(0.1, abs=0.02)


@pytest.mark.parametrize(
    ("flood", "action", "stored_count", "fits"),
    [
        (Flood.UNFIT, Action.RESERVE, 0, False),
        (Flood.PLAIN, Action.RESERVE, 0, True),
        (Flood.LOOKUPS, Action.TIMED_LOOKUP, 500, True),
        (Flood.CANCELLATIONS, Action.CANCEL, 500, True),
    ],
)
def test_flood_has_one_site_and_one_kind(
    flood: Flood, action: Action, stored_count: int, fits: bool
) -> None:
    workload = replace(WORKLOAD, flood=flood, flood_rate=50)
    partition = Partition(3, 4, [find_flood_site(workload, TOPOLOGY)])

    rows = generate_flood(workload, TOPOLOGY, partition)

    assert rows["action"].tolist() == [Action.STORE] * stored_count + [action] * 500
    assert len(np.unique(rows["number"])) == 500
    assert {each.count for each in split_workload(workload, 3, 2)} == {partition.count}
    assert partition.sites[0] >= workload.site_count
    assert ((np.maximum(rows["min_power_kw"], 1) <= 400_000) == fits).all()

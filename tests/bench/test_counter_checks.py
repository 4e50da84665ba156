"""The checker finds an exceeded interface or sink, and a sink's wrong settlement."""

import numpy as np
import pytest

from cerise.bench.load.counters import get_sink_price
from cerise.bench.load.record import (
    STORED_DTYPE,
    Action,
    Attestation,
    Fault,
    LineReading,
    LineUpdate,
    SinkReading,
)
from cerise.config.topology_file import parse_topology
from cerise.protocol.codes import SITE_INDEX_BITS, Reason, Status
from cerise.protocol.sink_names import compute_number, encode_name
from tests.bench import histories
from tests.bench.histories import CENTRAL_TO_SOUTH, NORTH_TO_CENTRAL, SINK_LIMIT_KW, create_request
from tests.bench.test_shift_checker import count_violations
from tests.support.clusters import format_topology

TOPOLOGY = parse_topology(
    format_topology(operator_count=3, has_long_timeouts=False)
    + """
[[interface]]
name = "central-export"
directions = ["central-south from central"]
weights = [0.5]
limit_mw = 150
"""
)
SOUTH = 2
INTERFACE, SOUTH_SINK = 4, 5 + SOUTH
SINK_FIELDS = {
    "alternative_count": encode_name("depot")[0],
    "alternatives": list(encode_name("depot")[1:]),
    "sink_number": compute_number("depot"),
}


def create_record(*exchanges, **fields):
    return histories.create_record(*exchanges, topology=TOPOLOGY, sink_name="depot", **fields)


@pytest.mark.parametrize(
    ("powers_kw", "fields", "is_violation"),
    [
        ((150_000, 150_000), {}, False),
        # Each charge is rounded up.
        ((149_999, 150_001), {}, True),
        ((SINK_LIMIT_KW - 1, 1), SINK_FIELDS, False),
        ((SINK_LIMIT_KW, 1), SINK_FIELDS, True),
    ],
)
def test_load_fits_each_counter(powers_kw, fields, is_violation):
    record = create_record(*(create_request(0, power_kw=each, **fields) for each in powers_kw))

    assert count_violations(record) == ({"limit_exceeded": 1} if is_violation else {})


def test_shift_has_the_sink_of_its_request():
    record = create_record(create_request(0, power_kw=1, **SINK_FIELDS | {"sink_number": 0}))

    assert count_violations(record) == {"shift_fields": 1}


@pytest.mark.parametrize(
    ("update", "check"),
    [
        (LineUpdate("closure", INTERFACE, 0, 1, 1), "closure_ignored"),
        (LineUpdate("quota", INTERFACE, 0, 3, 49), "quota_exceeded"),
        (LineUpdate("quota", INTERFACE, 0, 3, 50), None),
        (LineUpdate("limit", SOUTH_SINK, 0, 3, 99), "limit_exceeded"),
    ],
)
def test_change_of_a_counter_binds(update, check):
    update.in_force_time = 0.01
    record = create_record(create_request(100, power_kw=100, **SINK_FIELDS), line_updates=[update])

    assert count_violations(record) == ({check: 1} if check else {})


@pytest.mark.parametrize("counter", [INTERFACE, SOUTH_SINK])
@pytest.mark.parametrize("direction", [NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH])
def test_only_the_attestation_of_its_own_line_frees_a_counter(counter, direction):
    revoked = {"action": Action.ACKNOWLEDGE, "number": 0, "reason": Reason.CURTAILED}
    record = create_record(
        create_request(0, power_kw=100, **SINK_FIELDS),
        create_request(900, Status.REVOKED, power_kw=100, **revoked, **SINK_FIELDS),
        line_updates=[LineUpdate("limit", counter, 0, 3, 0, sent_time=0.1)],
        attestations=[Attestation(direction, 0, 0.2, 0.3)],
        line_readings=[LineReading(counter, 0, 0.4, 0.5, [0])],
    )

    expected = {} if direction == CENTRAL_TO_SOUTH else {"released_early": 1}
    assert count_violations(record) == expected


@pytest.mark.parametrize(("fields", "is_violation"), [(SINK_FIELDS, False), ({}, True)])
def test_rebuilding_destination_refuses_only_the_shifts_that_it_counts(fields, is_violation):
    refusal = create_request(100, Status.REFUSED, power_kw=1, reason=Reason.LINE_CLOSED, **fields)
    record = create_record(refusal, faults=[Fault("destroy-region", 0, 1, regions=(SOUTH,))])
    record.observations.final_lines = record.observations.initial_lines

    assert count_violations(record) == ({"unfounded_refusal": 1} if is_violation else {})


@pytest.mark.parametrize(
    ("energies_by_reader", "is_violation"),
    [
        ({1: 1.0, SOUTH: 1.0}, False),
        ({1: 1.000001, SOUTH: 1.0}, True),
        ({1: 2.0, SOUTH: 2.0}, True),
        ({SOUTH: 1.0}, True),
        ({0: 1.0, 1: 1.0, SOUTH: 1.0}, True),
    ],
)
def test_both_parties_export_the_booked_energy(energies_by_reader, is_violation):
    site_key = 1 << SITE_INDEX_BITS
    record = create_record(
        create_request(0, power_kw=4000, site_key=site_key, **SINK_FIELDS),
        settled_mwh=[0.0, 1.0],
        sink_settlements=[
            SinkReading(SOUTH, reader, site_key, energy_mwh, energy_mwh * get_sink_price(SOUTH))
            for reader, energy_mwh in energies_by_reader.items()
        ],
    )
    record.stored = np.frombuffer(record.responses.tobytes(), STORED_DTYPE)

    assert count_violations(record) == ({"sink_settlement": 1} if is_violation else {})


@pytest.mark.parametrize(
    ("status", "fields", "is_violation"),
    [
        (Status.PENDING, SINK_FIELDS | {"power_kw": 10**6}, False),
        (Status.PENDING, SINK_FIELDS | {"power_kw": 1}, True),
        (Status.PENDING, {"power_kw": 1}, True),
        (Status.ACCEPTED, SINK_FIELDS | {"power_kw": 10**6}, True),
    ],
)
def test_recovery_may_lose_only_an_undecided_shift_that_its_destination_could_refuse(
    status, fields, is_violation
):
    record = create_record(create_request(0, status, **fields))
    record.observations.final_lines = record.observations.initial_lines
    record.observations.exports = [record.responses.tobytes()]
    record.stored = np.zeros(0, STORED_DTYPE)

    assert ("export_changed" in count_violations(record)) == is_violation

"""From cluster version 7, the fault campaign excuses no final answer that a recovery changes."""

from types import SimpleNamespace

import pytest

from benchmarks.fault_campaign.load_checks import LoadChecker
from benchmarks.fault_campaign.probe_checks import ProbeModel
from cerise.protocol.codes import Reason, Status
from tests.bench.histories import create_observations, create_record, create_request
from tests.bench.test_recovery_exemptions import START_MS, store_last_responses
from tests.bench.test_region_loss_checker import ACKNOWLEDGE, AFTER_MS, create_loss, create_refusal
from tests.bench.test_shift_checker import CANCEL, LOOKUP, RETRY

# The final version, the details of its activation, and whether the loss precedes it.
VERSIONS = pytest.mark.parametrize(
    ("active_version", "details", "is_excused"),
    [(6, {}, True), (7, {"activation_time": 15}, True), (7, {"activation_time": 5}, False)],
)


def list_violations(record, active_version, details):
    observations = record.observations
    observations.faults, observations.active_version = [create_loss()], active_version
    observations.details = details
    return [name for name, _ in LoadChecker(record).check_decisions() if not name.startswith("_")]


@VERSIONS
def test_refused_id_is_accepted(active_version, details, is_excused):
    record = create_record(create_refusal(), create_request(AFTER_MS, **RETRY))
    store_last_responses(record, 1)
    record.stored["decided_timestamp"] = AFTER_MS << 20

    assert list_violations(record, active_version, details) == ["two_decisions"] * (not is_excused)


@VERSIONS
def test_acknowledged_revocation_is_lost(active_version, details, is_excused):
    record = create_record(
        create_request(0),
        create_request(START_MS, Status.REVOKED, reason=Reason.CURTAILED, **LOOKUP),
        create_request(AFTER_MS, **ACKNOWLEDGE),
    )
    store_last_responses(record, 1)

    expected = ["revocation_lost"] * (not is_excused)
    assert list_violations(record, active_version, details) == expected


@pytest.mark.parametrize(
    ("details", "is_excused"), [({"protection_time": 15}, True), ({"activation_time": 15}, False)]
)
def test_cancellation_without_a_shift_is_lost(details, is_excused):
    record = create_record(create_request(0, Status.CANCELLED, response={"power_kw": 0}, **CANCEL))
    store_last_responses(record, 1)
    record.stored = record.stored[:0]

    assert list_violations(record, 7, details) == ["cancellation_lost"] * (not is_excused)


def create_probe_model(active_version, details):
    probe = SimpleNamespace(
        region="north", kind="line", intervals=(0, 1), stop_times={}, weights={}, is_running=True
    )
    fields = {"faults": [create_loss()], "active_version": active_version, "details": details}
    return ProbeModel(probe, create_observations(**fields))


@VERSIONS
def test_refused_change_is_applied(active_version, details, is_excused):
    model = create_probe_model(active_version, details)
    fields = {"change_id": "1", "limit_kw": 1, "on_excess": "refuse", "revoked_ids": []}
    list(model._check_change(SimpleNamespace(status="refused", sent=1, received=2, **fields)))

    repetition = SimpleNamespace(status="applied", sent=20, received=21, price=None, **fields)

    assert ("repeated_change_differs" in model._check_change(repetition)) != is_excused


@VERSIONS
def test_refused_probe_is_booked(active_version, details, is_excused):
    model = create_probe_model(active_version, details)
    request = SimpleNamespace(id="1", source="north", replaces=None)
    names = []
    for seconds, status, reason in (1, "refused", "quota"), (20, "revoked", "curtailed"):
        shift = SimpleNamespace(id="1", status=status, reason=reason)
        fields = {"request": request, "shift": shift, "sent": seconds, "received": seconds + 1}
        names += model._check_call(SimpleNamespace(kind="request", **fields))

    assert ("refusal_booked" in names) != is_excused

"""From cluster version 6, the loss of one region excuses only what no peer could have stored."""

import pytest

from cerise.bench.load.record import Action, Fault, LineUpdate, get_row_bytes
from cerise.protocol.codes import NO_DIRECTION, TIMESTAMP_COUNTER_BITS, Reason, Status
from tests.bench.histories import (
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    TOPOLOGY,
    create_record,
    create_request,
)
from tests.bench.test_recovery_exemptions import (
    CENTRAL,
    NORTH,
    SOUTH,
    START_MS,
    create_recovery_revocation,
    create_reverted_cancellation,
    store_last_responses,
)
from tests.bench.test_shift_checker import CANCEL, LOOKUP, RETRY, count_violations

AFTER_MS = 20_000
NOT_FOUND = {"reason": Reason.NOT_FOUND, **LOOKUP}
ACKNOWLEDGE = {"action": Action.ACKNOWLEDGE, "number": 0}
MILLISECOND = 1 << TIMESTAMP_COUNTER_BITS


def create_loss(region=NORTH, start_seconds=10.5):
    return Fault("destroy-region", start_seconds, start_seconds + 3, regions=(region,))


def check_loss(record, *faults, active_version=6):
    record.observations.faults = list(faults or [create_loss()])
    record.observations.active_version = active_version
    return count_violations(record)


def create_refusal(reason=Reason.CAPACITY, direction=NORTH_TO_CENTRAL, send_ms=START_MS, **fields):
    response = {"reason": reason, "limiting_direction": direction}
    return create_request(send_ms, Status.REFUSED, response=response, **fields)


def create_forgotten_refusal(**fields):
    return create_record(
        create_refusal(**fields), create_request(AFTER_MS, Status.REJECTED, **NOT_FOUND)
    )


def create_forgotten_timeout():
    return create_forgotten_refusal(reason=Reason.TIMEOUT)


def create_forgotten_vote():
    return create_forgotten_refusal(direction=CENTRAL_TO_SOUTH)


def create_forgotten_early_cancellation():
    return create_record(
        create_request(START_MS, Status.CANCELLED, response={"power_kw": 0}, **CANCEL),
        create_request(AFTER_MS, number=0),
    )


def create_reversed_refusal():
    return create_record(create_refusal(), create_request(AFTER_MS, **LOOKUP))


@pytest.mark.parametrize(
    ("create_history", "check"),
    [
        (create_forgotten_timeout, "stale_answer"),
        (create_forgotten_vote, "stale_answer"),
        (create_forgotten_early_cancellation, "stale_answer"),
        (create_reversed_refusal, "one_decision"),
        (create_reverted_cancellation, "stale_answer"),
        (create_recovery_revocation, "unfounded_revocation"),
    ],
)
def test_loss_is_excused_only_under_version_5_or_beside_another_one(create_history, check):
    assert check in check_loss(create_history())
    assert check in check_loss(create_history(), create_loss(), create_loss(SOUTH, 13.6))
    assert check_loss(create_history(), active_version=5) == {}
    assert check_loss(create_history(), create_loss(), create_loss(SOUTH, 12)) == {}


@pytest.mark.parametrize(
    ("fields", "fault", "is_excused"),
    [
        ({"send_ms": 0}, create_loss(), True),
        ({"direction": CENTRAL_TO_SOUTH, "max_delay": 1}, create_loss(), True),
        ({}, create_loss(CENTRAL), False),
        ({"send_ms": 14_000}, create_loss(), False),
    ],
)
def test_source_may_forget_a_refusal_of_its_own(fields, fault, is_excused):
    expected = {} if is_excused else {"stale_answer": 1}

    assert check_loss(create_forgotten_refusal(**fields), fault) == expected


@pytest.mark.parametrize(("direction", "max_delay"), [(NORTH_TO_CENTRAL, 0), (CENTRAL_TO_SOUTH, 1)])
def test_forgotten_refusal_is_decided_again_only_before_version_7(direction, max_delay):
    record = create_record(
        create_refusal(direction=direction, max_delay=max_delay),
        create_request(AFTER_MS, max_delay=max_delay, **RETRY),
    )
    assert check_loss(record) == {}
    assert "one_decision" in check_loss(record, active_version=7)

    record.observations.details["activation_time"] = 15
    assert check_loss(record, active_version=7) == {}


def test_lost_revocation_is_missing_at_its_acknowledgement_only_before_version_7():
    record = create_record(
        create_request(0),
        create_request(START_MS, Status.REVOKED, reason=Reason.CURTAILED, **LOOKUP),
        create_request(AFTER_MS, **ACKNOWLEDGE),
    )
    store_last_responses(record, 1)

    assert check_loss(record) == {}
    assert check_loss(record, active_version=7) == {"stale_answer": 1}


def test_isolated_region_rejects_only_from_version_7():
    record = create_record(create_request(0, Status.REJECTED, reason=Reason.REGION_UNREACHABLE))

    assert check_loss(record) == {"answer_status": 1}
    assert check_loss(record, active_version=7) == {}

    record.observations.details["activation_start_time"] = 5
    assert check_loss(record, active_version=7) == {"answer_status": 1}


@pytest.mark.parametrize(
    ("send_ms", "fields", "is_excused"),
    [
        (1020, {}, False),
        (1020, {"source": CENTRAL}, True),
        # The peer may have been silent since, or until, that acceptance.
        (1000 + TOPOLOGY.reservations.prepare_timeout_ms, {}, True),
        (1020, {"latency_ms": TOPOLOGY.reservations.prepare_timeout_ms}, True),
        (1005, {}, True),
    ],
)
def test_source_that_has_just_got_a_vote_is_not_isolated(send_ms, fields, is_excused):
    fields = {"reason": Reason.REGION_UNREACHABLE, "latency_ms": 1} | fields
    record = create_record(
        create_request(1000, latency_ms=10), create_request(send_ms, Status.REJECTED, **fields)
    )

    assert check_loss(record, active_version=7) == ({} if is_excused else {"answer_status": 1})


@pytest.mark.parametrize(
    ("send_ms", "fields", "is_excused"),
    [
        (START_MS, LOOKUP, True),
        (5000, LOOKUP, False),
        (START_MS, ACKNOWLEDGE, False),
        (START_MS, LOOKUP | {"reason": Reason.REPLACED}, False),
    ],
)
def test_only_a_recent_revocation_that_is_not_acknowledged_may_be_lost(send_ms, fields, is_excused):
    record = create_record(
        create_request(0),
        create_request(send_ms, Status.REVOKED, **{"reason": Reason.CURTAILED} | fields),
        create_request(AFTER_MS, **LOOKUP),
    )
    store_last_responses(record, 1)

    assert check_loss(record) == ({} if is_excused else {"stale_answer": 1, "cancellation_lost": 1})


@pytest.mark.parametrize(
    ("status", "sent_time", "is_excused"),
    [("pending", 10.0, True), ("applied", 10.0, False), ("pending", 5.0, False)],
)
def test_only_a_recent_pending_change_may_be_lost(status, sent_time, is_excused):
    update = LineUpdate(
        "limit", NORTH_TO_CENTRAL, 9, 1, 350_000, sent_time=sent_time, status=status
    )
    update.observed_value, update.recovered_values = 350_000, [400_000]

    violations = check_loss(create_record(create_request(0), line_updates=[update]))

    assert violations == ({} if is_excused else {"limit_change_lost": 1})


@pytest.mark.parametrize(
    ("kind", "end_seconds", "is_excused"),
    [("isolate-region", 11, True), ("isolate-region", 9, False), ("pause-gateway", 11, False)],
)
def test_pending_change_of_a_region_that_stayed_cut_off_may_be_lost(kind, end_seconds, is_excused):
    update = LineUpdate("limit", NORTH_TO_CENTRAL, 9, 1, 350_000, sent_time=5, status="pending")
    update.recovered_values = [400_000]
    isolation = Fault(kind, 4, end_seconds, regions=(NORTH,))

    violations = check_loss(
        create_record(create_request(0), line_updates=[update]), isolation, create_loss()
    )

    assert violations == ({} if is_excused else {"limit_change_lost": 1})


@pytest.mark.parametrize(("event_count", "expected"), [(2, {}), (3, {"event_feed": 1})])
def test_each_recovery_repeats_an_event_at_most_once(event_count, expected):
    record = create_record(create_request(0), events_by_operator={0: [(0, True)] * event_count})

    assert check_loss(record) == expected


@pytest.mark.parametrize(
    ("power_kw", "region", "is_excused"),
    [(500_000, NORTH, True), (1000, NORTH, False), (500_000, CENTRAL, False)],
)
def test_restored_refusal_needs_no_line_but_a_cause(power_kw, region, is_excused):
    refusal = create_refusal(direction=NO_DIRECTION, start=5, power_kw=power_kw, latency_ms=9000)
    record = create_record(refusal)
    record.observations.final_lines = record.observations.initial_lines

    violations = check_loss(record, create_loss(region))

    assert violations == ({} if is_excused else {"unfounded_refusal": 1})


def create_exported_shift():
    record = create_record(create_request(0), create_request(50, Status.CANCELLED, **CANCEL))
    store_last_responses(record, 1)
    record.stored["decided_timestamp"], record.stored["ended_timestamp"] = MILLISECOND, 0
    return record


@pytest.mark.parametrize("field", [None, "decided_timestamp", "ended_timestamp", "power_kw"])
def test_exported_shift_keeps_its_terms_and_times(field):
    record = create_exported_shift()
    record.stored["ended_timestamp"] = 60 * MILLISECOND
    record.observations.exports = [get_row_bytes(record.stored).tobytes()]
    if field:
        record.stored[field] += 1 if field == "power_kw" else MILLISECOND

    assert check_loss(record) == ({"export_changed": 1} if field else {})


def test_exported_cancellation_without_a_shift_may_change_only_its_time():
    record = create_record(create_request(0, Status.CANCELLED, response={"power_kw": 0}, **CANCEL))
    store_last_responses(record, 1)
    record.stored["ended_timestamp"] = MILLISECOND
    record.observations.exports = [get_row_bytes(record.stored).tobytes()]
    record.stored["ended_timestamp"] += MILLISECOND
    assert check_loss(record) == {}

    record.stored["status"] = Status.REFUSED
    assert "export_changed" in check_loss(record)


@pytest.mark.parametrize(
    ("field", "value", "is_violation"),
    [("power_kw", 200, False), ("power_kw", 199, True), ("decided_timestamp", MILLISECOND, True)],
)
def test_cancelled_undecided_shift_may_get_only_another_permitted_power(field, value, is_violation):
    terms = {"power_kw": 300, "min_power_kw": 200}
    record = create_record(create_request(0, Status.CANCELLED, **terms))
    store_last_responses(record, 1)
    record.stored["decided_timestamp"], record.stored["ended_timestamp"] = 0, 60 * MILLISECOND
    record.observations.exports = [get_row_bytes(record.stored).tobytes()]
    record.stored[field] = value

    assert ("export_changed" in check_loss(record)) == is_violation


def test_exported_shift_may_end_later():
    record = create_exported_shift()
    record.observations.exports = [get_row_bytes(record.stored).tobytes()]
    record.stored["ended_timestamp"] = 60 * MILLISECOND

    assert check_loss(record) == {}


def test_listed_shift_has_an_acceptance():
    record = create_exported_shift()
    record.observations.recovery_accepted_numbers = [0]
    assert check_loss(record) == {}

    record.stored["decided_timestamp"] = 0
    assert check_loss(record) == {"unfounded_listing": 1}


@pytest.mark.parametrize(
    ("first_interval", "totals_mwh", "is_right"),
    [(0, [75, 0, 75, 0], True), (1, [50, 0, 50, 0], True), (0, [75, 0, 0, 0], False)],
)
def test_each_direction_settles_its_shifts(first_interval, totals_mwh, is_right):
    record = create_record(
        create_request(0),
        first_settled_interval=first_interval,
        settled_mwh_by_direction=totals_mwh,
    )

    assert count_violations(record) == ({} if is_right else {"settlement_total": 1})


@pytest.mark.parametrize(
    ("rejection_ms", "faults", "active_version", "is_excused"),
    [
        (4000, [Fault("kill-region", 2, 3, regions=(NORTH,))], 6, True),
        (4000, [Fault("power-loss", 2, 3)], 6, True),
        (4000, [], 6, False),
        (4000, [Fault("kill-region", -70, -69, regions=(NORTH,))], 6, False),
        (4000, [Fault("kill-region", 2, 3, regions=(NORTH,))], 5, False),
        (4000, [Fault("kill-region", 2, 3, regions=(SOUTH,))], 6, False),
        (4000, [Fault("kill-region", 8, 9, regions=(NORTH,))], 6, False),
        (2000, [Fault("kill-region", 2, 3, regions=(NORTH,))], 6, False),
        (7000, [Fault("kill-region", 2, 3, regions=(NORTH,))], 6, False),
    ],
)
def test_cold_start_rejects_only_at_the_end_of_an_outage(
    rejection_ms, faults, active_version, is_excused
):
    """North accepts a shift every 0.1 s, except from 2 to 5 s."""
    times_ms = [*range(0, 2000, 100), *range(5000, 9000, 100)]
    record = create_record(
        *(create_request(time_ms, power_kw=1) for time_ms in times_ms),
        create_request(rejection_ms, Status.REJECTED, reason=Reason.REBUILDING),
        faults=faults,
        active_version=active_version,
    )

    assert count_violations(record) == ({} if is_excused else {"answer_status": 1})


@pytest.mark.parametrize(
    ("acceptance_times_ms", "has_unrecorded_faults", "is_excused"),
    [
        ([0, 2000], True, True),
        ([0, 2000], False, False),
        ([2000], False, True),
        ([], False, False),
    ],
)
def test_cold_start_without_a_fault_ends_with_the_first_acceptance(
    acceptance_times_ms, has_unrecorded_faults, is_excused
):
    record = create_record(
        *(create_request(time_ms, power_kw=1) for time_ms in acceptance_times_ms),
        create_request(1000, Status.REJECTED, reason=Reason.REBUILDING),
        has_unrecorded_faults=has_unrecorded_faults,
        active_version=7,
    )

    assert count_violations(record) == ({} if is_excused else {"answer_status": 1})

"""Changes to a correct record. Each is named after the check that must then fail."""

import numpy as np
from msgspec.structs import replace

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.load.contended_mix import CONTENDED_INTERVAL_COUNT
from cerise.bench.load.generator import view_options
from cerise.bench.load.record import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    ROUTE_PADDING,
    STORED_DTYPE,
    Action,
    BudgetReading,
    LineUpdate,
    ModelUse,
    Origin,
    concatenate_rows,
    select_rows,
)
from cerise.protocol.codes import Kind, Reason, Status

FORGERIES = []


def register_forgery(function):
    FORGERIES.append(function)
    return function


def find_booking(record):
    """Return views of the first acceptance and the stored row of an unrestricted plain shift."""
    responses, stored = record.responses, record.stored
    offsets = stored["start"] - record.observations.first_interval
    numbers = stored["number"][
        (stored["status"] == Status.ACCEPTED) & (offsets > 8) & (offsets < 20)
    ]
    numbers = np.setdiff1d(
        numbers, record.requests["number"][view_options(record.requests).any(axis=1)]
    )
    is_acceptance = np.isin(responses["number"], numbers) & (responses["status"] == Status.ACCEPTED)
    index = np.flatnonzero(is_acceptance)[0]
    stored_index = np.flatnonzero(stored["number"] == responses["number"][index])[0]
    return responses[index : index + 1], stored[stored_index : stored_index + 1]


def append_exchange(record, kind, status, reason=Reason.NONE, delay_seconds=0.0):
    """Append a late request about the booking, and return a view of its answer."""
    response = select_rows(find_booking(record)[0], [0])
    request = select_rows(record.requests, response["request"])
    request["kind"], request["action"] = kind, Action.DUPLICATE
    request["time"] = record.observations.end + 1000 + delay_seconds
    response["time"], response["request"] = request["time"] + 0.1, len(record.requests)
    response["status"], response["reason"] = status, reason
    record.requests = concatenate_rows([record.requests, request], REQUEST_DTYPE)
    record.responses = concatenate_rows([record.responses, response], RESPONSE_DTYPE)
    return record.responses[-1:]


def list_published_rounds(record):
    rounds = sorted(record.observations.models.rounds.items())
    return [each for _, each in rounds if each.parent_digests]


@register_forgery
def forge_answer_identity(record):
    record.responses = concatenate_rows([record.responses, find_booking(record)[0]], RESPONSE_DTYPE)


@register_forgery
def forge_answer_status(record):
    append_exchange(record, Kind.LOOKUP, Status.FORGOTTEN)


@register_forgery
def forge_shift_fields(record):
    find_booking(record)[0]["route"][0, 0] ^= 1


@register_forgery
def forge_one_decision(record):
    append_exchange(record, Kind.RESERVE, Status.REFUSED, Reason.TIMEOUT)


@register_forgery
def forge_refusal_booked(record):
    find_booking(record)[0]["status"] = Status.REFUSED


@register_forgery
def forge_unrequested_cancellation(record):
    find_booking(record)[1]["status"] = Status.CANCELLED


@register_forgery
def forge_stale_answer(record):
    append_exchange(record, Kind.LOOKUP, Status.REJECTED, Reason.NOT_FOUND)


@register_forgery
def forge_stale_answer__after_cancellation(record):
    append_exchange(record, Kind.CANCEL, Status.CANCELLED)
    append_exchange(record, Kind.LOOKUP, Status.ACCEPTED, delay_seconds=1)


@register_forgery
def forge_acceptance_lost(record):
    number = find_booking(record)[1]["number"]
    record.stored = select_rows(record.stored, record.stored["number"] != number)


@register_forgery
def forge_cancellation_lost(record):
    append_exchange(record, Kind.CANCEL, Status.CANCELLED)


@register_forgery
def forge_shift_left_open(record):
    find_booking(record)[1]["status"] = Status.PENDING


@register_forgery
def forge_revocation_not_delivered(record):
    find_booking(record)[1]["status"] = Status.REVOKED


@register_forgery
def forge_unfounded_revocation(record):
    find_booking(record)[1]["status"] = Status.REVOKED


@register_forgery
def forge_rejection_had_effect(record):
    is_selected = record.responses["number"] == find_booking(record)[0]["number"]
    record.responses["status"][is_selected] = Status.REJECTED
    record.responses["origin"][is_selected] = Origin.RESULT


@register_forgery
def forge_listed_twice(record):
    record.stored = concatenate_rows([record.stored, find_booking(record)[1]], STORED_DTYPE)


@register_forgery
def forge_not_on_majority(record):
    response, _ = find_booking(record)
    numbers = [np.unique(record.requests["number"])] * len(record.observations.topology.regions)
    numbers[response["destination"][0]] = np.setdiff1d(numbers[0], response["number"])
    record.disk_audits.append((np.inf, numbers))


@register_forgery
def forge_not_on_majority__in_transit_region(record):
    responses = record.responses
    has_transit = (responses["status"] == Status.ACCEPTED) & (
        responses["route"][:, 1] != ROUTE_PADDING
    )
    response = responses[np.flatnonzero(has_transit)[0]]
    topology = record.observations.topology
    transit_region = topology.get_direction(int(response["route"][1])).source
    numbers = [np.unique(record.requests["number"])] * len(topology.regions)
    numbers[transit_region] = np.setdiff1d(numbers[0], response["number"])
    record.disk_audits.append((np.inf, numbers))


@register_forgery
def forge_disks_differ(record):
    record.observations.disk_digests |= {"north-replica-0": "0:0", "north-replica-2": "0:0"}


@register_forgery
def forge_limit_exceeded(record):
    """A limit of zero was in force for a moment in which a site ran a large shift."""
    responses, observations = record.responses, record.observations
    is_large = responses["start"] < observations.first_interval + CONTENDED_INTERVAL_COUNT
    is_large &= responses["time"] < ShiftHistory(record).release_time[responses["number"]]
    response = responses[np.flatnonzero(is_large & (responses["status"] == Status.ACCEPTED))[0]]
    direction, time = int(response["route"][0]), float(response["time"])
    setting = "limit", direction, observations.first_interval, CONTENDED_INTERVAL_COUNT
    initial_kw = observations.initial_lines.limit_kw[direction][0]
    observations.line_updates = [
        LineUpdate(*setting, 0, sent_time=time - 2e-6, in_force_time=time - 1e-6),
        LineUpdate(*setting, initial_kw, sent_time=time + 1e-6, in_force_time=time + 2e-6),
    ]


@register_forgery
def forge_replacement_settlement(record):
    record.stored["ended_timestamp"][record.stored["reason"] == Reason.REPLACED] += 1 << 20


@register_forgery
def forge_line_total(record):
    record.observations.final_lines.booked_kw[0][7] -= 1


@register_forgery
def forge_hold_left(record):
    record.observations.final_lines.held_kw[1][0] = 1


@register_forgery
def forge_limit_change_lost(record):
    record.observations.line_updates[0].observed_value += 1


@register_forgery
def forge_unfounded_refusal(record):
    response = append_exchange(record, Kind.RESERVE, Status.REFUSED, Reason.CAPACITY)
    response["limiting_interval"], response["free_kw"] = response["start"], 0


@register_forgery
def forge_contributor_count(record):
    list_published_rounds(record)[0].contributor_lists = {(*range(9), 8)}


@register_forgery
def forge_signature_count(record):
    list_published_rounds(record)[0].valid_signature_counts.add(9)


@register_forgery
def forge_small_sum_decrypted(record):
    list_published_rounds(record)[0].decrypted_sum_sizes.add(9)


@register_forgery
def forge_round_outcome(record):
    list_published_rounds(record)[0].outcomes.add("aborted")


@register_forgery
def forge_model_bytes(record):
    list_published_rounds(record)[0].inference_digests.add("00")


@register_forgery
def forge_model_sum(record):
    list_published_rounds(record)[0].recomputed_digest = "00"


@register_forgery
def forge_model_parent(record):
    list_published_rounds(record)[-1].parent_digests = {"00"}


@register_forgery
def forge_site_version_order(record):
    uses = record.observations.models.uses
    use = next(use for use in uses if use.version)
    uses.append(replace(use, version=use.version - 1))


@register_forgery
def forge_site_model_age(record):
    record.observations.models.uses.append(ModelUse(0, 10_004, 10_000))


@register_forgery
def forge_privacy_budget(record):
    record.observations.models.budgets["operator-alder"] = [BudgetReading(3, 3.01)]


@register_forgery
def forge_privacy_budget__refunded(record):
    record.observations.models.budgets["operator-alder"] = [
        BudgetReading(3, 2),
        BudgetReading(3, 1),
    ]


@register_forgery
def forge_event_feed(record):
    (events,) = record.observations.events_by_operator.values()
    events.append(events[0])


@register_forgery
def forge_event_feed__with_a_gap(record):
    (events,) = record.observations.events_by_operator.values()
    accept_time = ShiftHistory(record).accept_time
    events.remove(next(event for event in events if np.isfinite(accept_time[event[0]])))


@register_forgery
def forge_settlement_total(record):
    record.observations.settled_mwh[0] += 1 / 12_000


@register_forgery
def forge_no_recovery(record):
    record.observations.recovery_failures.append("north-replica-0 is not ready")


@register_forgery
def forge_unfounded_attestation(record):
    record.observations.attested_numbers.append(int(find_booking(record)[1]["number"][0]))

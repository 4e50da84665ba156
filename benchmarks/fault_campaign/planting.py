"""Plants one violation at a time in a correct record, to show that each check can fail."""

import copy
from collections.abc import Callable, Iterator
from datetime import timedelta

import numpy as np
from msgspec.structs import replace

from benchmarks.fault_campaign.load_checks import LoadChecker
from benchmarks.fault_campaign.probe_checks import Findings, check_probes
from benchmarks.fault_campaign.probe_record import Change, Listing, ProbeRun, Reading, ShiftCall
from cerise.bench.load.record import Record
from cerise.protocol.codes import Kind, Reason, Status


def _plant_in_load(record: Record) -> Iterator[tuple[str, Callable[[LoadChecker], Findings]]]:
    """Change `record`, and yield the name that its check must report, and the check."""
    observations, stored, answers = record.observations, record.stored, record.responses
    accepted = np.flatnonzero(stored["status"] == Status.ACCEPTED)
    observations.settled_mwh[0] += 0.001
    yield "wrong_total", LoadChecker.check_settlement
    stored["status"][accepted[0]] = Status.REFUSED
    yield "acceptance_lost", LoadChecker.check_decisions
    stored["power_kw"][accepted[1]] += 1
    yield "grant_changed", LoadChecker.check_decisions
    stored["decided_timestamp"][accepted[2]] += 60_000 << 20
    yield "wrong_acceptance_time", LoadChecker.check_decisions
    stored["status"][accepted[3]] = Status.CANCELLED
    yield "unrequested_cancellation", LoadChecker.check_decisions
    for status, name in (Status.CANCELLED, "cancellation"), (Status.REVOKED, "revocation"):
        is_candidate = (stored["status"] == status) & (stored["decided_timestamp"] > 0)
        stored["status"][np.flatnonzero(is_candidate)[-50:]] = Status.ACCEPTED
        yield f"{name}_lost", LoadChecker.check_decisions
    is_answer = answers["number"] == stored["number"][accepted[4]]
    answers["status"][is_answer], answers["reason"][is_answer] = Status.REFUSED, Reason.TIMEOUT
    yield "two_decisions", LoadChecker.check_decisions
    update = next(x for x in observations.line_updates if x.status == "applied")
    update.observed_value += 1
    yield "applied_change_lost", LoadChecker.check_changes
    # The servers have freed each shift 1 s before its site stopped it.
    record.requests["time"][record.requests["kind"] != Kind.RESERVE] += 1
    for kind in "line", "interface", "sink":
        if kind == "line" or observations.sink_name:
            yield f"{kind}_overloaded", LoadChecker.check_loads


def _plant_in_probes(run: ProbeRun) -> Iterator[str]:
    sink_probes = [x for x in run.probes if x.kind == "sink" and not x.is_running]
    probe = max(sink_probes, key=lambda each: len(each.stop_times))
    running = next(each for each in run.probes if each.is_running)

    def find_step(step_type: type, is_match: Callable[[object], object] = bool) -> object:
        return next(x for x in reversed(probe.steps) if isinstance(x, step_type) and is_match(x))

    def find_call(kind: str, status: str) -> ShiftCall:
        return find_step(ShiftCall, lambda x: (x.kind, x.shift.status) == (kind, status))

    next(iter(run.summaries)).mwh_by_column["cancelled_mwh"] += 0.001
    yield "wrong_summary"
    running.prices = [each + 0.01 for each in running.prices]
    yield "wrong_sink_settlement"
    running.rows[-1].energy_mwh += 0.001
    yield "wrong_energy"
    running.rows[0].decided_at -= timedelta(seconds=60)
    yield "wrong_time"
    probe.rows.pop()
    yield "wrong_export"
    probe.events = [each for each in probe.events if each[0] != probe.rows[0].id]
    yield "wrong_sink_events"
    probe.stop_times.clear()
    yield "applied_before_stop"
    find_step(Listing, lambda x: any(y.status == "accepted" for y in x.shifts)).shifts.clear()
    yield "wrong_listing"
    find_step(Reading).limits_kw[0] += 1
    yield "limit_lost"
    find_step(Reading).prices[0] += 1
    yield "price_lost"
    find_step(Reading).reserved_kw[0] += 1
    yield "wrong_reserved_power"
    for kind, name in ("foreign", "foreign_shift_found"), ("conflict", "conflict_not_rejected"):
        call = find_call(kind, "rejected")
        call.shift = replace(call.shift, status="accepted", reason=None)
        yield name
    for status, new_status, name in (
        ("applied", "pending", "applied_change_pending"),
        ("refused", "applied", "repeated_change_differs"),
    ):
        other, change = next(
            (each, step)
            for each in run.probes
            for step in each.steps
            if isinstance(step, Change) and (step.on_excess, step.status) == ("refuse", status)
        )
        last_time = other.steps[-1].received
        other.steps.append(replace(change, status=new_status, sent=last_time, received=last_time))
        yield name
    find_step(Change, lambda x: x.revoked_ids).revoked_ids.pop()
    yield "wrong_revocations"
    # The first one is no repetition, and precedes the faults, after which a hold may excuse it.
    changes = (x for x in probe.steps if isinstance(x, Change) and x.on_excess == "curtail")
    next(each for each in changes if each.price is None).status = "refused"
    yield "wrong_change_status"
    for kind, status, new_status, name in (
        ("lookup", "revoked", "accepted", "ending_lost"),
        ("lookup", "accepted", "revoked", "ended_without_cause"),
        ("cancel", "cancelled", "accepted", "cancellation_ignored"),
        ("request", "refused", "accepted", "limit_exceeded"),
    ):
        for call in (x for x in probe.steps if isinstance(x, ShiftCall)):
            if (call.kind, call.shift.status) == (kind, status) and call.sent < probe.steps[
                0
            ].sent + 200:
                call.shift = replace(call.shift, status=new_status)
        yield name


def check_planted_violations(record: Record, probe_run: ProbeRun) -> bool:
    """Return whether each violation adds a finding of its check."""
    results, record, probe_run = {}, copy.deepcopy(record), copy.deepcopy(probe_run)
    previous = []
    for name in _plant_in_probes(probe_run):
        names = [each for each, _ in check_probes(probe_run, record.observations)]
        results[f"probe {name}"], previous = names.count(name) > previous.count(name), names
    for name, check in _plant_in_load(record):
        results[f"load {name}"] = any(each == name for each, _ in check(LoadChecker(record)))
    missed = [name for name, is_found in results.items() if not is_found]
    print(f"planted {len(results)} violations; not found: {missed}")
    return not missed

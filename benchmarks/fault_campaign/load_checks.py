"""Second checks of a `cerise bench faults` record. They share no logic with its own checker.

Settlement is compared with what the sites were told, and not with the servers' final listing.
"""

import math
from collections import Counter, defaultdict, namedtuple
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from benchmarks.fault_campaign.probe_checks import (
    CLOCK_TOLERANCE_SECONDS,
    Findings,
    list_forgetful_losses,
)
from cerise.bench.load.counters import get_sink_price
from cerise.bench.load.record import REGION_LOSS_KINDS, LineUpdate, Record, Rows
from cerise.protocol.codes import Kind, Reason, Status

_GRANT_FIELDS = "source", "destination", "power_kw", "start", "interval_count", "route"
_STATE_FIELDS = *_GRANT_FIELDS, "number", "status", "reason", "site_key", "sink_number"
_CANCELLATIONS = Status.CANCELLING, Status.CANCELLED
# A revocation may be lost if its source sent it this shortly before the faults of a loss.
_REPLICATION_SECONDS = 1


def _iterate_rows(rows: Rows, *names: str) -> Iterator[Any]:
    columns = (rows[name].tolist() for name in names)
    return map(namedtuple("Row", names)._make, zip(*columns, strict=True))


def _get_grant(row: Any) -> list[object]:
    return [getattr(row, name) for name in _GRANT_FIELDS]


@dataclass
class ShiftTrace:
    """One ID as its site saw it."""

    request_times: list[float] = field(default_factory=list)
    cancel_time: float = math.inf
    # When the site cancelled it, acknowledged its revocation, or heard of its replacement.
    stop_time: float = math.inf
    answers: list[Any] = field(default_factory=list)
    stored: Any = None

    def find_answer(self, *statuses: Status) -> Any:
        return next((each for each in self.answers if each.status in statuses), None)


class LoadChecker:
    def __init__(self, record: Record) -> None:
        self._observations = observations = record.observations
        self._topology = topology = observations.topology
        self._losses = [each for each in observations.faults if each.kind in REGION_LOSS_KINDS]
        self._forgetful_losses = list_forgetful_losses(observations)
        self._first_sink = 2 * len(topology.lines) + len(topology.interfaces)
        self._traces = traces = defaultdict[int, ShiftTrace](ShiftTrace)
        replaced_numbers = {}
        names = "number", "kind", "time", "replaced_marker", "replaced_number"
        for row in _iterate_rows(record.requests, *names):
            trace = traces[row.number]
            if row.kind == Kind.RESERVE:
                trace.request_times.append(row.time)
                if row.replaced_marker:
                    replaced_numbers[row.number] = row.replaced_number
            elif row.kind != Kind.LOOKUP:
                trace.stop_time = min(trace.stop_time, row.time)
                if row.kind == Kind.CANCEL:
                    trace.cancel_time = min(trace.cancel_time, row.time)
        answers = _iterate_rows(record.responses, *_STATE_FIELDS, "time", "request")
        for row in sorted(answers, key=lambda each: each.time):
            if row.status not in (Status.REJECTED, Status.UNKNOWN):
                traces[row.number].answers.append(row)
            if row.status == Status.ACCEPTED and row.number in replaced_numbers:
                replaced = traces[replaced_numbers[row.number]]
                replaced.stop_time = min(replaced.stop_time, row.time)
        timestamps = "decided_timestamp", "ended_timestamp"
        for row in _iterate_rows(record.stored, *_STATE_FIELDS, *timestamps):
            traces[row.number].stored = row

    def _list_charges(self, row: Any) -> list[tuple[int, int, list[int]]]:
        """Return each counter of a grant, its kW, and the directions whose attestation frees it."""
        route = [each for each in row.route if each != 255]
        charges = [(direction, row.power_kw, [direction]) for direction in route]
        for index, each in enumerate(self._topology.interfaces, 2 * len(self._topology.lines)):
            for direction, weight in zip(each.directions, each.weights, strict=True):
                if direction in route:
                    charges.append((index, math.ceil(row.power_kw * weight / 1000), [direction]))
        if row.sink_number:
            charges.append((self._first_sink + row.destination, row.power_kw, route[-1:]))
        return charges

    def _find_loss(self, region: int, start: float, end: float = math.inf) -> Any:
        losses = (x for x in self._losses if x.regions == (region,))
        return next((each for each in losses if start < each.end and each.start < end), None)

    def _is_unprotected(self, cancellation: Any) -> bool:
        """Before cluster version 6, only its source stores a cancellation that found no shift."""
        is_early = cancellation.time < self._observations.details.get("protection_time", 0)
        is_lost = self._find_loss(cancellation.source, cancellation.time)
        return bool(is_early and is_lost and not cancellation.power_kw)

    def _convert_timestamp(self, timestamp: int) -> float:
        return (timestamp >> 20) / 1000 - self._observations.unix_offset_seconds

    def check_decisions(self) -> Findings:
        """An ID has one decision, and the final listing has it, at the time of its request."""
        for number, trace in self._traces.items():
            stored, evidence = trace.stored, (number, trace)
            grant = trace.find_answer(Status.ACCEPTED, Status.REVOKED)
            if refusal := trace.find_answer(Status.REFUSED):
                yield "_refusals", None
                if grant or (stored and stored.status != Status.REFUSED and stored.power_kw):
                    # Only a repetition after such a loss of its source decides an ID again.
                    is_lost = any(
                        each.regions == (refusal.source,) and refusal.time < each.end
                        for each in self._forgetful_losses
                    )
                    is_repeated = len(trace.request_times) > 1 or len(trace.answers) > 1
                    is_excused = is_lost and is_repeated and refusal.reason != Reason.TIMEOUT
                    yield "_decided_again" if is_excused else "two_decisions", evidence
            if trace.find_answer(*_CANCELLATIONS) or (stored and stored.status in _CANCELLATIONS):
                yield "_cancellations", None
                if math.isinf(trace.cancel_time):
                    yield "unrequested_cancellation", evidence
                elif stored is None and self._is_unprotected(trace.find_answer(*_CANCELLATIONS)):
                    yield "_unprotected_cancellations", None
                elif stored is None or stored.status != Status.CANCELLED:
                    yield "cancellation_lost", evidence
            if grant is None:
                if stored and stored.status == Status.ACCEPTED:
                    yield "unanswered_acceptance", evidence
                continue
            yield "_grants", None
            rows = [x for x in (*trace.answers, stored) if x and x.status != Status.REFUSED]
            if not stored or stored.status == Status.REFUSED:
                yield "acceptance_lost", evidence
            elif any(_get_grant(each) != _get_grant(grant) for each in rows if each.power_kw):
                yield "grant_changed", evidence
            elif grant.status == Status.ACCEPTED:
                decided = self._convert_timestamp(stored.decided_timestamp)
                offset = max(min(trace.request_times) - decided, decided - grant.time)
                if offset > CLOCK_TOLERANCE_SECONDS:
                    yield "wrong_acceptance_time", (offset, evidence)
            revocation = trace.find_answer(Status.REVOKED)
            if revocation and stored and stored.status == Status.ACCEPTED:
                # The answer to an acknowledgement is protected, but a notice is not.
                is_notice = trace.answers[-1].status == Status.ACCEPTED
                time = revocation.time
                is_lost = self._find_loss(grant.source, time, time + _REPLICATION_SECONDS)
                is_notice &= is_lost in self._forgetful_losses or math.isinf(trace.stop_time)
                yield "_lost_notices" if is_notice and is_lost else "revocation_lost", evidence

    def _get_free_time(self, trace: ShiftTrace, directions: list[int]) -> float:
        """An attestation frees a shift of its operator that was revoked before the response."""
        stored = trace.stored
        if not stored or stored.status != Status.REVOKED:
            return trace.stop_time
        ended = self._convert_timestamp(stored.ended_timestamp) - CLOCK_TOLERANCE_SECONDS
        times = (
            each.sent_time
            for each in self._observations.attestations
            if (each.direction in directions and each.operator_index == stored.site_key >> 24)
            and ended < (each.response_time or math.inf)
        )
        return min([trace.stop_time, *times])

    def check_loads(self) -> Findings:
        """At no moment do the loads that sites run exceed every limit that may be in force."""
        events = defaultdict[tuple[int, int], list[tuple[float, int, str, int]]](list)
        for trace in self._traces.values():
            if (grant := trace.find_answer(Status.ACCEPTED)) is None:
                continue
            for counter, power_kw, directions in self._list_charges(grant):
                if grant.time < (free_time := self._get_free_time(trace, directions)):
                    for interval in range(grant.start, grant.start + grant.interval_count):
                        events[counter, interval].append((grant.time, 2, "load", power_kw))
                        events[counter, interval].append((free_time, 0, "load", -power_kw))
        for update in self._observations.line_updates:
            if update.kind == "limit" and update.status != "refused":
                for interval in range(update.start, update.start + update.interval_count):
                    cell = events[update.direction, interval]
                    cell.append((update.sent_time, 1, "sent", update.value))
                    if update.in_force_time is not None:
                        cell.append((update.in_force_time, 1, "applied", update.value))
        lines = self._observations.initial_lines
        for (counter, interval), cell in events.items():
            load_kw, limit_kw = 0, lines.limit_kw[counter][interval - lines.first_interval]
            kind = "sink" if counter >= self._first_sink else "interface"
            kind = "line" if counter < 2 * len(self._topology.lines) else kind
            for time, _, name, value_kw in sorted(cell):
                if name == "load":
                    load_kw += value_kw
                else:
                    limit_kw = value_kw if name == "applied" else max(limit_kw, value_kw)
                if load_kw > limit_kw:
                    yield f"{kind}_overloaded", (counter, interval, time, load_kw, limit_kw)
                elif load_kw > 0.95 * limit_kw and name == "load" and value_kw > 0:
                    yield f"_grants_that_filled_{kind}s", None

    def check_changes(self) -> Findings:
        """Each read shows the last applied change of a setting, and so does the final state."""
        latest: dict[tuple[object, ...], LineUpdate] = {}
        for update in self._observations.line_updates:
            key = update.kind, update.direction, update.start, update.operator_index
            if update.status != "refused":
                latest[key] = update
            if (last := latest.get(key)) and (last.in_force_time or last.stored_time):
                yield "_applied_changes", None
                yield from [("_reads_after_recovery", None)] * len(update.recovered_values)
                if {update.observed_value, *update.recovered_values} - {None, last.value}:
                    yield "applied_change_lost", (last, update)
        lines = self._observations.final_lines
        for update in (each for each in latest.values() if each.kind == "limit"):
            limits_kw = lines.limit_kw[update.direction][update.start - lines.first_interval :]
            if set(limits_kw[: update.interval_count]) != {update.value}:
                yield "applied_change_lost", (update, limits_kw)

    def check_settlement(self) -> Findings:
        """The totals are those of the shifts whose sites last heard `accepted`."""
        observations, expected, actual = self._observations, Counter(), Counter()
        for trace in self._traces.values():
            grant = trace.find_answer(Status.ACCEPTED)
            if not grant or trace.find_answer(*_CANCELLATIONS):
                continue
            # `check_decisions` judges a revocation that the final listing lacks.
            if trace.find_answer(Status.REVOKED) and (
                not trace.stored or trace.stored.status != Status.ACCEPTED
            ):
                continue
            energy_mwh = grant.power_kw * grant.interval_count / 12_000
            expected["operator", grant.site_key >> 24] += energy_mwh
            for direction in set(grant.route) - {255}:
                expected["direction", direction] += energy_mwh
            if grant.sink_number:
                key = grant.destination, grant.site_key
                expected["sink energy", *key] += energy_mwh
                expected["sink amount", *key] += energy_mwh * get_sink_price(grant.destination)
        for kind, totals_mwh in (
            ("operator", observations.settled_mwh),
            ("direction", observations.settled_mwh_by_direction),
        ):
            actual.update({(kind, index): each for index, each in enumerate(totals_mwh)})
        for each in observations.sink_settlements:
            if each.reader_index == each.site_key >> 24:
                actual["sink energy", each.region, each.site_key] += each.energy_mwh
                actual["sink amount", each.region, each.site_key] += each.amount
        for key in expected.keys() | actual.keys():
            is_equal = abs(expected[key] - actual[key]) < 1e-5
            yield "_totals" if is_equal else "wrong_total", (key, actual[key], expected[key])


def check_load(record: Record) -> Findings:
    checker = LoadChecker(record)
    yield from checker.check_decisions()
    yield from checker.check_loads()
    yield from checker.check_changes()
    yield from checker.check_settlement()

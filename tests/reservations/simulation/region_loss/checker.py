"""Checks the clients' record of a run without overlapping losses against the final answers.

Besides that record it knows only the faults and the no votes. A loss may undo:

- an operation without an answer, and a line change that was not `applied`;
- the record of a refusal that no peer stores, but that ID is never accepted;
- a revocation that was not exported, until its site acknowledges it.

Only an old copy that no peer has contradicted may decide a refused ID again, or lack a revocation
at its acknowledgement.

A rebuild may push the curtailment of a shift that its site had cancelled at a lost group.

Reads of a group that is already lost may be outdated, but what they show must hold, and
they deny no shift that another group has accepted.
"""

import itertools
import math
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from cerise.protocol import control
from cerise.protocol.codes import (
    INTERVAL_MS,
    NO_DIRECTION,
    SINK_COUNTER,
    SITE_INDEX_BITS,
    TIMESTAMP_COUNTER_BITS,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.records import SHIFT_DTYPE
from tests.reservations.simulation.region_loss.record import CANCELLATIONS, CLOSURE, LIMIT
from tests.reservations.simulation.region_loss.sites import OPERATOR_COUNT
from tests.simulation.node import START_WALL_TIME_MS

# The deadline, and one slow read of a sealed row.
_MAX_LATENCY_SECONDS = 0.33
# After an outage, a stream is rewound and its backlog applied within this time.
_RECONNECTION_SECONDS = 0.5
_GRANTS = Status.ACCEPTED, Status.REVOKED


class Row(NamedTuple):
    """An exported shift that was accepted."""

    # (decided_ms, grant, route)
    acceptance: tuple
    # (ended_ms, whether it was cancelled, reason), or None.
    termination: tuple | None
    released_ms: int | None


def read_rows(export):
    """Return the accepted shifts of a ScanShifts by `id_low`."""
    rows = {}
    for page in export.pages:
        records = np.frombuffer(page.rows, SHIFT_DTYPE)
        release_times = np.frombuffer(page.released_ms, "<i8").tolist() or itertools.repeat(0)
        for record, released_ms in zip(records, release_times, strict=False):
            timestamps = record[["decided_timestamp", "ended_timestamp"]].item()
            decided_ms, ended_ms = (each >> TIMESTAMP_COUNTER_BITS for each in timestamps)
            grant = record[["power_kw", "start_interval", "destination"]].item()
            route = tuple(each for each in record["route"].tolist() if each != NO_DIRECTION)
            termination = ended_ms, record["status"] in CANCELLATIONS, Reason(record["reason"])
            if decided_ms and route:
                rows[record["id_low"].item()] = Row(
                    (decided_ms, grant, route),
                    termination if ended_ms else None,
                    released_ms if 0 < released_ms < control.NOT_RELEASED_MS else None,
                )
    return rows


def _add_totals(export):
    """Return the sums of a ReadTotals, as a Counter by (operator, route, field)."""
    sums = Counter()
    for total in itertools.chain.from_iterable(page.totals for page in export.pages):
        for name in ("shift_count", "energy_mwh", "cancelled_mwh", "replaced_mwh", "held_mwh"):
            sums[total.operator_index, total.directions, name] += getattr(total, name)
    return Counter({key: round(value, 9) for key, value in sums.items()})


def _convert_to_ms(seconds):
    return START_WALL_TIME_MS + 1000 * seconds


class Checker:
    def __init__(self, record, fault_log):
        self._record, self._faults, self._counts = record, fault_log, record.counts

    def check_latencies(self, regions):
        """A region that reaches any one peer answers, without waiting for a partition to end."""
        for shift, group, sent_seconds, finished_seconds in self._record.attempts:
            period, source = (sent_seconds - 0.1, sent_seconds + _MAX_LATENCY_SECONDS), shift.source
            if finished_seconds <= period[1] or self._faults.is_lost(group, period[1]):
                continue
            # A participant gets more time for 1 s after an election.
            if any(self._faults.has_outage(each, period[0] - 1, period[1]) for each in regions):
                continue
            for peer in (each for each in regions if each != source):
                links = (source, peer), (peer, source)
                assert any(self._faults.has_outage(link, *period) for link in links), (
                    f"no answer beside a reachable peer: shift {shift.id_low}, {sent_seconds:.3f} s"
                )

    def check_rejections(self, regions):
        """Only a source that has lost contact with every peer rejects with `region_unreachable`."""
        for shift in self._record.shifts.values():
            source = shift.source
            for answer in shift.answers:
                if (answer.status, answer.reason) != (Status.REJECTED, Reason.REGION_UNREACHABLE):
                    continue
                period = answer.sent_seconds - _RECONNECTION_SECONDS, answer.received_seconds
                if self._faults.is_lost(answer.group, period[1]):
                    continue
                for peer in (each for each in regions if each != source):
                    subjects = source, peer, (source, peer), (peer, source)
                    assert any(self._faults.has_outage(each, *period) for each in subjects), (
                        f"rejected beside a reachable peer: shift {shift.id_low}, {answer}"
                    )

    def check_answers(self):
        """Call once every shift has had a final lookup."""
        for shift in self._record.shifts.values():
            answers = [x for x in shift.answers if x.status != Status.REJECTED or _is_missing(x)]
            for earlier, later in itertools.combinations(answers, 2):
                is_ordered = earlier.received_seconds <= later.sent_seconds
                problem = self._find_second_decision(shift, earlier, later, is_ordered)
                if is_ordered and not self._faults.is_lost(later.group, later.received_seconds):
                    problem = self._compare_answers(shift, earlier, later) or problem
                assert not problem, f"{problem}: shift {shift.id_low}, {earlier}, then {later}"
            for answer in answers:
                problem = self._find_unfounded_answer(shift, answer)
                assert not problem, f"{problem}: shift {shift.id_low}, {answer}"
            self._count_losses(shift, answers)

    def _find_second_decision(self, shift, earlier, later, is_ordered):
        """Return how two answers contradict each other, whichever groups gave them, or None."""
        if earlier.status == Status.REFUSED and later.status in _GRANTS:
            copies = shift.reserving_groups & self._faults.rolled_back_groups - {earlier.group}
            return None if copies else "a refusal is reversed"
        is_denial = later.status == Status.REFUSED or (is_ordered and _is_missing(later))
        return "an acceptance is lost" if earlier.status in _GRANTS and is_denial else None

    def _compare_answers(self, shift, earlier, later):
        """Return how `later` contradicts `earlier`, or None."""
        may_be_lost = self._faults.is_lost(earlier.group) and earlier.group is not later.group
        if earlier.limit and (earlier.status, earlier.reason) == (later.status, later.reason):
            self._counts["restored_limits"] += may_be_lost and later.limit == earlier.limit
            # A revocation that only its site got may be decided again, for another limit.
            if later.limit is None and earlier.status in (Status.REFUSED, Status.REVOKED):
                return "a cause is lost"
        if _is_expired(earlier):
            # That refusal has no record.
            if not (_is_expired(later) or _is_missing(later) or may_be_lost):
                return "an expired ID is decided"
        elif earlier.status == Status.REFUSED:
            # A participant stores no timeout if it has voted no, or a loss took the prepare.
            is_stored = earlier.reason == Reason.TIMEOUT
            is_stored = is_stored and shift.id_low not in self._faults.opposed_ids
            is_stored = is_stored and shift.reserving_groups == {earlier.group}
            is_stored = is_stored and not self._faults.has_outage(earlier.grant[2])
            self._counts["restored_timeouts"] += is_stored and may_be_lost
            if (is_stored or not may_be_lost) and (later.status, later.reason) != (
                earlier.status,
                earlier.reason,
            ):
                return "a refusal is lost"
        elif earlier.is_release:
            is_same_kind = (earlier.status in CANCELLATIONS) == (later.status in CANCELLATIONS)
            if not (later.is_release and is_same_kind and earlier.reason == later.reason):
                return "a release is lost"
            if (earlier.status, later.status) == (Status.CANCELLED, Status.CANCELLING):
                return "a cancellation is under way again"
        elif not _is_missing(earlier):
            if _is_missing(later) or later.status in (Status.REFUSED, Status.FORGOTTEN):
                return "an acceptance is lost"
            if (earlier.grant, earlier.route) != (later.grant, later.route):
                return "a grant has changed"
            is_kept = not may_be_lost or earlier.reason == Reason.REPLACED
            # Neither an old copy nor a rebuild knows every cancellation, and both curtail shifts.
            is_uninformed = shift.source in self._faults.rolled_back_regions or (
                earlier.sent_seconds == 0
                and earlier.reason == Reason.CURTAILED
                and self._faults.is_recovering(shift.source, earlier.received_seconds)
                and any(map(self._faults.is_lost, shift.cancelling_groups - {earlier.group}))
            )
            if later.status in CANCELLATIONS and is_uninformed:
                is_kept &= earlier.received_seconds < shift.cancellation_seconds
            # A derived replacement ends its base before a curtailment did.
            is_same_termination = later.reason in (earlier.reason, Reason.REPLACED)
            if earlier.status == Status.REVOKED and is_kept and not is_same_termination:
                return "a revocation is lost"
        return None

    def _find_unfounded_answer(self, shift, answer):
        """Return why no request or line change explains `answer`, or None."""
        if answer.status in CANCELLATIONS and answer.received_seconds < shift.cancellation_seconds:
            return "cancelled without a request"
        if _is_expired(answer) and not self._faults.has_outage(shift.source, shift.start_seconds):
            return "expired although no recovery followed the ID"
        first = shift.find_answer(Status.REVOKED)
        if answer.reason == Reason.LINE_UNCONFIRMED or (
            # The acknowledgement of a lost revocation has this reason too.
            answer.reason == Reason.REGION_RECOVERED
            and not (
                answer.is_release
                and self._faults.is_lost(first.group)
                and first.reason == Reason.CURTAILED
            )
        ):
            return "the recovery was not exact"
        if answer.kind == Kind.ACKNOWLEDGE_REVOCATION and answer.status == Status.ACCEPTED:
            is_outdated = self._faults.is_lost(answer.group, answer.received_seconds)
            if not (is_outdated or answer.group in self._faults.rolled_back_groups):
                return "a revocation is lost at its acknowledgement"
        period = shift.start_seconds, answer.received_seconds
        charges = self._record.list_charges(answer.route, shift.sink)
        if answer.reason == Reason.CURTAILED and not any(
            self._was_lowered(counter, *period) for counter in charges
        ):
            return "curtailed without a lower limit"
        if answer.status == Status.ACCEPTED and shift.base is None:
            subjects = LIMIT, CLOSURE, shift.site_key >> SITE_INDEX_BITS
            for key in itertools.product(charges, subjects):
                allowed_kw = max(self._record.list_possible_values(key, *period))
                if answer.grant[0] * charges[key[0]][1] > allowed_kw:
                    return f"accepted against the applied setting {key}"
        return None

    def _was_lowered(self, direction, start_seconds, end_seconds):
        values = self._record.list_possible_values((direction, LIMIT), start_seconds, end_seconds)
        return any(earlier > later for earlier, later in itertools.combinations(values, 2))

    def _count_losses(self, shift, answers):
        statuses, last = {answer.status for answer in answers}, answers[-1]
        self._counts["lost_refusals"] += Status.REFUSED in statuses - {last.status}
        self._counts["lost_revocations"] += Status.REVOKED in statuses - {last.status}
        self._counts["restored_revocations"] += last.reason == Reason.REGION_RECOVERED
        self._counts["expired_repetitions"] += any(
            _is_expired(x) and x.group is not answers[0].group for x in answers[1:]
        )
        if (first := shift.find_answer(Status.ACCEPTED)) is not None:
            self._counts["acceptances"] += 1
            self._counts["acceptances_in_sinks"] += shift.sink is not None
            self._counts["replacements"] += shift.base is not None
            self._counts["partial_grants"] += first.grant[0] < shift.request["power_kw"].item()
            is_outdated = self._faults.is_lost(first.group, first.sent_seconds)
            self._counts["acceptances_by_replaced_groups"] += is_outdated
        if (first := shift.find_answer(Status.REFUSED)) is not None:
            self._counts[f"refusals_{first.reason.name.lower()}"] += 1
            if first.limiting_counter == SINK_COUNTER:
                self._counts[f"{first.reason.name.lower()}_in_sinks"] += 1
            elif first.limiting_counter:
                is_at_end = self._record.counter_regions[first.limiting_counter] == first.grant[2]
                self._counts[f"{first.reason.name.lower()}_in_destinations"] += is_at_end
        self._counts[f"{last.status.name.lower()}_shifts"] += 1

    def check_exports(self, final_exports):
        """`final_exports` have the rows of each region and line, and every total that was read."""
        scans = [x for x in final_exports if isinstance(x.call, control.ScanShifts)]
        final_rows = {}
        for export in scans:
            final_rows |= read_rows(export) if export.call.filter.direction is None else {}
        self._check_final_rows(final_rows)
        for export in scans:
            if (direction := export.call.filter.direction) is not None:
                expected = {k: x for k, x in final_rows.items() if self._uses(k, x, direction)}
                assert read_rows(export) == expected, f"line {direction} exports other rows"
        final_totals = {(x.region, x.call): x for x in final_exports if x not in scans}
        for export in final_totals.values():
            self._check_final_totals(export, final_rows)
        for export in self._record.exports:
            if isinstance(export.call, control.ScanShifts):
                self._check_rows(export, final_rows)
            elif not any(self._faults.is_lost(x, export.received_seconds) for x in export.groups):
                self._check_totals(export, final_totals[export.region, export.call])

    def _uses(self, id_low, row, counter):
        sink = self._record.shifts[id_low].sink
        return counter in self._record.list_charges(row.acceptance[2], sink)

    def _check_final_rows(self, final_rows):
        replaced_ids = []
        for id_low, shift in self._record.shifts.items():
            row, last = final_rows.get(id_low), shift.answers[-1]
            first = shift.find_answer(Status.ACCEPTED) or shift.find_answer(Status.REVOKED)
            if row is None:
                assert first is None, f"the export lacks shift {id_low}, {first}"
                continue
            decided_ms, grant, route = row.acceptance
            assert (grant, route) == (last.grant, last.route), f"{row} is not {last}"
            assert (row.termination is None) == (last.status == Status.ACCEPTED), (
                f"{row} is not {last}"
            )
            end_ms = _convert_to_ms(first.received_seconds) if first else math.inf
            assert decided_ms <= end_ms, f"shift {id_low} is settled from after its answer"
            if shift.base is not None:
                replaced_ids.append(shift.base.id_low)
                termination = final_rows[shift.base.id_low].termination
                assert termination == (decided_ms, False, Reason.REPLACED), (
                    f"the base of shift {id_low}, {row}, ends with {termination}"
                )
        expected = [
            k
            for k, x in final_rows.items()
            if x.termination and x.termination[2] == Reason.REPLACED
        ]
        assert sorted(replaced_ids) == sorted(expected), "a base has no or two replacements"

    def _check_rows(self, export, final_rows):
        for id_low, row in read_rows(export).items():
            final = final_rows.get(id_low, Row((), None, None))
            is_kept = all(value in (None, kept) for value, kept in zip(row, final, strict=True))
            assert is_kept, f"an exported row has changed: shift {id_low}, {row}, then {final}"
            self._counts["exported_rows"] += 1

    def _check_totals(self, export, final_export):
        """The totals of a period that had ended must stay. In any other, shifts are only added."""
        actual, final = _add_totals(export), _add_totals(final_export)
        end_ms = export.call.filter.end_interval * INTERVAL_MS
        if export.start_time_ms >= end_ms:
            self._counts["settled_totals"] += bool(actual)
            assert actual == final, (
                f"a settled total has changed: {export[:4]} lost {dict(actual - final)} and gained "
                f"{dict(final - actual)}"
            )
        lost_keys = [key for key in actual - final if key[2] == "shift_count"]
        assert not lost_keys, f"a total has lost shifts: {export[:4]}, {lost_keys}"

    def _check_final_totals(self, export, final_rows):
        shift_filter, expected = export.call.filter, Counter()
        for id_low, row in final_rows.items():
            shift = self._record.shifts[id_low]
            decided_ms, (power_kw, start, _), route = row.acceptance
            end = min(start + shift.request["interval_count"].item(), shift_filter.end_interval)
            is_own = shift_filter.direction is None and shift.source == export.region
            if (is_own or self._uses(id_low, row, shift_filter.direction)) and start < end:
                end_ms = min(end * INTERVAL_MS, row.termination[0] if row.termination else math.inf)
                energy_kw_ms = power_kw * max(end_ms - max(start * INTERVAL_MS, decided_ms), 0)
                key = shift.site_key >> SITE_INDEX_BITS, route
                expected[*key, "shift_count"] += 1
                expected[*key, "energy_mwh"] += energy_kw_ms / control.KW_MS_PER_MWH
        actual = _add_totals(export)
        for key in (x for x in actual | expected if x[2] in ("shift_count", "energy_mwh")):
            assert math.isclose(actual[key], expected[key], abs_tol=1e-8), (
                f"the totals of {export[:2]} differ from the rows at {key}"
            )

    def check_settings(self, reports):
        """Check each DirectionReport against the line changes."""
        changes_by_direction = defaultdict(list)
        for change in itertools.chain(self._record.declarations, *self._record.changes.values()):
            changes_by_direction[change.call.direction].append(change)
        for report in reports:
            direction = report.direction
            assert not report.unconfirmed, f"line {direction} awaits its owner's confirmation"
            values = {LIMIT: report.limit_kw[-1], CLOSURE: 0 if report.closed[-1] else math.inf}
            for operator in range(OPERATOR_COUNT):
                values[operator] = report.quota_kw_by_operator.get(operator, math.inf)
            for subject, value in values.items():
                expected = self._record.list_possible_values((direction, subject), math.inf)
                assert value in expected, f"an applied setting is lost: {direction}, {subject}"
            if direction in self._record.sink_names:
                continue
            trail = report.changes + report.acknowledgements + report.attestations
            recorded_ids = {record.change.change_id for record in trail}
            for change in changes_by_direction[direction]:
                if change.call.change_id not in recorded_ids:
                    assert change.applied_seconds == math.inf, (
                        f"an applied change is lost: {change}"
                    )
                    self._counts["absent_unapplied_changes"] += 1

    def check_declarations(self, reports, early_exports):
        """Check the reports and rows from before the silent sites acknowledge."""
        rows = {id_low: row for each in early_exports for id_low, row in read_rows(each).items()}
        for report, change in itertools.product(reports, self._record.declarations):
            call = change.call
            if call.direction != report.direction or change.applied_seconds == math.inf:
                continue
            site_key = getattr(call, "site_key", None) or (
                call.operator_index << SITE_INDEX_BITS | call.site_index
            )
            shifts = [x for x in self._record.shifts.values() if x.site_key == site_key]
            terminations = [
                rows[shift.id_low].termination for shift in shifts if shift.id_low in rows
            ]
            # A later termination follows a lost revocation, or is that of another shift.
            if all(
                each and each[0] <= _convert_to_ms(change.sent_seconds) for each in terminations
            ):
                self._counts["checked_declarations"] += 1
                assert site_key not in report.unacknowledged_site_keys, (
                    f"an applied declaration has no effect: {change}, shift {shifts[-1].id_low}"
                )

    def check_ledgers(self, reports, start_interval):
        """Call once every revocation is acknowledged."""
        expected_kw = Counter()
        for shift in self._record.shifts.values():
            expected_kw.update(shift.load_kw if shift.last_status == Status.ACCEPTED else {})
        for report in reports:
            intervals = range(start_interval, start_interval + len(report.booked_kw))
            expected = [expected_kw[report.direction, interval] for interval in intervals]
            assert (report.booked_kw, any(report.held_kw)) == (expected, False), (
                f"the ledger of line {report.direction} differs from a recount: {report.booked_kw} "
                f"booked and {report.held_kw} held, expected {expected}"
            )
            assert all(np.less_equal(expected, report.limit_kw)), "a line stays overbooked"


def _is_expired(answer):
    return (answer.status, answer.reason, answer.route) == (Status.REFUSED, Reason.EXPIRED, ())


def _is_missing(answer):
    return answer.reason == Reason.NOT_FOUND

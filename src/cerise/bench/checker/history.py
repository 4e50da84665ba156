"""A record, indexed by shift number."""

import numpy as np

from cerise.bench.load.counters import list_counters
from cerise.bench.load.record import (
    REGION_LOSS_KINDS,
    ROUTE_PADDING,
    STORED_DTYPE,
    Fault,
    Origin,
    Record,
    Rows,
    get_row_bytes,
    mark_sink_requests,
    select_rows,
)
from cerise.config.topology import FULL_WEIGHT
from cerise.config.version_rules import (
    applies_version_7_rules,
    protects_outcomes,
    takes_epochs_from_manifest,
)
from cerise.protocol.codes import Kind, Reason, Status

ENDED_STATUSES = (Status.CANCELLING, Status.REVOKED, Status.CANCELLED)
# In the order in which one can follow another.
RECORDED_STATUSES = (Status.ACCEPTED, Status.REFUSED, *ENDED_STATUSES)
_MAX_REPLICATION_LAG_SECONDS = 1.0
# These faults keep no entry of a replica from the other regions.
_KINDS_WITH_WORKING_REPLICAS = (
    *("kill-gateway", "pause-gateway", "kill-operators", "faulty-operator"),
    *("retry-storm", "mass-curtailment"),
)
_VOTE_REASONS = (Reason.CAPACITY, Reason.CONTENDED, Reason.QUOTA, Reason.LINE_CLOSED)


def is_any(codes: Rows, *values: int) -> Rows:
    """Return which of the one-byte `codes` are among `values`."""
    table = np.zeros(256, bool)
    table[list(values)] = True
    return table.take(codes)


def overlaps_recovery(fault: Fault, sent_times: Rows, response_times: Rows) -> Rows:
    """Return which exchanges may have been served from the lost log, or during the rebuild."""
    is_recent = response_times > fault.start - _MAX_REPLICATION_LAG_SECONDS
    return np.asarray(is_recent & (sent_times < fault.end))


class ShiftHistory:
    """Arrays by shift number. A time is infinite if the event never happened."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.observations = record.observations
        self.counters = list_counters(self.observations.topology, self.observations.sink_name)
        requests, responses = record.requests, record.responses
        self.size = int(requests["number"].max(initial=0)) + 1
        is_own = (responses["marker"] == self.observations.marker) & (
            responses["number"] < self.size
        )
        self.responses = responses = responses if is_own.all() else select_rows(responses, is_own)
        self._statuses = responses["status"].copy()
        self.recoveries = [x for x in self.observations.faults if x.kind in REGION_LOSS_KINDS]
        # Any other recovery may lose only what no peer could store.
        self.lossy_recoveries = [each for each in self.recoveries if self._is_lossy(each)]
        activation_time = self.observations.details.get("activation_time", 0)
        # Whether every recovery keeps refused IDs refused, and restores acknowledged revocations.
        self.keeps_final_answers = applies_version_7_rules(
            self.observations.active_version
        ) and all(each.start >= activation_time for each in self.recoveries)
        # These can start from an empty log.
        is_in_manifest = takes_epochs_from_manifest(self.observations.active_version)
        self._manifest_recoveries = self.recoveries if is_in_manifest else []
        # By response, whether it may come from a part of its source's log that was lost.
        self.may_be_lost = np.zeros(len(responses), bool)
        for fault in self.lossy_recoveries:
            is_recent = overlaps_recovery(fault, responses["time"], responses["time"])
            self.may_be_lost |= is_recent & (responses["source"] == fault.regions[0])
        # No other region knows of a refusal, or of a cancellation that found no shift.
        is_lost = (self._statuses == Status.REFUSED) | (responses["power_kw"] == 0)
        is_lost &= self.may_be_lost
        self.has_lost_cancellation = np.zeros(self.size, bool)
        is_lost_cancellation = is_lost & (self._statuses == Status.CANCELLED)
        self.has_lost_cancellation[responses["number"][is_lost_cancellation]] = True
        self._statuses[is_lost] = 0
        is_reservation = requests["kind"] == Kind.RESERVE
        # Each shift's request and one of its acceptances, or zeros.
        self.shifts = self.index_rows(select_rows(requests, is_reservation))
        self.has_sink = mark_sink_requests(self.shifts)
        is_lost_refusal = self._find_unstored_refusals()
        self._statuses[is_lost_refusal] = 0
        # An expired ID is refused without a record. A lookup may then find nothing, and a
        # cancellation may leave a record without power, but the shift must never be granted.
        is_expired = (self._statuses == Status.REFUSED) & (responses["reason"] == Reason.EXPIRED)
        self.was_expired = np.isfinite(self._get_first_times(responses, is_expired))
        self._statuses[is_expired] = 0
        # The same holds for a lost refusal. A recovery before version 7 decides a repetition again.
        copy_counts = np.bincount(
            requests["number"][is_reservation], requests["copy_count"][is_reservation], self.size
        )
        was_refused = np.isfinite(self._get_first_times(responses, is_lost_refusal))
        self.was_expired |= was_refused & ((copy_counts <= 1) | self.keeps_final_answers)
        self.reserve_time, self.cancel_time, self.acknowledge_time = (
            self._get_first_times(requests, requests["kind"] == kind)
            for kind in (Kind.RESERVE, Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION)
        )
        self.accept_time = self.get_response_times(Status.ACCEPTED)
        self.end_time = self.get_response_times(*ENDED_STATUSES)
        # The same, without the revocations that may have reached only their sites.
        self.durable_end_time = self.get_response_times(
            *ENDED_STATUSES, is_included=~self._find_unstored_revocations()
        )
        self.exported = np.frombuffer(b"".join(self.observations.exports), STORED_DTYPE)
        self.grants = self.index_rows(select_rows(responses, self._statuses == Status.ACCEPTED))
        self.grants["route"][np.isinf(self.accept_time)] = ROUTE_PADDING
        stored = self._select_latest_responses() if record.stored is None else record.stored
        self.stored = select_rows(stored, stored["number"] < self.size)
        self.final_status = np.zeros(self.size, np.uint8)
        self.final_status[self.stored["number"]] = self.stored["status"]
        self.is_accepted_by_peer = np.zeros(self.size, bool)
        self.is_accepted_by_peer[list(self.observations.peer_accepted_numbers)] = True

        # A site may run a shift until it cancels it, acknowledges its revocation, or gets the
        # acceptance of its replacement.
        self.release_time = np.minimum(self.cancel_time, self.acknowledge_time)
        self.replacements = np.flatnonzero(self.shifts["replaced_marker"])
        self.replaced = self.shifts["replaced_number"][self.replacements].clip(max=self.size - 1)
        np.minimum.at(self.release_time, self.replaced, self.accept_time[self.replacements])

        # By request, the index in `record.answers` of the answer that ended it, or -1.
        self.result_indexes = np.full(len(requests), -1)
        indexes = np.flatnonzero(record.responses["origin"] & Origin.RESULT.value)
        self.result_indexes.put(record.responses["request"][indexes], indexes, mode="clip")

    def get_response_times(self, *statuses: Status, is_included: Rows | bool = True) -> Rows:
        """Return when each shift first had one of `statuses`, in the included `responses`."""
        selection = is_any(self._statuses, *statuses) & is_included
        return self._get_first_times(self.responses, selection)

    def may_be_unstored(self, fault: Fault, times: Rows | float) -> Rows:
        """Return at which `times` the region of `fault` may have sent what never reached a peer.

        That includes the time of another fault of replicas or links that lasted until the loss.
        """
        faults = [x for x in self.observations.faults if x.kind not in _KINDS_WITH_WORKING_REPLICAS]
        start = min(x.start for x in faults if x.start <= fault.start <= x.end)
        return np.asarray((times > start - _MAX_REPLICATION_LAG_SECONDS) & (times < fault.end))

    def count_rebuilds(self) -> Rows:
        """Return how often a recovery of its source may have restored each shift, however old."""
        counts = np.zeros(self.size, np.int64)
        for fault in self._manifest_recoveries:
            counts += (self.shifts["source"] == fault.regions[0]) & (self.reserve_time < fault.end)
        return counts

    def find_recovered_shifts(self, response_times: Rows, faults: list[Fault]) -> Rows:
        """Return which shifts' sources may have lost what they reported at `response_times`."""
        is_recovered = np.zeros(self.size, bool)
        for fault in faults:
            is_source = self.shifts["source"] == fault.regions[0]
            is_recovered |= is_source & overlaps_recovery(fault, self.reserve_time, response_times)
        return is_recovered

    def is_on_route(self, rows: Rows, region: int) -> Rows:
        """Return which of `rows` have a route that starts in, crosses or ends in `region`."""
        lines = self.observations.topology.lines
        indexes = [index for index, line in enumerate(lines) if region in line.region_indexes]
        return np.asarray(np.isin(rows["route"] // 2, indexes).any(axis=1))

    def compute_charges(self, rows: Rows, direction: int) -> Rows:
        """Return the kW that each of `rows` counts toward the counter with index `direction`."""
        counter, weights = self.counters[direction], np.zeros(len(rows), np.int64)
        for member, weight in counter.weight_by_direction.items():
            weights[(rows["route"] == member).any(axis=1)] += weight
        if counter.kind == "sink":
            weights *= self.has_sink[rows["number"]] & (rows["destination"] == counter.region)
        return np.asarray(-(-weights * rows["power_kw"] // FULL_WEIGHT))

    def select_charges(self, rows: Rows, direction: int) -> Rows:
        """Return those of `rows` that use a counter, each with its charge as `power_kw`."""
        charges_kw = self.compute_charges(rows, direction)
        rows = select_rows(rows, charges_kw > 0)
        rows["power_kw"] = charges_kw[charges_kw > 0]
        return rows

    def list_further_counters(self) -> range:
        """Return the indexes of the interfaces and sinks."""
        return range(self.observations.topology.direction_count, len(self.counters))

    def find_lost_acceptances(self) -> Rows:
        """Return which shifts were accepted just before their source lost its log, and are stored
        without that acceptance. No other region listed it, so nothing could restore it.
        """
        is_lost = np.zeros(self.size, bool)
        for fault in self.lossy_recoveries if self.record.stored is not None else ():
            rows = select_rows(self.stored, self.stored["source"] == fault.regions[0])
            numbers = rows["number"][rows["decided_timestamp"] == 0]
            times = self.accept_time[numbers]
            is_lost[numbers[overlaps_recovery(fault, times, times)]] = True
        return is_lost & ~self.is_accepted_by_peer

    def get_response_field(self, field: str, indexes: Rows, default: float = 0) -> Rows:
        """Return `field` of `record.answers[indexes]`, and `default` for the index -1."""
        values = self.record.responses[field]
        return np.append(values, np.array(default, values.dtype)).take(indexes)

    def _is_lossy(self, fault: Fault) -> bool:
        """Whether the peers may lack answers of the lost log."""
        return not protects_outcomes(self.observations.active_version) or any(
            other.regions != fault.regions and other.start < fault.end and fault.start < other.end
            for other in self.recoveries
        )

    def _find_unstored_refusals(self) -> Rows:
        """Return which responses are refusals that only a destroyed source may have stored.

        A peer stores a timeout, and its own no vote. Only a flexible request is also refused for
        another region's line without a vote.
        """
        responses = self.responses
        is_lost = np.zeros(len(responses), bool)
        for fault in self._manifest_recoveries:
            is_lost |= (responses["source"] == fault.regions[0]) & (responses["time"] < fault.end)
        is_lost &= (self._statuses == Status.REFUSED) & (responses["reason"] != Reason.TIMEOUT)
        rows = select_rows(responses, is_lost)
        shifts = select_rows(self.shifts, rows["number"])
        line_sources = np.full(256, -1)
        for index, direction in enumerate(self.observations.topology.list_directions()):
            line_sources[index] = direction.source
        voters = line_sources[rows["limiting_direction"]]
        is_vote = (
            (voters >= 0) & (voters != rows["source"]) & is_any(rows["reason"], *_VOTE_REASONS)
        )
        for field in ("min_power_kw", "max_delay", "alternative_count"):
            is_vote &= shifts[field] == 0
        is_lost[is_lost] = ~is_vote
        return is_lost

    def _find_unstored_revocations(self) -> Rows:
        """Return which responses are revocations from just before their source was destroyed."""
        responses = self.responses
        is_lost = np.zeros(len(responses), bool)
        for fault in self._manifest_recoveries:
            is_recent = self.may_be_unstored(fault, responses["time"])
            is_lost |= is_recent & (responses["source"] == fault.regions[0])
        if not is_lost.any():
            return is_lost
        # A peer stores an acknowledgement before its response, and can derive a replacement.
        kinds = self.record.requests["kind"].take(responses["request"], mode="clip")
        is_lost &= (responses["request"] < 0) | is_any(kinds, Kind.RESERVE, Kind.LOOKUP)
        is_lost &= (self._statuses == Status.REVOKED) & (responses["reason"] != Reason.REPLACED)
        return is_lost

    def _get_first_times(self, rows: Rows, selection: Rows) -> Rows:
        times = np.full(self.size, np.inf)
        np.minimum.at(times, rows["number"][selection], rows["time"][selection])
        return times

    def index_rows(self, rows: Rows) -> Rows:
        """Return one of `rows` for each shift number, or zeros."""
        table = np.zeros(self.size, rows.dtype)
        get_row_bytes(table)[rows["number"]] = get_row_bytes(rows)
        return table

    def _select_latest_responses(self) -> Rows:
        latest_indexes = np.full(self.size, -1)
        for status in RECORDED_STATUSES:
            indexes = np.flatnonzero(self._statuses == status)
            latest_indexes[self.responses["number"][indexes]] = indexes
        return select_rows(self.responses, latest_indexes[latest_indexes >= 0])

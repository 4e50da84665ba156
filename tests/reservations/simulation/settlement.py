"""Checks that regions agree on the settlement export, and that a forced recovery preserves it."""

import itertools

from cerise.protocol.codes import Reason, Status
from cerise.reservations.records import join_rows
from tests.reservations.exports import (
    read_attestations,
    read_export,
    read_overlaps,
    read_release_times,
)


class SettlementChecker:
    def __init__(self):
        # By `id_low`, the source's export row whose acceptance, or termination, must stay.
        self._acceptances = {}
        self._terminations = {}

    def record_exports(self, machines, lost_region):
        """Record the sources' exports, without the transitions that only `lost_region` has.

        Return the `id_low` of each shift whose acceptance is such a transition.
        """
        exports = list(map(read_export, machines))
        for region, export in enumerate(exports):
            for id_low, row in export.items() if region != lost_region else ():
                source_row = exports[row.source][id_low]
                self._acceptances.setdefault(id_low, source_row)
                if row.ended_ms:
                    self._terminations.setdefault(id_low, source_row)
        own_ids = {id_low for id_low, x in exports[lost_region].items() if x.source == lost_region}
        return own_ids - self._acceptances.keys()

    def has_acceptance(self, id_low):
        """Return whether a region that survived a forced recovery had the shift's acceptance."""
        return id_low in self._acceptances

    def check_exports(self, machines):
        """Check the exports of regions that have nothing left to do."""
        exports = list(map(read_export, machines))
        for id_low, expected in self._acceptances.items():
            assert id_low in exports[expected.source], "the export has lost a shift"
            actual = exports[expected.source][id_low]
            assert actual.decided_ms == expected.decided_ms, "the export has another acceptance"
        for id_low, expected in self._terminations.items():
            status = Status.CANCELLED if expected.status == Status.CANCELLING else expected.status
            actual = exports[expected.source][id_low]
            assert actual == expected._replace(status=status), "the export has another termination"
        release_times = list(map(read_release_times, machines))
        overlaps = list(map(read_overlaps, machines))
        for export, times_ms, own_overlaps in zip(exports, release_times, overlaps, strict=True):
            for id_low, row in export.items():
                assert row == exports[row.source].get(id_low), "the exports of two regions differ"
                expected_ms = release_times[row.source].get(id_low)
                assert times_ms.get(id_low) == expected_ms, "two regions settle other held times"
                overlap = overlaps[row.source].get(id_low)
                assert own_overlaps.get(id_low) == overlap, "two regions settle other overlaps"


def check_acceptances(shifts_by_id, machines):
    """Check that each shift is settled from the time at which its site could start it.

    If a transit region's forced recovery has lost a reduced grant that release 0.3.0 answered
    early, only the site knows that power. The shift has then ended, at most at its request.
    """
    exports = list(map(read_export, machines))
    for id_low, shift in shifts_by_id.items():
        if shift.response_time_ms:
            row = exports[shift.source].get(id_low)
            assert row is not None, "the export lacks an accepted shift"
            assert row.decided_ms <= shift.response_time_ms, "settled from after its answer"
    for machine in machines:
        for rows in machine.store.create_view(machine.select_retained()).iterate_pages():
            for id_low, power_kw, status in rows[["id_low", "power_kw", "status"]][
                rows["decided_timestamp"] != 0
            ].tolist():
                if (shift := shifts_by_id.get(id_low)) is None or not shift.grant:
                    continue
                assert shift.grant[0] == power_kw or (
                    shift.grant[0] < power_kw <= shift.request["power_kw"].item()
                    and status != Status.ACCEPTED
                    and shift.lost_vote_directions.intersection(shift.route)
                ), "settled with another power"


def check_attestations(shifts_by_id, machines):
    """Check that the feeds of owner and source have the same attestations, and no others."""
    source_events = [read_attestations(machine) for machine in machines]
    for _, id_low, direction, _ in itertools.chain(*source_events):
        assert direction in shifts_by_id[id_low].attested_directions, "no owner has attested"
    for machine in machines:
        for direction in machine.lines.initial_limits_kw:
            actual = [x[:3] for x in read_attestations(machine, direction) if x[2] == direction]
            expected = [x[:3] for x in itertools.chain(*source_events) if x[2] == direction]
            assert sorted(actual) == sorted(expected), "the feeds of owner and source differ"


def check_replacements(shifts, machines):
    """Check that each replaced shift is settled no longer than until its replacement."""
    replaced = [shift for shift in shifts if shift.replacement is not None]
    exports = list(map(read_export, machines)) if replaced else []
    for shift in replaced:
        export = exports[shift.source]
        old = export.get(shift.request["id_low"].item())
        new = export.get(shift.replacement.request["id_low"].item())
        assert old is not None or shift.is_acceptance_lost, "the export lacks a replaced shift"
        if new is not None:
            assert old is None or 0 < old.ended_ms <= new.decided_ms, (
                "settled beyond its replacement"
            )
        else:
            # The source has lost the decision. The old shift ends if its route had heard of it.
            is_replaced = old is not None and old.ended_ms and old.reason == Reason.REPLACED
            assert is_replaced or shift.replacement.is_acceptance_lost, (
                "settled beyond its replacement"
            )
            times_ms = list(_iterate_successor_times(shift.replacement, shifts, export))
            assert old is None or all(0 < old.ended_ms <= each for each in times_ms), (
                "settled beyond a later replacement"
            )
            assert _is_ended_during_rebuild(
                machines[shift.source], shift.replacement, has_successor=bool(times_ms)
            ), "a replacement is lost"


def _iterate_successor_times(base, shifts, export):
    """Yield the acceptance time of each exported shift that replaces `base`, directly or not."""
    for shift in shifts:
        if shift.base is base:
            if row := export.get(shift.request["id_low"].item()):
                yield row.decided_ms
            yield from _iterate_successor_times(shift, shifts, export)


def _is_ended_during_rebuild(machine, shift, has_successor):
    """The rebuild ends by revoking an undecided shift that is neither replaced nor cancelled."""
    rows = join_rows(list(machine.store.create_view(machine.select_retained()).iterate_pages()))
    rebuild_end_timestamp = machine.registers["losses"][0, 2]
    return any(
        row["reason"] == Reason.REGION_RECOVERED
        or (has_successor and row["reason"] == Reason.REPLACED)
        or (
            shift.is_cancelled
            and row["status"] == Status.CANCELLED
            and row["ended_timestamp"] <= rebuild_end_timestamp
        )
        for row in rows[rows["id_low"] == shift.request["id_low"]]
    )

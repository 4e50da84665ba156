"""Every difference between cluster versions, as a predicate of the version.

Pass the version that docs/development.md names for what changes. Kernels call these functions too
(`reservations/table/__init__.py` registers them), so this module imports nothing, and an edit
recompiles every kernel of a region.
"""

# Version 7. Nodes also run version 6, which lacks it.


def applies_version_7_rules(version: int) -> bool:
    """The rules and formats that docs/formats.md lists for cluster version 7 are in effect."""
    return version >= 7


# Version 6. These are false only for stored data of an earlier version.


def has_fixed_entry_header(version: int) -> bool:
    """A region's log entry is a header and sections, which kernels write and apply."""
    return version >= 6


def stores_line_changes_at_peers(version: int) -> bool:
    """Streams carry each line change, and `applied` awaits half of the peers."""
    return version >= 6


def accepts_at_hold_time(version: int) -> bool:
    """An acceptance has the time of its hold, so the votes determine it completely."""
    return version >= 6


def resends_incrementally(version: int) -> bool:
    """Streams carry watermarks, and a resend omits the rows that have not changed since."""
    return version >= 6


def protects_outcomes(version: int) -> bool:
    """An outcome that the votes do not determine is answered once a peer has applied it."""
    return version >= 6


def takes_epochs_from_manifest(version: int) -> bool:
    """A manifest revision starts a region's recovery, from any committed prefix of its log."""
    return version >= 6


def checks_cancellation_time(version: int) -> bool:
    """A caller whose time is ahead of log time cancels no shift that has begun by its time."""
    return version >= 6


def confirms_cold_start(version: int) -> bool:
    """After all its voters restarted, a region books nothing until peers confirm its log."""
    return version >= 6


def remembers_quota_refusals(version: int) -> bool:
    """A source avoids the starts that `quota` and `capacity` votes exclude, on every route."""
    return version >= 6


def records_overlaps(version: int) -> bool:
    """A replaced shift records the part of its booking that its replacement shares."""
    return version >= 6


def has_round_offset(version: int) -> bool:
    """Round numbers may skip ahead by `round_offset_days`."""
    return version >= 6


def has_key_committees(version: int) -> bool:
    """Over 18 operators can train, of which a committee holds the key."""
    return version >= 6


def names_only_proven_faults(version: int) -> bool:
    """A fault search names an operator only if no other was in every failed sum."""
    return version >= 6


def requires_gateway_lease(version: int) -> bool:
    """A gateway serves only while most of its replicas confirm its token revocations."""
    return version >= 6


def has_learners(version: int) -> bool:
    """A manifest may list learners, through which a replica moves or a region grows."""
    return version >= 6


def has_operators_without_training(version: int) -> bool:
    """Every node knows `Operator.trains`, so all count the same operators in a round."""
    return version >= 6


def has_further_counters(version: int) -> bool:
    """A region also books interfaces and sinks, so a destination may have capacity to guard."""
    return version >= 6


# Versions 3 to 5. These are false only while a stored entry of an earlier version is replayed.


def answers_after_commit(version: int) -> bool:
    """No leader answered before its entry committed, so a new term inherits no holds."""
    return version >= 5


def detects_rollbacks(version: int) -> bool:
    """Every line change marks the streams, and one contradicted stream halts them all."""
    return version >= 5


def reports_before_finishing(version: int) -> bool:
    """A resend has two end markers, and covers regions that a recovery may have forgotten."""
    return version >= 5


def reconciles_bookings(version: int) -> bool:
    """A rebuild replaces a booking or acceptance that never committed, and repairs routes."""
    return version >= 5


def restores_refusals(version: int) -> bool:
    """Participants report refusals to a rebuilding source."""
    return version >= 5


def keeps_forgotten_outcomes(version: int) -> bool:
    """A resend changes no outcome or total of a shift that is past retention."""
    return version >= 5


def withholds_terminations_in_rebuild(version: int) -> bool:
    """A rebuild applies and announces no termination that a report may still precede."""
    return version >= 5


def counts_reported_releases(version: int) -> bool:
    """A reported release counts toward a cancellation."""
    return version >= 5


def keeps_finished_shifts(version: int) -> bool:
    """A late REVOKE or ABORT leaves an accepted shift that has finished as it is."""
    return version >= 5


def attests_curtailing_shifts(version: int) -> bool:
    """An attestation covers a shift whose revocation the line's owner has only requested."""
    return version >= 5


def checks_replaced_shift_at_acceptance(version: int) -> bool:
    """A replacement whose replaced shift ended during the votes is refused."""
    return version >= 5


def refuses_missing_replaced_shifts(version: int) -> bool:
    """A replacement whose replaced shift does not arrive gets a final answer."""
    return version >= 5


def maintains_pairs(version: int) -> bool:
    """A pair lasts until every line is released, is restored in a rebuild, and cannot wrap."""
    return version >= 5


def tracks_site_shares(version: int) -> bool:
    """Site usage includes every shift, and hints tell what is left of a site's share."""
    return version >= 5


def extends_collection(version: int) -> bool:
    """Retrying a round before its seal restarts its collection timeout."""
    return version >= 5


def records_member_lists(version: int) -> bool:
    """The round log stores each certification's MemberList, and a certificate needs them."""
    return version >= 5


def confirms_faults(version: int) -> bool:
    """A fault search identifies an operator only after several sums have failed."""
    return version >= 5


def bounds_time_error(version: int) -> bool:
    """Log time is within MAX_TIME_ERROR_MS, and a prepare that may be untimely is refused."""
    return version >= 4


def records_release_times(version: int) -> bool:
    """A revoked shift has a release time and attestations, whether or not it was accepted."""
    return version >= 4


def counts_late_terminations(version: int) -> bool:
    """Repeated terminations are flagged, and a new one counts although its shift is forgotten."""
    return version >= 4


def lowers_backoff(version: int) -> bool:
    """An acceptance lowers the backoff of hinted starts."""
    return version >= 4


def refuses_preempted_replacements(version: int) -> bool:
    """A replacement of a revoked shift is refused, not invalid."""
    return version >= 4


def broadcasts_lost_replacements(version: int) -> bool:
    """A replaced replacement whose acceptance was lost still ends the shift before it."""
    return version >= 4


def verifies_peer_messages(version: int) -> bool:
    """A peer's report decides no hold, and its bookings are checked against this region's lines."""
    return version >= 3


def defers_deletion_after_steps(version: int) -> bool:
    """A step of log time does not count toward retention at once."""
    return version >= 3

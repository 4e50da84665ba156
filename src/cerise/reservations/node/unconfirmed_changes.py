"""Selects the line changes that a region commits while its log may be an old copy.

The lost entries may have applied, refused or superseded a change. Committed again, it would get
the highest version. From cluster version 7 the recovery removes it (`state/repetitions.py`), so a
line's curtailment needs no proof that it is new. Other changes can wait. See journal/cold-start.md.
"""

import re

from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.state.lines import OwnedLines

# A version 7 UUID, after the gateway's prefix. The groups are its Unix time in milliseconds.
_TIMED_ID = re.compile(
    r"(?:\d+:)?([0-9a-f]{8})-?([0-9a-f]{4})-?7[0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}",
    re.IGNORECASE,
)


def _relaxes_nothing(change: control.LineChange) -> bool:
    """Return whether `change` raises and reopens nothing, whatever the lost entries have set."""
    if isinstance(change, control.SetLimit):
        return change.limit_kw == 0 and change.curtail
    if isinstance(change, control.SetClosed):
        return change.closed
    if isinstance(change, control.SetQuota):
        return change.quota_kw == 0
    # It names its recovery, and so confirms no later one.
    return isinstance(change, control.ConfirmLimits)


def _is_created_in_term(change_id: str, leader: RegionLeader) -> bool:
    if (match := _TIMED_ID.match(change_id)) is None:
        return False
    age_ms = leader.status.get_time_ms() - int(match[1] + match[2], 16)
    term_age_ms = 1000 * (leader.get_monotonic_seconds() - leader.start_seconds)
    return -MAX_TIME_ERROR_MS <= age_ms < term_age_ms


def _is_rounded_by_limits(change: control.LineChange, time_ms: int) -> bool:
    """Return whether `round_range` compares `change` with limits that a lost entry may have set."""
    if not isinstance(change, control.SetLimit) or change.limit_kw == 0:
        return False
    start_ms = (change.start_interval or 0) * INTERVAL_MS + change.start_offset_ms
    return change.has_partial_end or (change.start_offset_ms > 0 and start_ms > time_ms)


def is_safe_before_confirmation(
    change: control.LineChange, lines: OwnedLines, leader: RegionLeader
) -> bool:
    """Return whether committing `change` can raise no limit against a lost entry's decision."""
    if change.change_id in lines.records or _relaxes_nothing(change):
        return True
    if _is_rounded_by_limits(change, leader.status.get_time_ms()):
        return False
    # The peers' copies would keep the price of a repeated OfferSink.
    is_curtailment = type(change) is control.SetLimit and change.curtail
    if is_curtailment and applies_version_7_rules(lines.entry_version):
        return True
    has_documents = isinstance(change, control.SetSchedule) and bool(change.list_revisions())
    return not has_documents and _is_created_in_term(change.change_id, leader)

"""Alliances whose budgets were kept by hours, not by sites. See journal/block-unit.md.

Their manifests cannot change, so each operator converts its own ledger.
"""

import math

from msgspec.structs import replace

from cerise.learning.privacy.eligibility import MAX_SITE_COUNT, PrivacySchedule
from cerise.learning.privacy.sampling import Span


def convert_schedule(schedule: PrivacySchedule, round_number: int) -> PrivacySchedule:
    """Return `schedule` with what its older records mean for the site unit."""
    if schedule.settings.unit == "block" and schedule.conversion_round is None:
        return replace(schedule, conversion_round=round_number, exemptions=(), hours_by_site={})
    first_rounds = dict(schedule.first_round_by_site)
    for site_id, (_, start_hour, _) in schedule.hours_by_site.items():
        first_round = find_backlog_round(schedule, start_hour)
        if first_round is not None and len(first_rounds) < MAX_SITE_COUNT:
            first_rounds.setdefault(site_id, first_round)
    return replace(schedule, first_round_by_site=first_rounds)


def find_backlog_round(schedule: PrivacySchedule, start_hour: int) -> int | None:
    """Return the first round of a site from `start_hour`, if it shared the backlog rounds."""
    if not schedule.settings.has_backlog_start or start_hour >= schedule.start_seconds // 3600:
        return None
    # In an exempt round the operator had no such site.
    first_round = schedule.settings.backlog_first_round
    return first_round + sum(
        max(each["last_round"] + 1 - max(each["first_round"], first_round), 0)
        for each in schedule.exemptions
    )


def exclude_blocks(schedule: PrivacySchedule, span: Span) -> Span:
    """Return the hours of `span` that cannot have trained as a block."""
    if schedule.settings.unit != "block":
        return span
    if schedule.conversion_round is None:
        return span._replace(start_hour=span.end_hour)
    seconds = schedule.start_seconds + schedule.conversion_round * schedule.period_seconds
    return span._replace(start_hour=max(span.start_hour, math.ceil(seconds / 3600)))

"""Which rounds cost a block no privacy budget, because the operator did not have its readings.

An exemption covers hours, never sites. Readings that move to another name therefore get no second
budget, even if the import cannot detect the copy.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.eligibility import BLOCK_HOURS, MAX_HOUR, Exemption, PrivacySchedule

# Each missed round starts new exemptions. Dropping the shortest can only overstate the charges.
MAX_EXEMPTION_COUNT = 1000


def exempt_absent_hours(
    schedule: PrivacySchedule, round_number: int, meters: Sequence[SeriesSummary]
) -> PrivacySchedule:
    """Exempt from `round_number` the blocks that lie wholly before or after all `meters`."""
    exemptions = list(schedule.exemptions)
    previous_by_hours = {
        (each.after_hour, each.last_hour): each
        for each in exemptions
        if each.last_round == round_number - 1
    }
    current = []
    for hours in _list_absent_hours(schedule, round_number, meters):
        first_round = round_number
        if (previous := previous_by_hours.get(hours)) is not None:
            exemptions.remove(previous)
            first_round = previous.first_round
        current.append(Exemption(first_round, round_number, *hours))
    exemptions.sort(key=lambda each: each.first_round - each.last_round)
    return replace(schedule, exemptions=(*current, *exemptions)[:MAX_EXEMPTION_COUNT])


def _list_absent_hours(
    schedule: PrivacySchedule, round_number: int, meters: Sequence[SeriesSummary]
) -> list[tuple[int, int]]:
    start_hour = min((meter.first_start // 3600 for meter in meters), default=MAX_HOUR)
    if schedule.settings.unit == "site":
        # All backlog hours of a site share one budget.
        return [] if start_hour < schedule.start_hour else [(0, MAX_HOUR)]
    ranges = [(0, start_hour)]
    after_hour = max((meter.end // 3600 + BLOCK_HOURS for meter in meters), default=MAX_HOUR)
    # Blocks whose first round has not come need no exemption.
    if after_hour < max(schedule.start_hour, schedule.get_released_hour(round_number)):
        ranges.append((after_hour, MAX_HOUR))
    return ranges

"""Which sites and blocks may be used in which round.

A unit is charged for every round in which it is eligible. A site's first round is in the ledger,
and `SiteRounds` gives the others. A block's follows from its end and from the exemptions, of which
an old or empty disk has fewer, so that neither it nor a second import can make a retired block
eligible.
"""

import hashlib
import math
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacySettings
from cerise.learning.features import EXAMPLE_HOURS
from cerise.learning.privacy.site_rounds import SiteRounds

BLOCK_HOURS = EXAMPLE_HOURS
# Later than the end of any block.
MAX_HOUR = 2**31
SITE_ID_SIZE = 6


def compute_site_id(site_name: str) -> str:
    """Return a site's hexadecimal ID in the ledger. Sites with equal IDs share their rounds."""
    return hashlib.blake2b(site_name.encode(), digest_size=SITE_ID_SIZE).hexdigest()


@dataclass(frozen=True)
class Cohort:
    """The blocks whose end hour is in (`after_hour`, `last_hour`].

    Each of them is eligible in `round_count` rounds in all.
    """

    after_hour: int
    last_hour: int
    round_count: int

    def list_block_ends(self, site_name: str, start_hour: int, end_hour: int) -> range:
        """Return the end hours of the site's blocks that lie within [start_hour, end_hour)."""
        return self.list_ends_at_offset(get_block_offset(site_name), start_hour, end_hour)

    def list_ends_at_offset(self, block_offset: int, start_hour: int, end_hour: int) -> range:
        """Return `list_block_ends` of a site with `block_offset`."""
        first = max(self.after_hour + 1, start_hour + BLOCK_HOURS)
        first += (block_offset - first) % BLOCK_HOURS
        return range(first, min(self.last_hour, end_hour) + 1, BLOCK_HOURS)


def get_block_offset(site_name: str) -> int:
    """Return the hour, modulo 192, at which the site's blocks end. Sites are staggered."""
    return int.from_bytes(hashlib.sha256(site_name.encode()).digest()[:8], "little") % BLOCK_HOURS


class SiteHours(NamedTuple):
    """The hours [start_hour, end_hour) include every reading that the site has had in a round."""

    block_offset: int
    start_hour: int
    end_hour: int


class Exemption(msgspec.Struct, frozen=True):
    """No update from `first_round` to `last_round` used a block that ends in the range of hours.

    The range is (`after_hour`, `last_hour`]. Two exemptions never share both a round and an hour.
    """

    first_round: int
    last_round: int
    after_hour: int
    last_hour: int


@dataclass(frozen=True)
class Charges:
    """`counts[i]` of `round_count` rounds are spent by blocks ending in (hours[i], hours[i+1]]."""

    origin: str
    round_count: int
    hours: NDArray[np.int64]
    counts: NDArray[np.int64]
    # Whether the latest round is one of them.
    is_eligible: NDArray[np.bool_]

    def select_cohorts(self, mask: NDArray[np.bool_]) -> list[Cohort]:
        """Return one cohort for each run of true values in `mask`."""
        bounds = self.hours[np.flatnonzero(np.diff(mask, prepend=False, append=False))]
        pairs = bounds.reshape(-1, 2).tolist()
        return [Cohort(after_hour, last_hour, self.round_count) for after_hour, last_hour in pairs]


class PrivacySchedule(msgspec.Struct, frozen=True):
    """The privacy settings, and the alliance's clock: round 0 starts at `start_seconds`."""

    settings: PrivacySettings
    start_seconds: float
    period_seconds: float
    exemptions: tuple[Exemption, ...] = ()
    # By site ID. A site is entered before its first round.
    first_round_by_site: dict[str, int] = {}
    # The latest round whose ledger a quorum of operators has recorded.
    confirmed_round: int = -1
    # Under a lifetime budget: the round from which this operator's sites join the common rounds.
    opt_in_round: int | None = None
    # By site ID, without a site ledger. It keeps removed readings in the reported budget.
    hours_by_site: dict[str, SiteHours] = {}

    @property
    def site_rounds(self) -> SiteRounds:
        return SiteRounds(self.settings, self.period_seconds)

    @property
    def common_start_round(self) -> int | None:
        """The round from which this operator's sites join the common rounds, if they do."""
        if not self.settings.has_site_ledger:
            return None
        return self.opt_in_round if self.settings.budget_period == "lifetime" else 0

    @property
    def start_hour(self) -> int:
        return math.floor(self.start_seconds / 3600)

    @property
    def live_round_count(self) -> int:
        """The rounds in which a block that ends after the start is eligible: 8 days' worth."""
        return math.ceil(BLOCK_HOURS * 3600 / self.period_seconds)

    @property
    def backlog_rounds(self) -> range:
        first_round = self.settings.backlog_first_round
        return range(first_round, first_round + self.settings.backlog_round_count)

    def count_site_rounds(self, first_round: int, within: range) -> tuple[int, int]:
        """Return how many of the consecutive rounds `within` are a site's initial and common."""
        initial = self.site_rounds.list_initial_rounds(first_round)
        initial = range(max(initial.start, within.start), min(initial.stop, within.stop))
        if (start := self.common_start_round) is None:
            return len(initial), 0
        within = range(max(start, within.start), within.stop)
        return len(initial), sum(map(len, self.site_rounds.list_common_rounds(first_round, within)))

    def find_calibration_count(self, first_round: int, round_number: int) -> int | None:
        """Return the round count that sets a site's sampling rate, or None if it is not eligible.

        A site is eligible only once no disk can lose its entry.
        """
        if first_round - 1 > self.confirmed_round:
            return None
        match self.count_site_rounds(first_round, range(round_number, round_number + 1)):
            case (1, _):
                return self.site_rounds.initial_calibration_count
            case (_, 1):
                return self.site_rounds.first_year_round_count
        return None

    def get_round_kind(self, round_number: int) -> int:
        """Return a number that is equal for rounds in which about the same units are eligible."""
        return self.site_rounds.get_round_kind(round_number) if self.settings.has_site_ledger else 0

    def get_released_hour(self, round_number: int) -> int:
        """Return the latest block end that has become eligible by `round_number`."""
        round_start = self.start_seconds + round_number * self.period_seconds
        return math.floor(round_start / 3600) - self.settings.import_delay_hours

    def list_cohorts(self, round_number: int) -> list[Cohort]:
        """Return the disjoint cohorts that are eligible in `round_number`."""
        return [
            cohort
            for charges in self.list_charges(round_number)
            for cohort in charges.select_cohorts(charges.is_eligible)
        ]

    def list_charges(self, round_number: int) -> list[Charges]:
        """Return what backlog and live blocks have spent, up to and including `round_number`."""
        bounds = [hour for each in self.exemptions for hour in (each.after_hour, each.last_hour)]
        hours = np.unique(np.clip([0, MAX_HOUR, *bounds], 0, self.start_hour))
        rounds = self.backlog_rounds
        groups = [("backlog", len(rounds), hours)]
        if self.settings.unit == "block":
            groups.append(
                ("live", self.live_round_count, self._split_live_hours(bounds, round_number))
            )
        charges = []
        for origin, round_count, hours in groups:
            previous, counts = self._count_latest_charges(hours[1:], round_number, round_count)
            charges.append(Charges(origin, round_count, hours, counts, counts > previous))
        return charges

    def _split_live_hours(self, bounds: list[int], round_number: int) -> NDArray[np.int64]:
        """Return the bounds of ranges of live blocks with equal charges.

        Between the `bounds` of exemptions a later block has no more charges than an earlier one,
        so only a range whose first and last block differ is split.
        """
        released_hour = self.get_released_hour(round_number)
        hours = np.unique(np.clip([0, released_hour, MAX_HOUR, *bounds], self.start_hour, MAX_HOUR))
        while True:
            first, last = (
                self._count_latest_charges(end_hours, round_number, self.live_round_count)
                for end_hours in (hours[:-1] + 1, hours[1:])
            )
            if not (is_mixed := (first != last).any(axis=0)).any():
                return hours
            hours = np.union1d(hours, (hours[:-1] + hours[1:])[is_mixed] // 2)

    def _count_latest_charges(
        self, end_hours: NDArray[np.int64], round_number: int, round_count: int
    ) -> NDArray[np.int64]:
        """Return two rows: each block's charges before `round_number`, and including it."""
        release_seconds = 3600 * (end_hours + self.settings.import_delay_hours)
        first_rounds = np.where(
            end_hours > self.start_hour,
            np.ceil((release_seconds - self.start_seconds) / self.period_seconds).astype(np.int64),
            self.settings.backlog_first_round,
        )
        counts = [
            self._count_charged_rounds(end_hours, first_rounds, last_round)
            for last_round in (round_number - 1, round_number)
        ]
        return np.stack(counts).clip(max=round_count)

    def _count_charged_rounds(
        self, end_hours: NDArray[np.int64], first_rounds: NDArray[np.int64], last_round: int
    ) -> NDArray[np.int64]:
        """Count, for each of the sorted `end_hours`, its rounds that have no exemption."""
        counts: NDArray[np.int64] = np.maximum(last_round + 1 - first_rounds, 0)
        for each in self.exemptions:
            span = slice(*np.searchsorted(end_hours, (each.after_hour, each.last_hour), "right"))
            starts = np.maximum(first_rounds[span], each.first_round)
            counts[span] -= np.maximum(min(each.last_round, last_round) + 1 - starts, 0)
        return counts

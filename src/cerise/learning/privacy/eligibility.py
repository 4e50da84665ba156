"""Which sites may be used in which round.

A site is charged for every round in which it is eligible. Its first round is in the ledger, and
`SiteRounds` gives the others.
"""

import hashlib
from collections.abc import Mapping, Sequence

import msgspec

from cerise.config.privacy import PrivacySettings
from cerise.learning.privacy.site_rounds import SiteRounds

SITE_ID_SIZE = 6
# The capacity of the ledger's encrypted copy, whose size must not depend on the sites.
MAX_SITE_COUNT = 16_384


def compute_site_id(privacy_id: str) -> str:
    """Return a site's hexadecimal key in the ledger. Sites with equal keys share their rounds."""
    return hashlib.blake2b(privacy_id.encode(), digest_size=SITE_ID_SIZE).hexdigest()


def find_root_key(parent_by_site: Mapping[str, str], key: str) -> str:
    """Return the one key that represents all that were merged with `key`."""
    while key in parent_by_site:
        key = parent_by_site[key]
    return key


def merge_keys(parent_by_site: dict[str, str], keys: Sequence[str]) -> None:
    """Give all of `keys` the root of the first."""
    for key in keys[1:]:
        parent, root = (find_root_key(parent_by_site, each) for each in (keys[0], key))
        if root != parent:
            parent_by_site[root] = parent


class PrivacySchedule(msgspec.Struct, frozen=True):
    """The privacy settings, and the alliance's clock: round 0 starts at `start_seconds`."""

    settings: PrivacySettings
    start_seconds: float
    period_seconds: float
    # By site ID. A site is entered before its first round.
    first_round_by_site: dict[str, int] = {}
    # The IDs of one site, as a union-find forest without its roots. It outlasts the registry.
    parent_by_site: dict[str, str] = {}
    # The latest round whose ledger a quorum of operators has recorded.
    confirmed_round: int = -1
    # Under a lifetime budget: the round from which this operator's sites join the common rounds.
    opt_in_round: int | None = None
    # Under unit = "block": the round from which readings train by site. No earlier one does.
    conversion_round: int | None = None
    # Only conversion.py reads these records of older ledgers.
    exemptions: tuple[dict[str, int], ...] = ()
    hours_by_site: dict[str, tuple[int, int, int]] = {}

    @property
    def site_rounds(self) -> SiteRounds:
        return SiteRounds(self.settings, self.period_seconds)

    @property
    def common_start_round(self) -> int | None:
        """The round from which this operator's sites join the common rounds, if they do."""
        if not self.settings.has_site_ledger:
            return None
        return self.opt_in_round if self.settings.has_lifetime_budget else 0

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

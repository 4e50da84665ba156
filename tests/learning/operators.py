"""An operator's history and ledger, whose rounds a test runs one by one."""

from pathlib import Path

import numpy as np

from cerise.learning.history.registration import confirm_series, load_first_rounds
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.accounts import Membership, SiteAccounts
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import sample_units
from tests.learning.builders import START_SECONDS, create_schedule

MONTH_HOURS = 30 * 24
MALO, MPAN, NMI, EAN = "41373559241", "1200023305967", "2001985732", "871687120052440179"


def create_month(name: str, month: int = 0, meter: int = 0) -> Series:
    """Return 30 days of one meter. Month 12 begins at the alliance's start."""
    values = np.random.default_rng([meter, month]).uniform(1, 9, MONTH_HOURS)
    start = START_SECONDS + 3600 * MONTH_HOURS * (month - 12)
    return Series(name, SeriesKind.LOAD, "kW", start, 3600, values)


class Operator:
    def __init__(self, directory: Path, schedule=None) -> None:
        self.directory, self.schedule = directory, schedule or create_schedule()
        self.store = HistoryStore(directory / DIRECTORY_NAME)
        self.round_number = 0
        self.start()

    def start(self, operator_id: str = "first") -> None:
        self.confirmation = LedgerConfirmation(True, 10**9)
        membership = Membership(operator_id)
        self.accounts = SiteAccounts(self.directory, self.schedule, self.confirmation, membership)

    def forward(self, *series_list: Series) -> None:
        self.store.append_series(series_list, replace_values=True, is_forwarded=True)

    def confirm(self, *names: str, privacy_id: str | None = None, **options: bool) -> None:
        confirm_series(self.store, dict.fromkeys(names, privacy_id), **options)

    def rename(self, old_name: str, new_name: str) -> None:
        self.store.rename_meter(old_name, new_name, load_first_rounds(self.store))

    def run_round(self, round_number: int | None = None) -> set[str]:
        """Charge that round or the next, and return the privacy IDs that are eligible in it."""
        self.round_number = self.round_number + 1 if round_number is None else round_number
        self.charged = charged = self.accounts.charge_round(self.round_number, SecureRandom())
        return {
            site.name
            for site in (charged.sites if charged.schedule else ())
            if sample_units(
                [site], charged.schedule, self.round_number, SecureRandom()
            ).eligible_count
        }

    def list_eligible(self) -> set[str]:
        """Run the round that enters new sites, and return the IDs that train in the next."""
        self.run_round()
        return self.run_round()

    def get_first_round(self, privacy_id: str) -> int | None:
        return load_first_rounds(self.store).get(compute_site_id(privacy_id))

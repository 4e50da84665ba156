"""Compares the stored meters with the ledger, which outlives a wiped or restored history."""

from dataclasses import dataclass

from cerise.errors import StorageError
from cerise.learning.history.meter_names import FORWARDED_NAME_PREFIX, MeterNames, is_forwarded_name
from cerise.learning.history.store import HistoryStore
from cerise.learning.privacy.eligibility import compute_site_id

# A lost series with a higher site number counts as an imported one, which is the safe side.
_SEARCHED_SITE_COUNT = 65_536


@dataclass(frozen=True)
class Membership:
    """`operator_id` differs between alliances, and when a company joins again."""

    operator_id: str = ""
    # Whether an operator has left the alliance. This one could be the same company.
    has_former_operator: bool = False


class NameReview:
    """Keeps names that may belong to a meter with a spent budget out of training."""

    def __init__(self, store: HistoryStore, membership: Membership) -> None:
        self._store = store
        self._membership = membership
        # Filled before the first round, because a later delay would depend on the data.
        names = (f"{FORWARDED_NAME_PREFIX}{number}" for number in range(_SEARCHED_SITE_COUNT))
        self._forwarded_ids = set(map(compute_site_id, names))

    def review_names(self, first_round_by_site: dict[str, int], round_number: int) -> None:
        """Update the unconfirmed names. Call it before `round_number` adds ledger entries."""
        try:
            # Nearly every round changes nothing, and must not wait for a long import.
            with self._store.open_meter_names("DEFERRED") as names:
                self._update_names(names, first_round_by_site, round_number)
        except StorageError:
            with self._store.open_meter_names("IMMEDIATE") as names:
                self._update_names(names, first_round_by_site, round_number)

    def _update_names(
        self, names: MeterNames, first_rounds: dict[str, int], round_number: int
    ) -> None:
        id_by_name = {key: compute_site_id(name) for key, name in names.get_ledger_names().items()}
        unknown_names = {name for name, key in id_by_name.items() if key not in first_rounds}
        # A name with an entry goes on with that entry's budget.
        names.mark_confirmed(names.list_unconfirmed() - unknown_names)
        spent_ids = {key for key, first in first_rounds.items() if first < round_number}
        operator_id, trained_by = self._membership.operator_id, names.get_trained_by()
        started_ids = {key for key, first in first_rounds.items() if first <= round_number}
        is_meter_lost = bool(started_ids - set(id_by_name.values()) - self._forwarded_ids)
        if trained_by != operator_id:
            # The company may have trained under another name, with a ledger that it did not copy.
            lacks_ledger = not first_rounds and (
                trained_by is not None or self._membership.has_former_operator
            )
            is_meter_lost |= lacks_ledger
            if spent_ids or lacks_ledger:
                # The store did not know of the training when these names were added.
                names.mark_unconfirmed(
                    name for name in unknown_names if is_meter_lost or not is_forwarded_name(name)
                )
            if started_ids or lacks_ledger:
                names.set_trained_by(operator_id)
        if is_meter_lost and not names.has_lost_meter():
            names.mark_unconfirmed(filter(is_forwarded_name, unknown_names))
            names.record_lost_meter()

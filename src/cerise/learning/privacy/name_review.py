"""Compares the stored meters with the ledger, which outlives a wiped or restored history."""

from dataclasses import dataclass

from cerise.errors import StorageError
from cerise.learning.history.meter_names import MeterNames, is_forwarded_name
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import HistoryStore
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.sampling import Span


@dataclass(frozen=True)
class Membership:
    """`operator_id` differs between alliances, and when a company joins again."""

    operator_id: str = ""
    # Whether an operator has left the alliance. This one could be the same company.
    has_former_operator: bool = False
    # Whether it was added after training was enabled. It could be any earlier operator.
    is_added: bool = False


class NameReview:
    """Keeps names that may belong to a meter with a spent budget out of training."""

    def __init__(self, store: HistoryStore, membership: Membership) -> None:
        self._store = store
        self._membership = membership
        self._conflict_by_name: dict[str, str] = {}

    def review_names(
        self, first_round_by_site: dict[str, int], round_number: int, can_register: bool
    ) -> set[str]:
        """Update the unconfirmed names. Call it before `round_number` adds ledger entries.

        Returns the stored names that had enough history to be reviewed. No other may enter it.
        Imported names are compared only if `can_register`, so that waiting ones delay no round.
        """
        sites = map(Span.from_summary, self._store.list_series(SeriesKind.LOAD))
        ready_names = {site.name for site in sites if site.has_start_history}
        try:
            # Nearly every round changes nothing, and must not wait for a long import.
            with self._store.open_meter_names("DEFERRED") as names:
                self._update_names(names, first_round_by_site, round_number)
                _review_ready_names(
                    names, first_round_by_site, ready_names, self._conflict_by_name, can_register
                )
        except StorageError:
            with self._store.open_meter_names("IMMEDIATE") as names:
                self._update_names(names, first_round_by_site, round_number)
                _review_ready_names(
                    names, first_round_by_site, ready_names, self._conflict_by_name, can_register
                )
        return ready_names

    def _update_names(
        self, names: MeterNames, first_rounds: dict[str, int], round_number: int
    ) -> None:
        id_by_name = {key: compute_site_id(name) for key, name in names.get_ledger_names().items()}
        lost_ids = first_rounds.keys() - id_by_name.values()
        for name, site_id in id_by_name.items():
            if site_id not in first_rounds and (own_id := compute_site_id(name)) in lost_ids:
                # It was renamed to its former name before the ledger was restored.
                names.set_ledger_name(name, name)
                id_by_name[name] = own_id
        unknown_names = {name for name, key in id_by_name.items() if key not in first_rounds}
        # A name with an entry goes on with that entry's budget.
        names.mark_confirmed(names.list_unconfirmed() - unknown_names)
        spent_ids = {key for key, first in first_rounds.items() if first < round_number}
        operator_id, trained_by = self._membership.operator_id, names.get_trained_by()
        started_ids = {key for key, first in first_rounds.items() if first <= round_number}
        is_meter_missing = not started_ids.issubset(id_by_name.values())
        if is_meter_missing and not names.has_missing_meter():
            names.mark_unconfirmed(
                filter(is_forwarded_name, unknown_names - names.list_confirmed())
            )
        names.set_missing_meter(is_meter_missing)
        if trained_by == operator_id:
            return
        if (
            trained_by is not None
            or self._membership.is_added
            or (self._membership.has_former_operator and not first_rounds)
        ):
            # The company may have trained under another name, and copied no ledger or an old one.
            names.mark_unconfirmed(unknown_names)
            names.record_lost_meter()
        elif not started_ids:
            return
        elif spent_ids:
            # The store did not know of the training when these names were added.
            names.mark_unconfirmed(
                name for name in unknown_names if is_meter_missing or not is_forwarded_name(name)
            )
        names.set_trained_by(operator_id)


def _review_ready_names(
    names: MeterNames,
    first_rounds: dict[str, int],
    ready_names: set[str],
    conflict_by_name: dict[str, str],
    can_register: bool,
) -> None:
    ledger_names = names.get_ledger_names()
    known_names = {
        key for key, name in ledger_names.items() if compute_site_id(name) in first_rounds
    }
    new_names = set(filter(is_forwarded_name, ready_names & ledger_names.keys())) - known_names
    names.review_overlap(new_names, known_names, conflict_by_name)
    imported_names = (ready_names & ledger_names.keys()) - known_names - new_names
    if imported_names and can_register:
        names.review_copies(imported_names, known_names)

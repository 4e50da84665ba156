"""Which stored loads may train, and under which name the privacy ledger knows each.

A new name may be an old meter, which would then spend a second budget. Such a name is
*unconfirmed*: it is stored but does not train. See journal/meter-names.md.
"""

import math
import re
import sqlite3
import time
from collections.abc import Callable, Collection, Iterable

from cerise.learning.history.overlap import REVIEW_SPAN_HOURS, list_disjoint_names, list_short_names

FORWARDED_NAME_PREFIX = "site-"
# Earlier releases lacked these tables, so each is created if missing.
SCHEMA = (
    # It also holds the two markers below.
    "CREATE TABLE IF NOT EXISTS unconfirmed (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS ledger_names (name TEXT PRIMARY KEY, ledger_name TEXT NOT NULL)",
    # Forwarded names that share no day with another meter, and names that `data confirm` settled.
    "CREATE TABLE IF NOT EXISTS disjoint (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS confirmed (name TEXT PRIMARY KEY)",
    # Names in `unconfirmed` that only a comparison put there, which a later import can revise.
    "CREATE TABLE IF NOT EXISTS indistinct (name TEXT PRIMARY KEY)",
    # Has one row once an operator has trained on the store.
    "CREATE TABLE IF NOT EXISTS trained_by (operator_id TEXT NOT NULL)",
)
# A meter that any forwarded one could be is gone for good, or until the ledger's are all stored.
_LOST_METER, _MISSING_METER = "", "\n"
_FORWARDED_NAME = re.compile(rf"{FORWARDED_NAME_PREFIX}(0|[1-9][0-9]*)")

FirstRoundLookup = Callable[[str], int | None]
"""Returns the first round of a ledger name, or None if the ledger has no entry for it."""


def is_forwarded_name(name: str) -> bool:
    return _FORWARDED_NAME.fullmatch(name) is not None


def _normalize_name(name: str) -> str:
    return " ".join(re.findall(r"[^\W_]+", name.casefold()))


class MeterNames:
    """Reads and changes the tables during one transaction of the history store."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection

    def get_ledger_names(self) -> dict[str, str]:
        """Return each load's name in the ledger, by its stored name. The values are distinct."""
        return dict(
            self._connection.execute(
                "SELECT name, coalesce(ledger_name, name) FROM series "
                "LEFT JOIN ledger_names USING (name) WHERE kind = 'load' ORDER BY series.rowid"
            )
        )

    def list_unconfirmed(self) -> set[str]:
        return self._list_stored("unconfirmed") | self._list_stored("disjoint")

    def list_confirmed(self) -> set[str]:
        return self._list_stored("confirmed")

    def list_short(self) -> list[set[str]]:
        """Return, for each of REVIEW_SPAN_HOURS, the loads that do not exceed it."""
        return [list_short_names(self._connection, hours) for hours in REVIEW_SPAN_HOURS]

    def get_trained_by(self) -> str | None:
        """Return the ID of the operator that has trained on the store, if one has."""
        row = self._connection.execute("SELECT operator_id FROM trained_by").fetchone()
        return None if row is None else str(row[0])

    def set_trained_by(self, operator_id: str) -> None:
        self._connection.execute("DELETE FROM trained_by")
        self._connection.execute("INSERT INTO trained_by VALUES (?)", (operator_id,))

    def mark_unconfirmed(self, names: Iterable[str]) -> None:
        names = list(names)
        self._delete_names(names, "indistinct")
        self._connection.executemany("INSERT OR IGNORE INTO unconfirmed VALUES (?)", zip(names))

    def mark_confirmed(self, names: Iterable[str]) -> None:
        self._delete_names(list(names), "unconfirmed", "disjoint", "indistinct")

    def record_confirmation(self, names: Collection[str]) -> None:
        """Record the administrator's statement that `names` are new meters."""
        self.mark_confirmed(names)
        self._connection.executemany("INSERT OR IGNORE INTO confirmed VALUES (?)", zip(names))

    def review_overlap(
        self, new_names: set[str], known_names: set[str], conflict_by_name: dict[str, str]
    ) -> None:
        """Make `new_names` unconfirmed while they share no day with some other meter.

        A meter that is given another site number stops under the old one. Writes only a change.
        `conflict_by_name` lasts between calls, so that a name that stays unconfirmed is compared
        with one meter, and not with all in every round.
        """
        new_names = new_names - self._list_stored("unconfirmed")
        confirmed = new_names & self.list_confirmed()
        new_names, known_names = new_names - confirmed, known_names | confirmed
        names_by_conflict: dict[str, list[str]] = {}
        for name in new_names:
            if (conflict := conflict_by_name.get(name, "")) in known_names:
                names_by_conflict.setdefault(conflict, []).append(name)
        names: set[str] = set()
        for conflict, group in names_by_conflict.items():
            current_conflicts: dict[str, str] = {}
            list_disjoint_names(self._connection, group, [conflict], current_conflicts)
            names.update(name for name in group if current_conflicts.get(name) == conflict)
        names.update(
            list_disjoint_names(self._connection, new_names - names, known_names, conflict_by_name)
        )
        previous = self._list_stored("disjoint")
        self._delete_names(previous - names, "disjoint")
        self._connection.executemany("INSERT INTO disjoint VALUES (?)", zip(names - previous))

    def review_copies(self, new_names: set[str], known_names: set[str]) -> None:
        """Make those `new_names` unconfirmed that are another load, shifted or in pulses.

        Call it before they enter the ledger: their common days may have followed the last
        `review_import`. Other conflicts are left to that, because 0.3.0 may have confirmed them.
        """
        new_names = new_names - self.list_unconfirmed() - self.list_confirmed()
        conflict_by_name: dict[str, str] = {}
        names = list_disjoint_names(self._connection, new_names, known_names, conflict_by_name)
        self.mark_unconfirmed(set(names) - conflict_by_name.keys())

    def has_lost_meter(self) -> bool:
        return self._has_marker(_LOST_METER) or self.has_missing_meter()

    def has_missing_meter(self) -> bool:
        return self._has_marker(_MISSING_METER)

    def record_lost_meter(self) -> None:
        """Make every later forwarded name unconfirmed."""
        self.mark_unconfirmed([_LOST_METER])

    def set_missing_meter(self, is_missing: bool) -> None:
        """Make new forwarded names unconfirmed while `is_missing`. Writes only a change."""
        if is_missing != self.has_missing_meter():
            (self.mark_unconfirmed if is_missing else self.mark_confirmed)([_MISSING_METER])

    def record_additions(self, previous: dict[str, str], is_forwarded: bool) -> None:
        """Review the loads that were added since `get_ledger_names` returned `previous`."""
        new_names = [name for name in self.get_ledger_names() if name not in previous]
        if not new_names:
            return
        forwarded_flags = set(map(is_forwarded_name, previous))
        if is_forwarded:
            # Site tokens are distinct, so only an imported or lost meter can be the same one.
            # `review_overlap` finds a renumbered site, once it has enough readings to compare.
            is_uncertain = False in forwarded_flags or self.has_lost_meter()
        else:
            is_uncertain = self.get_trained_by() is not None
        spellings, used_ledger_names = set(map(_normalize_name, previous)), set(previous.values())
        for name in new_names:
            is_other_source = (not is_forwarded_name(name)) in forwarded_flags
            if is_uncertain or is_other_source or _normalize_name(name) in spellings:
                self.mark_unconfirmed([name])
            spellings.add(_normalize_name(name))
            if name in used_ledger_names:
                # A renamed series has taken this name's entry with it.
                self.set_ledger_name(name, f"{name}\n{time.time_ns()}")
                self.mark_unconfirmed([name])

    def review_import(
        self, previous_names: Collection[str], short_name_sets: list[set[str]]
    ) -> None:
        """Compare the loads of an import with the stored ones, after `record_additions`.

        The arguments are the loads before the import, and what `list_short` returned then.
        A load is compared when it is new, and again when it exceeds one of REVIEW_SPAN_HOURS.
        Before the first training, the latter also reviews the names that a comparison has excluded.
        """
        has_trained = self.get_trained_by() is not None
        accepted = self.get_ledger_names().keys() - self.list_unconfirmed()
        revocable_names = accepted - self.list_confirmed()
        short_names = short_name_sets[0] & revocable_names
        grown_names = {
            name
            for before, after in zip(short_name_sets, self.list_short(), strict=True)
            for name in before - after
        }
        new_names = accepted.difference(previous_names) | (grown_names & revocable_names)
        if grown_names and not has_trained:
            new_names |= self._list_stored("indistinct")
        names = list_disjoint_names(self._connection, new_names, accepted - new_names)
        if len(names) > 1 and not has_trained and short_names - new_names:
            # A load that is too short to train has no budget yet, and few readings to compare.
            new_names |= short_names
            alternative = list_disjoint_names(self._connection, new_names, accepted - new_names)
            names = min(names, alternative, key=len)
        self.mark_confirmed(new_names)
        self.mark_unconfirmed(names)
        self._connection.executemany("INSERT INTO indistinct VALUES (?)", zip(names))

    def record_removal(self, names: Collection[str]) -> None:
        """Call this before the series `names` are deleted."""
        meter_names = self.get_ledger_names().keys() & names
        has_trained = self.get_trained_by() is not None
        if any(has_trained or not is_forwarded_name(name) for name in meter_names):
            self.record_lost_meter()
        if meter_names:
            # The removed load may be the one that these names could not be told from.
            self._connection.execute("DELETE FROM indistinct")
        self._forget_names(names)

    def record_rename(
        self, old_name: str, new_name: str, get_first_round: FirstRoundLookup
    ) -> None:
        """Call this before the load moves. It keeps the ledger name that has spent the most."""
        ledger_names, unconfirmed = self.get_ledger_names(), self.list_unconfirmed()

        def rank_name(name: str) -> tuple[float, bool, bool]:
            first_round = get_first_round(ledger_names.get(name, name))
            start = math.inf if first_round is None else first_round
            return start, name not in ledger_names, name in unconfirmed

        # A removed or lost name counts too, unless a renamed series has taken its entry.
        taken_names = set(ledger_names.values()) - ledger_names.keys()
        kept_name = min(
            (name for name in (old_name, new_name) if name not in taken_names), key=rank_name
        )
        is_confirmed = kept_name in self.list_confirmed()
        self._forget_names([old_name, new_name])
        self.set_ledger_name(new_name, ledger_names.get(kept_name, kept_name))
        if kept_name in unconfirmed:
            self.mark_unconfirmed([new_name])
        elif is_confirmed:
            self.record_confirmation([new_name])

    def set_ledger_name(self, name: str, ledger_name: str) -> None:
        """`ledger_name` must not be that of another stored load."""
        statement = "INSERT OR REPLACE INTO ledger_names VALUES (?, ?)"
        self._connection.execute(statement, (name, ledger_name))

    def _has_marker(self, marker: str) -> bool:
        query = "SELECT 1 FROM unconfirmed WHERE name = ?"
        return self._connection.execute(query, (marker,)).fetchone() is not None

    def _forget_names(self, names: Collection[str]) -> None:
        self._delete_names(
            names, "unconfirmed", "disjoint", "indistinct", "confirmed", "ledger_names"
        )

    def _list_stored(self, table: str) -> set[str]:
        rows = self._connection.execute(f"SELECT name FROM {table} JOIN series USING (name)")
        return {name for (name,) in rows}

    def _delete_names(self, names: Collection[str], *tables: str) -> None:
        for table in tables:
            self._connection.executemany(f"DELETE FROM {table} WHERE name = ?", zip(names))

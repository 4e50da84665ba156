"""Which privacy budget each load spends. An unregistered load never trains.

Only an administrator's commands change it. See journal/privacy-ids.md.
"""

import math
import sqlite3
from collections.abc import Collection, Mapping

import msgspec

from cerise.errors import InputError
from cerise.learning.history.privacy_ids import is_metering_point_id
from cerise.learning.privacy.eligibility import MAX_SITE_COUNT, compute_site_id

DEFAULT_SITE_CAPACITY = 1024
# An older store lacks these tables, so each is created if missing.
SCHEMA = (
    "CREATE TABLE IF NOT EXISTS registry (content BLOB NOT NULL)",
    # Has one row once an operator has trained on the store.
    "CREATE TABLE IF NOT EXISTS trained_by (operator_id TEXT NOT NULL)",
    # Release 0.4.0 trains each load that is in neither of the first two, under its ledger name.
    "CREATE TABLE IF NOT EXISTS unconfirmed (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS disjoint (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS confirmed (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS indistinct (name TEXT PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS ledger_names (name TEXT PRIMARY KEY, ledger_name TEXT NOT NULL)",
)
# Release 0.4.0 admits a forwarded site only after a comparison at 30 days, or a confirmation.
_UNREVIEWED_NAMES = """SELECT name FROM series WHERE name GLOB 'site-[0-9]*' AND kind = 'load'
    AND ("end" + 3599) / 3600 - first_start / 3600 < 720 AND name NOT IN confirmed
    AND EXISTS (SELECT * FROM trained_by)"""

FirstRounds = Mapping[str, int]
"""The ledger's entries, by `compute_site_id`."""


class Site(msgspec.Struct):
    """One privacy budget. A name in `series_names` may have no readings yet."""

    privacy_id: str
    # Every ID that it has had. They share the earliest entry, which the first one has.
    ledger_names: list[str]
    series_names: list[str] = []
    # Whether it keeps a new budget if the ledger turns out to have entries of unknown meters.
    is_declared_new: bool = True


class _Content(msgspec.Struct):
    sites: list[Site] = []
    site_capacity: int = DEFAULT_SITE_CAPACITY
    # By the ledger key of each ID of a removed site: the key of its metering-point ID, or "".
    removed_keys: dict[str, str] = {}
    may_have_rejoined: bool = False
    # The IDs of each budget in the last round that had a current ledger.
    charged_id_groups: list[list[str]] = []


def exclude_unreviewed_names(connection: sqlite3.Connection) -> None:
    """Call this before loads grow, or a `Registry` would adopt these once they have 30 days."""
    connection.execute(f"INSERT OR IGNORE INTO unconfirmed {_UNREVIEWED_NAMES}")


class Registry:
    """The registry during one transaction of the history store. `save` stores its changes."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        row = connection.execute("SELECT content FROM registry").fetchone()
        self._content = _Content() if row is None else msgspec.json.decode(row[0], type=_Content)
        self._site_by_id = {key: site for site in self._content.sites for key in site.ledger_names}
        self._site_by_name = {key: site for site in self.sites for key in site.series_names}
        # This migrates an older store, and adopts what 0.4.0 did after an operator went back.
        for name, ledger_name in connection.execute(
            "SELECT name, coalesce(ledger_name, name) FROM series LEFT JOIN ledger_names USING "
            "(name) WHERE kind = 'load' AND name NOT IN unconfirmed AND name NOT IN disjoint "
            f"AND name NOT IN ({_UNREVIEWED_NAMES})"
        ):
            site = self._site_by_name.get(name)
            self._link_name(name, ledger_name)
            if site is not None:
                self._site_by_name[name].privacy_id = site.privacy_id
        self._site_count = len(self.sites)
        if self._site_count > self.site_capacity:
            step_count = math.ceil(self._site_count / DEFAULT_SITE_CAPACITY)
            self._content.site_capacity = min(step_count * DEFAULT_SITE_CAPACITY, MAX_SITE_COUNT)

    @property
    def sites(self) -> list[Site]:
        """The budgets, in the order of their registration."""
        return [site for site in self._content.sites if site.series_names]

    @property
    def site_capacity(self) -> int:
        """The most IDs that can be registered. It sets the work of a round."""
        return self._content.site_capacity

    def set_site_capacity(self, site_capacity: int) -> None:
        if not (minimum := max(len(self.sites), 1)) <= site_capacity <= MAX_SITE_COUNT:
            raise InputError(
                f"site_capacity={site_capacity} must be from {minimum} to {MAX_SITE_COUNT}"
            )
        self._content.site_capacity = site_capacity

    @property
    def may_have_rejoined(self) -> bool:
        """Whether any meter may have an entry in the ledger of another operator."""
        return self._content.may_have_rejoined

    def record_possible_rejoin(self) -> None:
        self._content.may_have_rejoined = True

    @property
    def charged_id_groups(self) -> list[list[str]]:
        """The IDs of each budget that a current ledger showed to be distinct from the others."""
        return self._content.charged_id_groups

    def set_charged_id_groups(self, groups: list[list[str]]) -> None:
        self._content.charged_id_groups = groups

    def get_privacy_id(self, name: str) -> str | None:
        return site.privacy_id if (site := self._site_by_name.get(name)) else None

    def has_budget(self, privacy_id: str, first_rounds: FirstRounds) -> bool:
        """Return whether `privacy_id` is registered, or has a ledger entry."""
        return privacy_id in self._site_by_id or compute_site_id(privacy_id) in first_rounds

    def list_ledger_names(self, site: Site, first_rounds: FirstRounds) -> list[str]:
        """Return the site's IDs, and the names of its series that have an entry of no site."""
        return site.ledger_names + [
            name
            for name in site.series_names
            if name not in self._site_by_id and compute_site_id(name) in first_rounds
        ]

    def select_unassigned_entries(self, first_rounds: FirstRounds) -> set[str]:
        """Return the ledger keys of no registered ID or series."""
        return first_rounds.keys() - map(compute_site_id, (*self._site_by_id, *self._site_by_name))

    def list_doubtful_sites(self, first_rounds: FirstRounds, is_foreign: bool) -> list[Site]:
        """Return the sites without an entry that may have spent a budget under another.

        A command that ran on an old or empty disk could not see the ledger's entries.
        `is_foreign` says that another operator has trained on this history.
        """
        unknown_keys = self.select_unassigned_entries(first_rounds) - {*self._content.removed_keys}
        needs_declaration = bool(unknown_keys) or self.may_have_rejoined
        return [
            site
            for site in self.sites
            if (is_foreign or (needs_declaration and not site.is_declared_new))
            and first_rounds.keys().isdisjoint(
                map(compute_site_id, self.list_ledger_names(site, first_rounds))
            )
        ]

    def has_only_metering_point_ids(self, first_rounds: FirstRounds) -> bool:
        """Return whether a metering-point ID without a budget is certainly another meter."""
        if self.may_have_rejoined:
            return False
        removed_keys = map(
            self._content.removed_keys.get, self.select_unassigned_entries(first_rounds)
        )
        return all(key in first_rounds for key in removed_keys) and all(
            is_metering_point_id(site.privacy_id) for site in self.sites
        )

    def release_reserved_names(self, id_by_name: Mapping[str, str]) -> None:
        """Unregister the names without readings that get another site's ID, or a new one."""
        self.remove_series(
            [
                name
                for name in id_by_name.keys() - self._list_loads()
                if self._site_by_name.get(name) is not self._site_by_id.get(id_by_name[name])
            ]
        )

    def register_series(
        self, id_by_name: Mapping[str, str], first_rounds: FirstRounds, is_new: bool = True
    ) -> None:
        """Assign the IDs. A name that is already registered takes its budget along."""
        previous_id_count = len(self._site_by_id)
        if not is_new:
            # This command cannot tell its meters from a removed one whose entry it does not see.
            items = self._content.removed_keys.items()
            self._content.removed_keys = {key: each for key, each in items if key in first_rounds}
        for name, privacy_id in id_by_name.items():
            is_added = name not in self._site_by_name and privacy_id not in self._site_by_id
            self._link_name(name, privacy_id)
            site = self._site_by_name[name]
            site.privacy_id = privacy_id
            site.is_declared_new = is_new or (site.is_declared_new and not is_added)
            self._sort_ledger_names(site, first_rounds)
        if (count := len(self.sites)) > max(self.site_capacity, self._site_count):
            raise InputError(
                f"{count} privacy IDs exceed site_capacity={self.site_capacity}; raise it, to at "
                f"most {MAX_SITE_COUNT}, with `cerise data capacity N`"
            )
        count = len(first_rounds.keys() | map(compute_site_id, self._site_by_id))
        if count > MAX_SITE_COUNT and len(self._site_by_id) > previous_id_count:
            raise InputError(
                f"the ledger holds {MAX_SITE_COUNT} privacy IDs, including former and removed "
                f"ones, and would need {count}; register fewer"
            )

    def rename_series(self, old_name: str, new_name: str, first_rounds: FirstRounds) -> None:
        """Give `new_name` one budget for both names, either of which may be only in the ledger."""
        for name in (new_name, old_name):
            if site := self._site_by_name.get(name):
                self._link_name(new_name, site.privacy_id)
            elif name not in self._site_by_id and compute_site_id(name) in first_rounds:
                self._link_name(new_name, name)
        if site := self._site_by_name.get(new_name):
            self._sort_ledger_names(site, first_rounds)
            site.privacy_id = max(
                site.privacy_id, *site.ledger_names[::-1], key=is_metering_point_id
            )
        self.remove_series([old_name])

    def remove_series(self, names: Collection[str]) -> None:
        """Unregister `names`. An ID without any other series stays only in the ledger."""
        for name in self._site_by_name.keys() & names:
            site = self._site_by_name.pop(name)
            site.series_names.remove(name)
            if not site.series_names:
                is_metering_point = is_metering_point_id(site.privacy_id)
                key = compute_site_id(site.privacy_id) if is_metering_point else ""
                for privacy_id in site.ledger_names:
                    del self._site_by_id[privacy_id]
                    self._content.removed_keys[compute_site_id(privacy_id)] = key

    def save(self) -> None:
        """Store the registry. Call it after any change of it, or of the set of loads."""
        self._content.sites = self.sites
        loads = self._list_loads()
        # Release 0.4.0 samples each series by itself, so it may train only one of a site's.
        name_by_ledger_name = {
            site.ledger_names[0]: name for name in loads if (site := self._site_by_name.get(name))
        }
        excluded_names = set(loads).difference(name_by_ledger_name.values())
        # It would also train an unconfirmed name that has a ledger entry.
        ledger_names = {name: f"{name}\n" for name in excluded_names & self._site_by_id.keys()}
        ledger_names |= {name: key for key, name in name_by_ledger_name.items()}
        for table in ("registry", "disjoint", "confirmed", "indistinct", "ledger_names"):
            self._connection.execute(f"DELETE FROM {table}")
        # Its two rows with a blank name record that a meter was removed or lost.
        self._connection.execute("DELETE FROM unconfirmed WHERE name NOT IN ('', char(10))")
        insert_rows = self._connection.executemany
        insert_rows("INSERT INTO registry VALUES (?)", [(msgspec.json.encode(self._content),)])
        insert_rows("INSERT OR IGNORE INTO unconfirmed VALUES (?)", zip(excluded_names))
        insert_rows("INSERT INTO confirmed VALUES (?)", zip(name_by_ledger_name.values()))
        insert_rows("INSERT INTO ledger_names VALUES (?, ?)", ledger_names.items())

    def _list_loads(self) -> list[str]:
        """Return the stored loads, that with the latest reading last."""
        query = "SELECT name FROM series WHERE kind = 'load' ORDER BY \"end\", name"
        return [name for (name,) in self._connection.execute(query)]

    def _link_name(self, name: str, privacy_id: str) -> None:
        """Put `name` and `privacy_id` into one site. Sites only merge, so no budget is refunded."""
        own, site = self._site_by_name.get(name), self._site_by_id.get(privacy_id)
        if site is None:
            site = self._site_by_id[privacy_id] = own or Site(privacy_id, [])
            site.ledger_names.append(privacy_id)
            if own is None:
                self._content.sites.append(site)
        if own is None:
            site.series_names.append(name)
            self._site_by_name[name] = site
        elif own is not site:
            self._site_by_id |= dict.fromkeys(own.ledger_names, site)
            self._site_by_name |= dict.fromkeys(own.series_names, site)
            site.ledger_names += own.ledger_names
            site.series_names += own.series_names
            own.series_names = []

    def _sort_ledger_names(self, site: Site, first_rounds: FirstRounds) -> None:
        site.ledger_names = sorted(
            self.list_ledger_names(site, first_rounds),
            key=lambda name: first_rounds.get(compute_site_id(name), math.inf),
        )
        self._site_by_id |= dict.fromkeys(site.ledger_names, site)

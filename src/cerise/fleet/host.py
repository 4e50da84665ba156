"""Runs a SiteDaemon for each site of a shard, and restarts it as a service manager would."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable
from typing import NamedTuple

import structlog

from cerise.concurrency import ChangeSignal, cancel_tasks, run_all, run_until_first
from cerise.config.alliance import load_alliance
from cerise.errors import CeriseError, InputError
from cerise.fleet.directory import FleetDirectory, get_fleet_region
from cerise.identity.principal import format_site_token
from cerise.paths import path_exists
from cerise.site.daemon import FleetMembership, SiteDaemon
from cerise.site.directory import SiteDirectory
from cerise.site.pacing import SPACING_SECONDS, Pacer
from cerise.site.setpoints import Decision
from cerise.site.solver_thread import defer_solves
from cerise.site.token_renewer import TokenRenewer
from cerise.site.view import AllianceView

# How often it looks for new sites, and restarts a site that has failed.
_POLL_SECONDS = 5.0
_SETTINGS_POLL_SECONDS = 1.0
_MAX_OFFSET_SECONDS = 60.0
_MAX_CONCURRENT_DECISION_COUNT = 32
# The starts that a long event loop iteration has delayed by up to this time follow at once.
_MAX_START_LAG_SECONDS = 8 * SPACING_SECONDS
# It covers the next iteration of a loop that is behind with its starts or changes.
_SOLVER_DEFERRAL_SECONDS = 2.0
_logger = structlog.get_logger(__name__)


class Shard(NamedTuple):
    """One of `total_count` disjoint parts of a fleet's sites."""

    number: int
    total_count: int


def get_shard_index(site_index: int, shard_count: int) -> int:
    return site_index % shard_count


class FleetHost:
    """A site that fails, or whose files are invalid, stops no other.

    Each host of a fleet renews the token at its own random time, and adopts the others' successors.
    """

    def __init__(
        self, directory: FleetDirectory, on_decision: Callable[[int, Decision], None], shard: Shard
    ) -> None:
        self.directory = directory
        self._shard = shard
        self._on_decision = on_decision
        self._view = AllianceView(load_alliance(directory.path), directory.store_manifest)
        self._token = directory.load_token()
        self._token_change = ChangeSignal()
        get_fleet_region(self._view.alliance, self._token)
        self.renewer = TokenRenewer(
            self._view, directory, self._token, self._get_time_seconds, self._replace_token
        )
        # By site index: the running daemons, and why each other site does not run.
        self.daemons: dict[int, SiteDaemon] = {}
        self.errors: dict[int, str] = {}
        self._pacer = Pacer()
        self._change_slots = asyncio.Semaphore(_MAX_CONCURRENT_DECISION_COUNT)
        self._tasks: dict[int, asyncio.Task[None]] = {}

    async def run(self) -> None:
        """Run every site until cancelled."""
        try:
            await run_until_first(self.renewer.run(), self._start_sites())
        finally:
            await cancel_tasks(list(self._tasks.values()))

    async def decide_once(self) -> None:
        """Decide every site's next interval now. `errors` then has the sites that failed."""
        slots = asyncio.Semaphore(_MAX_CONCURRENT_DECISION_COUNT)

        async def decide_site(site_index: int) -> None:
            async with slots:
                await self._run_site(site_index, is_single=True)

        await run_all(*map(decide_site, self._list_site_indexes()))

    def _list_site_indexes(self) -> list[int]:
        number, count = self._shard
        indexes = self.directory.list_site_indexes()
        return [index for index in indexes if get_shard_index(index, count) == number]

    async def _start_sites(self) -> None:
        while True:
            site_indexes = self._list_site_indexes()
            self.errors = {
                index: self.errors.get(index, "it is starting")
                for index in site_indexes
                if index not in self.daemons
            }
            await self._start_tasks(
                [x for x in site_indexes if x not in self._tasks or self._tasks[x].done()]
            )
            await asyncio.sleep(_POLL_SECONDS)

    async def _start_tasks(self, site_indexes: list[int]) -> None:
        """Start the sites SPACING_SECONDS apart on average, however long a loop iteration takes."""
        next_start_time = time.monotonic()
        for index in site_indexes:
            self._tasks[index] = asyncio.create_task(self._run_site(index, is_single=False))
            now = time.monotonic()
            if next_start_time < now - _MAX_START_LAG_SECONDS:
                next_start_time = now - _MAX_START_LAG_SECONDS
                if len(site_indexes) > _MAX_CONCURRENT_DECISION_COUNT:
                    # A site has no new setpoints until it starts.
                    defer_solves(_SOLVER_DEFERRAL_SECONDS)
            next_start_time += SPACING_SECONDS
            if next_start_time > now:
                await asyncio.sleep(next_start_time - now)

    async def _run_site(self, site_index: int, is_single: bool) -> None:
        structlog.contextvars.bind_contextvars(site=site_index)
        try:
            self.renewer.principal.select_site(str(site_index))
            directory = self.directory.get_site_directory(site_index)
            await self._run_daemon(site_index, directory, is_single)
            while not is_single and path_exists(directory.settings_path):
                await self._run_daemon(site_index, directory, is_single)
            if not is_single:
                self.errors[site_index] = "its site.toml is missing"
        except Exception as error:
            reason = str(error) or type(error).__name__
            if reason != self.errors.get(site_index):
                is_expected = isinstance(error, CeriseError | OSError)
                _logger.error("site_stopped", reason=reason, exc_info=not is_expected)
            self.errors[site_index] = reason
        finally:
            self.daemons.pop(site_index, None)
            self._pacer.remove_site(site_index)

    async def _run_daemon(self, site_index: int, directory: SiteDirectory, is_single: bool) -> None:
        """Run the site for one decision with `is_single`, or else until it needs a restart."""
        membership = FleetMembership(
            self._view,
            format_site_token(self._token, site_index),
            self.renewer,
            self._get_offset_seconds(site_index),
            self._pacer,
            site_index,
        )
        daemon = self.daemons[site_index] = SiteDaemon(directory, None, membership)
        self.errors.pop(site_index, None)
        await run_until_first(
            daemon.run(functools.partial(self._on_decision, site_index), is_single=is_single),
            self._follow_token(daemon, site_index, self._token),
            *(() if is_single else [self._follow_settings(daemon)]),
        )

    async def _follow_settings(self, daemon: SiteDaemon) -> None:
        """Pass on each valid `site.toml` that two polls in a row have seen.

        Return once it is gone, or needs a new daemon.
        """
        path = daemon.directory.settings_path
        checked_time_ns = previous_time_ns = 0
        with contextlib.suppress(FileNotFoundError):
            while True:
                time_ns = path.stat().st_mtime_ns
                if checked_time_ns != time_ns == previous_time_ns:
                    checked_time_ns = time_ns
                    try:
                        if not await self._try_update_settings(daemon):
                            return
                    except InputError as error:
                        _logger.error("settings_not_updated", reason=str(error))
                previous_time_ns, is_changed = time_ns, time_ns != checked_time_ns
                await asyncio.sleep(_SETTINGS_POLL_SECONDS / (4 if is_changed else 1))

    async def _try_update_settings(self, daemon: SiteDaemon) -> bool:
        """Only a few sites change in each event loop iteration. The others keep running."""
        if (settings := daemon.directory.load_site_settings()) == daemon.settings:
            return True
        if self._change_slots.locked():
            # The sites that wait for a slot may exceed their new caps.
            defer_solves(_SOLVER_DEFERRAL_SECONDS)
        async with self._change_slots:
            await asyncio.sleep(0)
        return daemon.try_replace_settings(settings)

    def _get_time_seconds(self) -> float:
        """Return the time by one site, which also knows the operator's clock."""
        daemon = next(iter(self.daemons.values()), None)
        return time.time() if daemon is None else daemon.site.follower.guard.get_time_seconds()

    async def _replace_token(self, token: str) -> None:
        self._token = token
        self._token_change.notify_waiters()

    async def _follow_token(self, daemon: SiteDaemon, site_index: int, token: str) -> None:
        """Give `daemon` each successor of the fleet's `token`."""
        while True:
            while self._token == token:
                await self._token_change.wait_for_change()
            await asyncio.sleep(self._get_offset_seconds(site_index))
            token = self._token
            await daemon.replace_token(format_site_token(token, site_index))

    def _get_offset_seconds(self, site_index: int) -> float:
        rank = site_index - self.renewer.principal.site_index
        return rank * SPACING_SECONDS / self._shard.total_count % _MAX_OFFSET_SECONDS

"""Many sites in one process, against a running cluster.

Simulated time runs faster than real time, one day after another. Each day begins at the next real
hour, so its shifts are real bookings of future capacity. Model age follows the real clock.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from cerise.concurrency import map_concurrently
from cerise.config.alliance import Alliance, load_alliance
from cerise.errors import InputError
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.tokens import TokenRole, issue_token
from cerise.paths import path_exists
from cerise.site.setpoints import Decision
from cerise.site.simulated_site import DAY_SECONDS, Audit, Market, SimulatedSite, create_settings
from cerise.site.view import AllianceView

# Far above the indexes of real sites, whose revocations a simulated site must not acknowledge.
FIRST_SITE_INDEX = 16_000_000
MAX_SITE_COUNT = 100_000
# More would delay answers that wait for the event loop while other sites plan.
_CONCURRENT_DECISION_COUNT = 16


@dataclass(frozen=True)
class SiteIdentity:
    """A simulated site's name, which also seeds its generated meter, and its token."""

    name: str
    token: str


class SimulationReport(msgspec.Struct, frozen=True):
    """Totals so far. `saving` is in EUR, against running every job at home at its release."""

    site_count: int
    simulated_hours: float
    decision_count: int
    fallback_decision_count: int
    # Sites whose last decision used the local policy.
    fallback_site_count: int
    decision_counts_by_model_age: dict[int, int]
    highest_model_version: int | None
    # By status. A revoked shift also counts as accepted.
    shift_counts: dict[str, int]
    remote_kwh: float
    cost: float
    saving: float
    violations: dict[str, int]
    violation_count: int


def issue_identities(
    cluster_directory: Path, alliance: Alliance, site_numbers: Iterable[int]
) -> Iterator[SiteIdentity]:
    """Deal the sites in turn to the operators whose signing keys are in `cluster_directory`."""
    operators = alliance.topology.operators
    keys = {}
    for index, operator in enumerate(operators):
        path = find_signing_key_path(cluster_directory, alliance, index)
        if operator.active and path_exists(path):
            key = load_signing_key(path)
            if key.public_key().public_bytes_raw() == alliance.operator_public_keys[index]:
                keys[index] = key
    if not keys:
        raise InputError(
            f"{cluster_directory} holds no operator's signing key; pass the directory that "
            "`cerise init` created, or an operator's node directory"
        )
    for site_number in site_numbers:
        local_number, position = divmod(site_number, len(keys))
        index = list(keys)[position]
        token = issue_token(
            alliance,
            keys[index],
            operator_index=index,
            role=TokenRole.SITE,
            site_index=FIRST_SITE_INDEX + local_number,
            lifetime_seconds=7 * DAY_SECONDS,
        )
        yield SiteIdentity(f"{operators[index].name} site {local_number}", token)


class SiteSimulator:
    """Runs `site_count` sites. Every `step_seconds`, each decides one interval.

    `on_decision` gets each site's name and decision. `get_report` may be called at any time.
    `lead_hours`, at most 23, moves each simulated day further into the future.
    """

    def __init__(
        self,
        cluster_directory: Path,
        site_count: int,
        *,
        power_cap_kw: float = 2000.0,
        interval_minutes: int = 60,
        step_seconds: float = 2.0,
        lead_hours: int = 0,
        on_decision: Callable[[str, Decision], None] = lambda _name, _decision: None,
    ) -> None:
        if not 1 <= site_count <= MAX_SITE_COUNT:
            raise InputError(f"site_count={site_count} is out of range; use 1 to {MAX_SITE_COUNT}")
        self._view = AllianceView(load_alliance(cluster_directory), keeps_model_file=False)
        alliance = self._view.alliance
        self._identities = list(issue_identities(cluster_directory, alliance, range(site_count)))
        # Adding the site's number within its operator gives every operator each kind of site.
        operator_count = len({identity.name.rpartition(" ")[0] for identity in self._identities})
        self._settings = [
            create_settings(sum(divmod(number, operator_count)), power_cap_kw, interval_minutes)
            for number in range(site_count)
        ]
        self._interval_seconds = 60 * interval_minutes
        self._step_seconds = step_seconds
        self._lead_hours = lead_hours
        self._on_decision = on_decision
        self._audit = Audit()
        self._age_counts: Counter[int | None] = Counter()
        self._fallback_names: set[str] = set()

    async def run(self, stop_event: asyncio.Event) -> None:
        """Simulate until `stop_event` is set, then cancel the shifts."""
        # The products are small, and idle BLAS threads would spin on the cluster's cores.
        with threadpool_limits(1):
            while not stop_event.is_set():
                await self._run_day(stop_event)

    def get_report(self) -> SimulationReport:
        """Return the totals so far."""
        audit, step_count = self._audit, self._age_counts.total() // len(self._identities)
        return SimulationReport(
            site_count=len(self._identities),
            simulated_hours=step_count * self._interval_seconds / 3600,
            decision_count=self._age_counts.total(),
            fallback_decision_count=self._age_counts[None],
            fallback_site_count=len(self._fallback_names),
            decision_counts_by_model_age=dict(
                sorted((age, count) for age, count in self._age_counts.items() if age is not None)
            ),
            highest_model_version=max(audit.highest_versions.values(), default=None),
            shift_counts=dict(audit.shift_counts),
            remote_kwh=round(audit.remote_kwh, 1),
            cost=round(audit.cost, 2),
            saving=round(audit.baseline_cost - audit.cost, 2),
            violations=dict(audit.violations),
            violation_count=sum(audit.violations.values()),
        )

    async def _run_day(self, stop_event: asyncio.Event) -> None:
        interval_seconds = self._interval_seconds
        regions = tuple(region.name for region in self._view.alliance.topology.regions)
        market = Market(
            (math.ceil(time.time() / 3600) + self._lead_hours) * 3600, interval_seconds, regions
        )
        async with contextlib.AsyncExitStack() as stack:
            sites = []
            for identity, settings in zip(self._identities, self._settings, strict=True):
                site = SimulatedSite(
                    identity.name, self._view, identity.token, settings, market, self._audit
                )
                await stack.enter_async_context(site.site)
                sites.append(site)
            next_step_seconds = time.monotonic() + self._step_seconds
            for start in range(market.start, market.start + DAY_SECONDS, interval_seconds):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(max(next_step_seconds - time.monotonic(), 0)):
                        await stop_event.wait()
                if stop_event.is_set():
                    break
                next_step_seconds = time.monotonic() + self._step_seconds
                await self._run_step(sites, start, stop_event)
            await map_concurrently(SimulatedSite.shut_down, sites, len(sites))

    async def _run_step(
        self, sites: list[SimulatedSite], start: int, stop_event: asyncio.Event
    ) -> None:
        async def decide_interval(site: SimulatedSite) -> None:
            if stop_event.is_set():
                return
            decision = await site.decide_interval(start)
            site.settle_interval()
            self._age_counts[decision.model_age_rounds] += 1
            if decision.model_version is None:
                self._fallback_names.add(site.name)
            else:
                self._fallback_names.discard(site.name)
            self._on_decision(site.name, decision)

        await map_concurrently(decide_interval, sites, _CONCURRENT_DECISION_COUNT)

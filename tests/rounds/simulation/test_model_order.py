"""A site with an old disk never goes back to a lower version, whatever two clocks show."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from cerise.identity.tokens import TokenRole
from cerise.learning.forecast import Policy
from cerise.rounds.aggregator.server import CallDispatcher
from cerise.rounds.distribution.protocol import AnnouncementDocument
from cerise.rounds.distribution.server import ModelServer
from cerise.rounds.operator import process
from cerise.rounds.roster import create_roster
from cerise.rounds.schedule import create_schedule
from cerise.site.clock import Clocks
from cerise.site.freshness import FreshnessGuard, Model
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.test_model_recovery import disable_history_checks, wait_for_publication


class RecordedModelServer(ModelServer):
    """The product's server without its listener."""

    async def run(self):
        asyncio.get_running_loop().machine.model_server = self
        await asyncio.Future()


def select_version(alliance, operator):
    """Start a site with an empty disk, the clock of `operator` and no gateway. Poll once."""
    clocks = Clocks(lambda: operator.get_wall_time_ms() / 1000, lambda: alliance.simulation.now)
    guard = FreshnessGuard(create_schedule(alliance.manifest), 0, clocks)
    challenge = guard.create_challenge()
    request = SimpleNamespace(
        principal=SimpleNamespace(role=TokenRole.SITE, site_index=0),
        parse_query=lambda query_type: query_type(challenge.nonce),
    )
    with operator.loop.enter_loop():
        task = operator.loop.create_task(operator.model_server._handle_announcement(request))
    alliance.simulation.run_until(task.done)
    document = msgspec.json.decode(task.result().body, type=AnnouncementDocument)
    guard.accept_announcement(challenge, document.announcement, create_roster(alliance.manifest))
    guard.install_model(Model(operator.model_server._get_latest_version(), Policy()))
    selection = guard.select_model()
    return selection.model.version if selection.model else selection.fallback_reason


@pytest.mark.parametrize(("operator_count", "version"), [(14, 6), (19, 7)])
def test_operator_whose_clock_stays_behind_confirms_no_lower_version(
    monkeypatch, operator_count, version
):
    with simulate_alliance(0, 3, operator_count) as alliance, monkeypatch.context() as patches:
        patches.setattr(process, "ModelServer", RecordedModelServer)
        alliance.manifest = msgspec.structs.replace(alliance.manifest, active_version=version)
        disable_history_checks(alliance)
        operator = alliance.operators[0]
        wait_for_publication(alliance)
        older = alliance.get_leader_state().find_model().certificate
        used_version = wait_for_publication(alliance).round_number
        alliance.simulation.run_for(1)
        assert select_version(alliance, operator) == used_version
        watch_log = CallDispatcher._watch_log

        async def show_older_model(dispatcher, version):
            view = await watch_log(dispatcher, version)
            return msgspec.structs.replace(view, latest_certificate=older)

        patches.setattr(CallDispatcher, "_watch_log", show_older_model)
        operator.restore_disk({})
        operator.clock_offset_ms = -2000 * int(SETTINGS.period_seconds)
        operator.start()
        alliance.simulation.run_for(2)

        assert operator.model_server._get_latest_version() < used_version
        assert select_version(alliance, operator) == "unconfirmed"

        patches.setattr(CallDispatcher, "_watch_log", watch_log)
        operator.clock_offset_ms = 0
        latest_version = wait_for_publication(alliance).round_number
        alliance.simulation.run_for(1)
        assert select_version(alliance, operator) == latest_version

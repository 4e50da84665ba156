"""Open bugs of shares and settlement."""

import pytest

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import Status
from cerise.protocol.control import ReadTotals
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.state.batch import create_configuration
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import create_alliance

DISTANT_INTERVAL = START_INTERVAL + 400


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@mark_known_issue("only shifts that were booked under a site share count toward it")
def test_new_site_share_counts_earlier_shifts():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 200_000, start_interval=DISTANT_INTERVAL)
    alliance = create_alliance(revision=2, sharing=SharingSettings(site_percent=25))
    central.commit(configuration=create_configuration(alliance, central.index))
    request = grid.create_request(south.index, 100_000, DISTANT_INTERVAL)
    assert grid.decide(central, request)["status"] == Status.REFUSED


@mark_known_issue("hints omit a site's share")
def test_flexible_request_avoids_a_used_site_share():
    grid = ScriptedGrid(sharing=SharingSettings(site_percent=25))
    north, central, south = grid.regions
    grid.book_shift(central, south, 100_000, start_interval=DISTANT_INTERVAL)
    grid.log_hints(north)
    request = grid.create_request(south.index, 100_000, DISTANT_INTERVAL, max_delay_intervals=1)
    assert grid.decide(north, request)["status"] == Status.ACCEPTED


@mark_known_issue("held_mwh includes the power that a replacement has taken over")
def test_held_energy_excludes_that_of_the_replacement():
    grid = ScriptedGrid()
    _, central, south = grid.regions
    grid.book_shift(central, south, 300, replaces=grid.book_shift(central, south, 300))
    totals = create_job(central.machine, ReadTotals())().totals
    assert sum(total.held_mwh for total in totals) == 0

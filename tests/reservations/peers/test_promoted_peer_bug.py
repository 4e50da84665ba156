"""Open bug `two_promoted_standbys_never_connect`.

Each caller derives a region's members itself, and some omit its promoted standby. That is also the
cause of `promoted_peer_grants_no_lease`.
"""

import pytest
from msgspec.structs import replace

from cerise.config.alliance import RegionRecovery
from cerise.config.raft import STANDBY_SLOT
from tests.reservations.peers.support import Endpoint
from tests.reservations.peers.test_sending import submit_requests
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="only the members' slots get frames")
def test_messages_for_a_silent_peer_reach_its_promoted_standby():
    grid = ScriptedGrid()
    alliance = replace(grid.alliance, recoveries=(RegionRecovery(CENTRAL, 1, is_promotion=True),))
    assert alliance.is_promoted(CENTRAL)
    leader = Endpoint(grid.regions[NORTH].machine, alliance)
    submit_requests(grid)

    for now in (0.1, 1.0, 2.0):
        leader.run_tick(now)

    slots = {slot for slot, start, end in leader.take_ranges() if start < end}
    assert slots
    with check_required_behavior():
        assert STANDBY_SLOT in slots

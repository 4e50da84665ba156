"""A change of the aggregators' leader does not restart the grace period of key generation."""

import pytest
from msgspec.structs import replace

from cerise.rounds.keys import KeyManager
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates
from tests.rounds.simulation.test_model_recovery import set_members, wait_for_publication

GRACE_SECONDS = 8.0
GRACE_SETTINGS = replace(SETTINGS, key_grace_seconds=GRACE_SECONDS)


def restart_leader(alliance, count):
    for _ in range(count):
        alliance.simulation.run_until(alliance.group.get_leader)
        alliance.group.get_leader().restart()
        alliance.simulation.run_for(0.75 * GRACE_SECONDS)
    alliance.simulation.run_until(alliance.group.get_leader)


def test_key_of_a_removed_operator_is_replaced_while_the_leader_keeps_changing(monkeypatch):
    """Case `known_leader_changes_prevent_rotation`."""
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 12, GRACE_SETTINGS) as alliance:
        set_members(alliance, updates, range(12), {})
        wait_for_publication(alliance)
        set_members(alliance, updates, range(11), {11: alliance.get_clock_round()})
        alliance.simulation.call_later(0, alliance.operators[10].crash)

        restart_leader(alliance, 3)

        assert alliance.get_leader_state().epochs[-1].summary.holder_indexes == tuple(range(10))


@pytest.mark.parametrize(("version", "has_key"), [(6, False), (7, True)])
def test_first_key_is_generated_while_the_leader_keeps_changing(monkeypatch, version, has_key):
    """Release 0.5.0 refuses a request with `wait_ms`."""
    updates, wait_times_ms, create_request = (
        ManifestUpdates(monkeypatch),
        set(),
        KeyManager.create_request,
    )

    def record_wait_time(manager, wait_ms):
        wait_times_ms.add(wait_ms)
        return create_request(manager, wait_ms)

    monkeypatch.setattr(KeyManager, "create_request", record_wait_time)
    with simulate_alliance(0, 3, 11, GRACE_SETTINGS) as alliance:
        updates.apply_changes(alliance, active_version=version)
        alliance.simulation.call_later(0, alliance.operators[10].crash)

        restart_leader(alliance, 3)

        assert bool(alliance.get_leader_state().epochs) is has_key
    assert any(wait_times_ms) is has_key

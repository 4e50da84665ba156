"""Regions lose their disks under load, and every answer, limit and total must still hold."""

from cerise.bench.faults import run, session
from cerise.bench.faults.catalog import PlannedFault
from cerise.bench.faults.injector import FaultInjector
from cerise.bench.faults.region_loss import RecoverySource
from cerise.config.alliance import Role
from tests.cluster.shifts import TWO_REGIONS
from tests.faults.test_planted_bugs import find_violations  # noqa: F401


def destroy_region(scenario, region_index, source):
    """Without a `source`, one disk is restored from a snapshot of its machine."""
    group = scenario.cluster.alliance.list_nodes(Role.REPLICA, region_index)
    scenario.wait_for_acceptances(50)
    if source is None:
        kind, action = "forced-recovery", scenario.actions.recover_from_old_disk(group)
    else:
        kind, action = "destroy-region", scenario.actions.destroy_region(group, source)
    injector = FaultInjector(scenario.cluster, scenario.actions, scenario.observations)
    injector._run_fault(kind, PlannedFault(group, action), 1.0)


def test_source_transit_and_destination_lose_nothing(find_violations, tmp_path):  # noqa: F811
    (tmp_path / "control-run").touch()

    def run_scenario(scenario):
        for region_index, source in (*enumerate(RecoverySource), (1, None)):
            destroy_region(scenario, region_index, source)
            assert scenario.observations.recovery_failures == []
        assert len(scenario.cluster.alliance.recoveries) == 4
        assert all(scenario.observations.exports)
        assert any(each.recovered_values for each in scenario.observations.line_updates)

    regions = "north", "central", "south"
    assert find_violations("planted_loss_bugs", regions, run_scenario) == []


def test_lost_line_changes_and_omitted_shifts_are_found(find_violations, monkeypatch):  # noqa: F811
    # The peers keep the holds of the omitted shifts, so the run may never settle.
    monkeypatch.setattr(session, "SETTLE_TIMEOUT_SECONDS", 5.0)
    # This would wait for disks that never agree with the listing.
    monkeypatch.setattr(run, "_read_final_disks", lambda *_: None)

    def run_scenario(scenario):
        control_room = scenario.session.control_room
        update = control_room._create_cleared_update(0, limit_kw=399_000)
        scenario.session.run_call(control_room._apply_as_owner(update))
        scenario.wait_for_acceptances(200)
        destroy_region(scenario, 0, RecoverySource.EMPTY)

    violations = find_violations("planted_loss_bugs", TWO_REGIONS, run_scenario)

    checks = {each.check for each in violations}
    assert {"acceptance_lost", "export_changed", "limit_change_lost"} <= checks

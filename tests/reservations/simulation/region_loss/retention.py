"""A region is lost after its shifts have passed one retention, and the manifest has another.

A run simulates over six minutes, so the suite has `test_retention_changes.py` instead.
"""

from unittest.mock import patch

from msgspec.structs import replace

from cerise.protocol.codes import INTERVAL_SECONDS, Kind, Status
from cerise.reservations.recovery import watermarks
from tests.reservations.exports import read_totals
from tests.reservations.simulation.region_loss.deployment import DiskCopy, Manifest
from tests.reservations.simulation.region_loss.scenario import RegionLossScenario
from tests.reservations.support import CHAIN

_SHORT_SECONDS, _LONG_SECONDS = 60, 604_800


def _change_retention(run, seconds):
    deployment, alliance = run.deployment, run.deployment.manifest.alliance
    settings = replace(
        alliance.topology.reservations, retention_seconds=seconds, refusal_retention_seconds=seconds
    )
    topology = replace(alliance.topology, reservations=settings)
    alliance = replace(alliance, revision=alliance.revision + 1, topology=topology)
    deployment.manifest = Manifest(alliance, list(deployment.groups))
    for node in (node for group in deployment.groups for node in group.nodes):
        arguments = deployment._install_manifest, node, deployment.manifest
        run.simulation.call_later(run.generator.uniform(0, 0.5), *arguments)


def _read_totals(run):
    return [read_totals(x.get_leader().application.machine) for x in run.deployment.groups]


def _book_shifts(run):
    interval, last_region = run.get_current_interval(), run.regions[-1]
    shifts = [
        run.sites.create_shift(source, last_region - source, 10, interval, interval_count=count)
        for source in (0, last_region)
        for count in (1, 1, 5)
    ]
    for shift in shifts:
        run.sites.submit(shift, repeat_probability=1)
    run.wait_for_clients()
    return [shift for shift in shifts if shift.last_status == Status.ACCEPTED]


def run_random_scenario(seed):
    """Lose region 0 twice. Each time, it has forgotten shifts since its backup."""
    run = RegionLossScenario(seed, CHAIN[:1])
    generator, deployment = run.generator, run.deployment
    run.simulation.now = max(run.simulation.now, INTERVAL_SECONDS - 4)
    run.wait_until_serving()
    _change_retention(run, _SHORT_SECONDS)
    run.simulation.run_for(0.6)
    with patch.object(watermarks, "WATERMARK_INTERVAL_MS", 20):
        # After a watermark, a resend has only the changes since the backup.
        shifts = _book_shifts(run)
        run.simulation.run_for(0.3)
        shifts += _book_shifts(run)
        run.simulation.run_for(0.3)
    backups = [DiskCopy(generator.choice(deployment.groups[0].nodes)), DiskCopy()]
    shifts += _book_shifts(run)
    run.sites.submit(shifts[2], Kind.CANCEL, repeat_probability=1)
    end_seconds = (run.simulation.now // INTERVAL_SECONDS + 2) * INTERVAL_SECONDS
    run.simulation.run_for(end_seconds + _SHORT_SECONDS + 1 - run.simulation.now)
    expected_totals = _read_totals(run)
    _change_retention(run, _LONG_SECONDS)
    run.simulation.run_for(generator.choice([0.2, 0.7]))

    for backup in backups:
        deployment.lose_group(deployment.groups[0])
        deployment.recover_region(0, backup)
        run.simulation.run_for(2.1)
        run.wait_until_serving()
        for shift in shifts:
            run.sites.submit(shift, repeat_probability=1)
        run.wait_for_clients()

        statuses = {shift.last_status for shift in shifts}
        assert statuses == {Status.FORGOTTEN, Status.ACCEPTED, Status.CANCELLED}
        assert _read_totals(run) == expected_totals
    return run.counts

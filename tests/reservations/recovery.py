"""The steps of a recovery in a ScriptedGrid."""

import pytest
from msgspec.structs import replace

from cerise.config.alliance import RegionRecovery
from cerise.config.version_rules import takes_epochs_from_manifest
from cerise.protocol.control import ConfirmLimits
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.state.validation import check_change, check_regions_restored
from tests.reservations import scripted
from tests.reservations.support import create_change

# For a test whose subject differs from cluster version 6 on.
ONLY_VERSION_5 = pytest.mark.parametrize("cluster_version", [5], indirect=True)


def force_recovery(region, snapshot):
    """Continue `snapshot`, or an empty disk, in a new epoch, as the cluster version does that."""
    if snapshot is None:
        region.discard_disk()
    else:
        region.restore_snapshot(snapshot)
    region.epoch += 1
    grid = region.grid
    if takes_epochs_from_manifest(scripted.FORMAT_VERSION):
        grid.alliance = record_recovery(grid.alliance, region.index, region.epoch)
    elif snapshot is not None:
        region.commit()
        return
    region.commit(configuration=create_configuration(grid.alliance, region.index))


def record_recovery(alliance, region_index, epoch):
    """Return the revision of the manifest that `cerise region recover` writes."""
    return replace(
        alliance,
        revision=alliance.revision + 1,
        active_version=max(alliance.active_version, 6),
        recoveries=(*alliance.recoveries, RegionRecovery(region_index, epoch)),
    )


def resend_records(grid, excluded=()):
    grid.exchange_messages(excluded)
    for region in grid.regions:
        region.run_bulk_work()
    grid.exchange_messages(excluded)
    # A rebuilt region admits no earlier ID.
    floors_ms = (region.machine.get_register("admission_floor_ms") for region in grid.regions)
    grid.time_ms = max(grid.time_ms, *floors_ms)


def confirm_direction(region, direction):
    confirmation = create_change(ConfirmLimits, direction, recovery_epoch=region.epoch)
    check_change(confirmation, region.machine.lines)
    region_count = len(region.grid.alliance.topology.regions)
    check_regions_restored(replace(confirmation, region_count=region_count), region.machine)
    region.commit(changes=[confirmation])
    return confirmation


def recover_without_loss(grid, region):
    force_recovery(region, region.take_snapshot())
    resend_records(grid)

"""The steps of a forced recovery in a ScriptedGrid."""

from msgspec.structs import replace

from cerise.protocol.control import ConfirmLimits
from cerise.reservations.state.validation import check_change, check_regions_restored
from tests.reservations.support import create_change


def force_recovery(region, snapshot):
    region.restore_snapshot(snapshot)
    region.epoch += 1
    region.commit()


def resend_records(grid, excluded=()):
    grid.exchange_messages(excluded)
    for region in grid.regions:
        region.run_bulk_work()
    grid.exchange_messages(excluded)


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

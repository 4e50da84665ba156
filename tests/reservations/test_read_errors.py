"""A file that the disk cannot read is replaced, and one that the process cannot open is kept."""

import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from cerise.errors import StorageError
from cerise.raft.storage.snapshots import READ_ERROR_SUFFIX
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH, SOUTH


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EMFILE, errno.EACCES])
def test_file_that_an_entry_needs_is_set_aside_after_a_disk_error(error_number):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(1)
    node = grid.groups[NORTH].get_leader()
    (file,) = node.application.machine.store.file_set.list_files("accepted")
    error = OSError(error_number, os.strerror(error_number))

    with mock.patch.object(Path, "open", side_effect=error), pytest.raises((OSError, StorageError)):
        file.discard_corrupt()

    assert (file.name in node.files) == (error_number != errno.EIO)


def fail_reads_of_every_replica(grid):
    """Return the replicas, which have exited after a disk error."""
    grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(1)
    for node in grid.groups[NORTH].nodes:
        (file,) = node.application.machine.store.file_set.list_files("accepted")
        error = OSError(errno.EIO, os.strerror(errno.EIO))
        with mock.patch.object(Path, "open", side_effect=error), pytest.raises(StorageError):
            file.discard_corrupt()
        node.crash()
    return grid.groups[NORTH].nodes


def fail_reads_of_quarantined_files(node):
    read_file = node.disk.read_file

    def read_or_fail(name, offset, size):
        if name.endswith(READ_ERROR_SUFFIX):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_file(name, offset, size)

    return mock.patch.object(node.disk, "read_file", read_or_fail)


@pytest.mark.parametrize("fails_at_start", [False, True])
def test_transient_disk_error_of_every_replica_loses_nothing(fails_at_start):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)

    for node in fail_reads_of_every_replica(grid):
        if fails_at_start:
            with fail_reads_of_quarantined_files(node):
                node.start()
        node.start()

    grid.check_final_state()

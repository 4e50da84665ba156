"""A file that the disk cannot read is replaced, and one that the process cannot open is kept."""

import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from cerise.errors import StorageError
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import NORTH, SOUTH


@pytest.mark.parametrize(
    "error_number",
    [
        pytest.param(
            errno.EIO,
            marks=pytest.mark.xfail(
                reason="a page that the disk cannot read stops each replay that needs it",
                raises=AssertionError,
                strict=True,
            ),
        ),
        errno.EMFILE,
        errno.EACCES,
    ],
)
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

"""A kernel that is first compiled on the event loop stalls a leader until it is deposed."""

import gc
import subprocess
import sys
from pathlib import Path

from numba.core.dispatcher import Dispatcher

from cerise.raft.precompile import load_kernels as load_raft_kernels
from cerise.reservations.precompile import load_kernels
from cerise.reservations.store.precompile import load_store_kernels
from tests.reservations.simulation.scenario import run_random_scenario


def list_compiled_kernels():
    return {
        (kernel.__name__, index)
        for kernel in gc.get_objects()
        if issubclass(type(kernel), Dispatcher)
        for index in range(len(kernel.signatures))
    }


def test_replica_loads_every_kernel_before_it_joins():
    # In this process, earlier tests have compiled whatever is missing.
    command = [sys.executable, "-m", "tests.reservations.test_precompilation"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)

    assert result.stdout.endswith("missing: []\n"), result.stdout[-300:] + result.stderr[-2000:]


if __name__ == "__main__":
    load_kernels()
    load_store_kernels()
    load_raft_kernels()
    loaded_kernels = list_compiled_kernels()
    for seed in (0, 4, 7, 9):
        run_random_scenario(seed)
    print("missing:", sorted(list_compiled_kernels() - loaded_kernels))

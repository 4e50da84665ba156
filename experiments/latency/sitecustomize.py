"""Patches the processes of a benchmark's cluster; `run.py` puts this directory on PYTHONPATH."""

import os
import sys
from pathlib import Path

variant_names = os.environ["CERISE_VARIANTS"].split("+")
if sys.orig_argv[4:6] == ["node", "run"]:
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
        os.environ.setdefault(variable, "1")

    import probe

    node_name = Path(sys.orig_argv[6]).name
    if "replica" in node_name:
        import variants

        for variant_name in variant_names:
            variants.PATCH_BY_NAME[variant_name]()
        probe.probe_replica("alternate" in variant_names)
    elif "gateway" in node_name:
        probe.probe_gateway()
    probe.save_samples_at_exit(Path(os.environ["CERISE_PROBE_DIRECTORY"]) / node_name)
elif "split-logs" in variant_names and "shifts" in " ".join(sys.orig_argv[:5]):
    import split_logs

    split_logs.split_pair_shares()

if "short-slice" in variant_names:
    import ctypes
    import struct

    # sched_setattr on x86-64 with sched_runtime=0.1 ms, which Linux 6.12 takes as the time slice.
    attributes = struct.pack("=IIQiIQQQ", 48, 0, 0, 0, 0, 100_000, 0, 0)
    if ctypes.CDLL(None).syscall(314, 0, attributes, 0) != 0:
        raise OSError("sched_setattr failed")

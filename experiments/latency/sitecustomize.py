"""Patches the processes of a benchmark's cluster; `run.py` puts this directory on PYTHONPATH."""

import os
import sys
from pathlib import Path

if sys.orig_argv[4:6] == ["node", "run"] and "replica" in Path(sys.orig_argv[6]).name:
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
        os.environ.setdefault(variable, "1")

    import probe
    import variants

    for name in os.environ["CERISE_VARIANTS"].split("+"):
        variants.PATCH_BY_NAME[name]()
    probe.install_probe(Path(os.environ["CERISE_PROBE_DIRECTORY"]) / Path(sys.orig_argv[6]).name)
elif "split-logs" in os.environ["CERISE_VARIANTS"] and "shifts" in " ".join(sys.orig_argv[:5]):
    import split_logs

    split_logs.split_pair_shares()

"""Plants two bugs in a rebuild: lost line changes, and omitted shifts."""

import os
import sys
from pathlib import Path

from cerise.bench.faults.hooks import install_hooks


def _plant_bugs():
    from cerise.reservations.leader import background_scans
    from cerise.reservations.state.lines import OwnedLines

    OwnedLines.restore_settings = lambda *_: None
    list_resent_keys = background_scans._list_resent_keys
    # A shift's number is the low half of `id_low`.
    background_scans._list_resent_keys = lambda rows: list_resent_keys(
        rows[rows["id_low"] % 8 != 0]
    )


install_hooks()
is_replica = any("-replica-" in each for each in sys.orig_argv) and "run" in sys.orig_argv
if is_replica and not Path(os.environ["MARKER_DIRECTORY"], "control-run").exists():
    _plant_bugs()

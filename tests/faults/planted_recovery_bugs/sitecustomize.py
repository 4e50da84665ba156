"""Plants three bugs: attestations that free every line, late repairs, and stalls after a pause."""

import os
import signal
import sys
import time
from pathlib import Path

from cerise.bench.faults.hooks import install_hooks
from cerise.protocol.codes import SITE_INDEX_BITS, Kind

MARKER_DIRECTORY = Path(os.environ["MARKER_DIRECTORY"])


def _acknowledge_instead_of_attesting():
    from cerise.reservations.node import stopped_loads

    create_commands = stopped_loads.create_commands
    own_region = ("north", "central", "south").index(_get_replica_name().partition("-")[0])
    stopped_loads.create_commands = lambda kind, source, rows: create_commands(
        Kind.ACKNOWLEDGE_REVOCATION if source == own_region else kind, source, rows
    )


def _delay_repairs():
    from cerise.reservations.state.repair import Repairer
    from cerise.reservations.store.maintenance import Maintenance

    advance = Repairer.advance
    Repairer.advance = lambda self: (MARKER_DIRECTORY / "delay-repairs").exists() or advance(self)
    # A merge would replace a file in which only the index is corrupt.
    Maintenance.run_once = lambda self, file_set, _: self._verify_next_pages(file_set) or []


def _stall_after_pause(*_arguments):
    while (MARKER_DIRECTORY / "stall").exists():
        time.sleep(0.05)


def _report_delayed_stops():
    """Tell the test which operator's sites in which region are running a revoked shift."""
    from cerise.bench.load.generator import Generator

    must_delay_stop = Generator.must_delay_stop

    def report_delayed_stop(generator, connection_key):
        if is_delayed := must_delay_stop(generator, connection_key):
            site_key, region = divmod(connection_key, 256)
            (MARKER_DIRECTORY / f"delayed-stop-{site_key >> SITE_INDEX_BITS}-{region}").touch()
        return is_delayed

    Generator.must_delay_stop = report_delayed_stop


def _get_replica_name():
    return next((Path(each).name for each in sys.orig_argv if "-replica-" in each), None)


install_hooks()
if _get_replica_name() and not (MARKER_DIRECTORY / "control-run").exists():
    _acknowledge_instead_of_attesting()
    _delay_repairs()
    signal.signal(signal.SIGCONT, _stall_after_pause)
if any(argument.startswith("cerise.bench.load") for argument in sys.orig_argv):
    _report_delayed_stops()

"""Plants three bugs: attestations that free every line, late repairs, and stalls after a pause."""

import signal
import sys
import time
from pathlib import Path

from cerise.bench.faults.hooks import install_hooks
from cerise.protocol.codes import Kind

# Longer than the recovery timeout of the test.
DELAY_SECONDS = 5


def _acknowledge_instead_of_attesting():
    from cerise.reservations.node import stopped_loads

    create_directives = stopped_loads.create_directives
    own_region = ("north", "central", "south").index(_get_replica_name().partition("-")[0])
    stopped_loads.create_directives = lambda kind, source, rows: create_directives(
        Kind.ACKNOWLEDGE_REVOCATION if source == own_region else kind, source, rows
    )


def _delay_repairs():
    from cerise.reservations.state.repair import Repairer
    from cerise.reservations.store.maintenance import Maintenance

    advance, call_times = Repairer.advance, []

    def advance_after_delay(repairer):
        call_times.append(time.monotonic())
        if call_times[-1] > call_times[0] + DELAY_SECONDS:
            advance(repairer)

    Repairer.advance = advance_after_delay
    # A merge would replace a file in which only the index is corrupt.
    Maintenance.run_once = lambda self, file_set, _: self._verify_next_pages(file_set) or []


def _get_replica_name():
    return next((Path(each).name for each in sys.orig_argv if "-replica-" in each), None)


install_hooks()
if _get_replica_name():
    _acknowledge_instead_of_attesting()
    _delay_repairs()
    signal.signal(signal.SIGCONT, lambda *_: time.sleep(DELAY_SECONDS))

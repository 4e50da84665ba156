"""Run the simulator with participants that apply a first ending to an assumed row.

Usage: python -m experiments.blind_endings.simulate SCENARIO RULE SEED_COUNT

It runs on commit c8c04049. The rules are those of model.py. Before such an ending, the
participant's row is overwritten by what the message implies, and the ledger is left as it is. That
has the effect of a blind write, and lets this count the fields that were assumed wrongly.
journal/blind-endings.md has the results.
"""

import functools
import importlib
import logging
import re
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

import numba
import numpy as np
import structlog

from benchmarks.simulation import MODULE_BY_SCENARIO, OPTIONS_BY_SCENARIO
from cerise.protocol.codes import Kind, Status
from cerise.reservations.records import (
    OUTCOME_MESSAGE_DTYPE,
    REPEATED_OUTCOME_FLAG,
    ROW_DTYPE,
)
from cerise.reservations.state import state_machine
from cerise.reservations.table.index import insert_row, load_row
from cerise.reservations.table.shifts import is_open
from cerise.reservations.transitions.effects import view_as_outcome
from cerise.reservations.transitions.merging import _copy_booking
from experiments.blind_endings.model import RULES

COMPARED_FIELDS = ("status", "flags", "power_kw", "paired_id_high", "decided_timestamp")


@numba.njit(_nrt=False)
def assume_row(state, peer, messages, reads_open_rows, keeps_timestamp, rows):
    """Put the real and the assumed row into `rows`. Return False if the real one stays."""
    message = messages[0]
    row_index = load_row(state, message, peer)
    if row_index >= 0:
        rows[0] = state.table.rows[row_index]
    if reads_open_rows and is_open(rows[0]):
        return False
    shift = insert_row(state.table, message, peer)
    _copy_booking(state, shift, peer, message)
    shift.status, shift.revision = Status.ACCEPTED.value, rows[0].revision
    shift.acceptance_offset_ms = view_as_outcome(message).acceptance_offset_ms
    # A timestamp of 1 precedes every table, so the totals do not count the acceptance again.
    shift.decided_timestamp = rows[0].decided_timestamp if keeps_timestamp else np.uint64(1)
    rows[1] = shift
    return True


class BlindParticipants:
    def __init__(self, rule):
        self._rank = RULES.index(rule)
        self._apply_messages = state_machine.apply_messages
        self._apply_batch = state_machine.StateMachine.apply_batch
        self._machine = None
        self._prepared_keys = set()
        self.counts = Counter()

    def apply_batch(self, machine, *arguments):
        self._machine = machine
        return self._apply_batch(machine, *arguments)

    def apply_messages(self, arrays, peer, messages):
        for index in range(len(messages)):
            if self._rank < RULES.index("never"):
                self._prepare_message(peer, messages[index : index + 1])
            self._apply_messages(arrays, peer, messages[index : index + 1])

    def _prepare_message(self, peer, messages):
        machine, message = self._machine, messages.view(OUTCOME_MESSAGE_DTYPE)[0]
        key = machine.region, peer, machine.streams.get_epochs(peer), messages.tobytes()[:20]
        if message["kind"] == Kind.PREPARE:
            self._prepared_keys.add(key)
        if message["kind"] not in (Kind.RELEASE, Kind.RESTORE) or message["ending_offset_ms"] == 0:
            return
        self.counts["endings"] += 1
        terms = machine.streams.outboxes.received_terms[peer]
        is_first = not terms["outcome_flags"] & REPEATED_OUTCOME_FLAG
        is_confirmed = key in self._prepared_keys and message["acceptance_offset_ms"] != 0
        rows = np.zeros(2, ROW_DTYPE)
        if all((True, is_first, is_confirmed)[: self._rank + 1]) and assume_row(
            machine.arrays, peer, messages, self._rank >= 3, self._rank >= 4, rows
        ):
            self.counts["blind"] += 1
            self.counts.update(f"wrong {x}" for x in COMPARED_FIELDS if rows[x][0] != rows[x][1])


def run_seed(scenario, rule, seed):
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.CRITICAL))
    module, blind = importlib.import_module(MODULE_BY_SCENARIO[scenario]), BlindParticipants(rule)
    with (
        patch.object(state_machine, "apply_messages", blind.apply_messages),
        patch.object(state_machine.StateMachine, "apply_batch", lambda *x: blind.apply_batch(*x)),
    ):
        try:
            module.run_random_scenario(seed, **OPTIONS_BY_SCENARIO.get(scenario, {}))
        except Exception as error:
            cause = re.sub(r"\d+", "N", str(error))[:70] or type(error).__name__
            blind.counts.update(["failed seeds", f"failure: {cause}"])
    return blind.counts


if __name__ == "__main__":
    scenario, rule, seed_count = sys.argv[1:]
    with ProcessPoolExecutor(4) as executor:
        results = executor.map(functools.partial(run_seed, scenario, rule), range(int(seed_count)))
        print(scenario, rule, dict(sorted(sum(results, Counter()).items())))

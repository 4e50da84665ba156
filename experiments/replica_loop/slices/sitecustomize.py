"""Switches every replica to the next variant of its loop each second. See `run.py`."""

import os
import sys
import time


def list_variants():
    """Return the (owner, attribute, value) triples of each variant."""
    from cerise.raft.core.leader import Leader
    from cerise.raft.core.timing import EntryPacer
    from cerise.raft.member import member

    record_entry = EntryPacer.record_entry

    def scale_interval(factor):
        return [(EntryPacer, "record_entry", lambda self, size: factor * record_entry(self, size))]

    def confirm_at_once(self):
        self.read_sequence += 1
        self._read_deadline = self.next_send_time = 0.0

    def select_despite_open_entry(self, may_delay):
        state = self._state
        self._entry_time = state.now
        may_delay &= state.commit_index >= state.log.last_index - 1
        for rank, progress in enumerate(self._followers):
            may_delay &= progress.is_voter and not progress.is_catching_up
            progress.is_delayed = may_delay and rank >= 1 and progress.send_time > state.now - 0.006

    def get_later_due_time(self, progress):
        state = self._state
        if self._is_read_due(progress) or self._resignation_deadline:
            return state.now
        open_count = state.log.last_index - state.commit_index
        wait_seconds = (1.0, 0.004, 0.002)[min(open_count, 2)]
        return min(progress.send_time + 0.008, self._entry_time + wait_seconds)

    return {
        "shipped": [],
        "apply-each": [(member.RaftMember, "_may_apply", lambda self: True)],
        "reads-at-once": [(Leader, "request_confirmation", confirm_at_once)],
        "tick-4ms": [(member, "_TICK_HEARTBEATS", 0.5)],
        "interval-3ms": scale_interval(1.5),
        "interval-1.5ms": scale_interval(0.75),
        "hedge-4ms": [
            (Leader, "_select_delayed_followers", select_despite_open_entry),
            (Leader, "_get_due_time", get_later_due_time),
        ],
    }


def install_variants(path):
    from cerise.raft.member.member import RaftMember

    variants, handle_tick = list(list_variants().items()), RaftMember.handle_tick
    originals = [(o, a, getattr(o, a)) for _, changes in variants for o, a, _ in changes]
    output = open(path, "a", buffering=1)  # noqa: PTH123, SIM115
    current_second = 0

    def handle_tick_and_switch(self, has_free_disk):
        nonlocal current_second
        if (second := int(time.time())) != current_second:
            current_second = second
            name, changes = variants[second % len(variants)]
            for change in originals + changes:
                setattr(*change)
            fields = os.getpid(), second, name, int(self.is_leader), time.thread_time()
            output.write(" ".join(map(str, (*fields, self._write_count))) + "\n")
        handle_tick(self, has_free_disk)

    RaftMember.handle_tick = handle_tick_and_switch


if any("-replica-" in argument for argument in sys.orig_argv):
    install_variants(os.environ["SLICES_PATH"])

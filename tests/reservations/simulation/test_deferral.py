"""Random runs in which many stream messages are deferred, and chunks end after any message."""

import functools
import inspect
from collections import Counter

import numba
import numpy as np
import pytest

from cerise.protocol.codes import Kind
from cerise.reservations.leader import proposal
from cerise.reservations.leader.cold import messages
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.peers import peer_streams
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.streams import Streams
from tests.reservations.simulation.scenario import run_random_scenario

# Those that end in 9 have a forced recovery.
SEEDS = (1, 2, 9, 29)
_CHUNK_MESSAGE_COUNT = 3
_CASES = {"barrier", "queued", "split_terms", "dropped"}


@functools.cache
def compile_mutant(kernel, *replacements):
    """Return `kernel` with each (old, new) of `replacements` applied to its source."""
    source = inspect.getsource(kernel.py_func).partition("\n")[2]
    for old, new in replacements:
        assert source.count(old) == 1, old
        source = source.replace(old, new)
    exec(source, vars(messages), namespace := {})
    return numba.njit(_nrt=False)(namespace[kernel.__name__])


def force_deferrals(monkeypatch, *, keeps_order=True):
    """Treat every fourth message as cold and read slowly. Return the counts of covered cases."""
    counts = Counter()
    defer_messages, reset_stream = ColdRows.defer_messages, Streams.reset_stream

    def count_deferrals(cold_rows, chunk):
        deferred = cold_rows.arrays.messages
        first_index, end_index, _, terms = deferred.ranges[chunk.sender]
        has_terms = terms["kind"] == Kind.TERMS
        id_lows = deferred.units[chunk.sender, first_index:end_index]["message"]["id_low"].copy()
        sequences = defer_messages(cold_rows, chunk)
        indexes = np.array(sequences, int) - chunk.first_sequence
        records = np.frombuffer(chunk.messages, MESSAGE_DTYPE)[indexes]
        counts["barrier"] += Kind.RESEND_FINISHED in records["kind"]
        counts["queued"] += np.isin(records["id_low"], id_lows[id_lows != 0]).any()
        counts["split_terms"] += has_terms and chunk.first_sequence in sequences
        return sequences

    def count_dropped_units(streams, peer):
        counts["dropped"] += len(streams.get_deferred_units(peer))
        reset_stream(streams, peer)

    order = "_follows_deferred_message(cold, peer, terms, message)"
    forced = f"(first_sequence + index) % 4 == 0 or {order if keeps_order else False}"
    # The row of every third message can be read only once in 0.3 s, and another's once in 0.02 s.
    slow = "int(header.now * 100 + unit.sequence // 3) % (1, 2, 30)[unit.sequence % 3] == 0"
    for kernel, replacement in (
        (messages.defer_messages, (order, forced)),
        (messages.resume_messages, ("is_next and", f"is_next and {slow} and")),
    ):
        monkeypatch.setattr(messages, kernel.__name__, compile_mutant(kernel, replacement))
    monkeypatch.setattr(ColdRows, "defer_messages", count_deferrals)
    monkeypatch.setattr(Streams, "reset_stream", count_dropped_units)
    monkeypatch.setattr(proposal, "_MAX_CHUNK_MESSAGE_COUNT", _CHUNK_MESSAGE_COUNT)
    monkeypatch.setattr(peer_streams, "_MAX_FRAME_COUNT", _CHUNK_MESSAGE_COUNT)
    return counts


def run_scenarios():
    for seed in SEEDS:
        run_random_scenario(seed, is_flexible=True, has_attestations=seed % 2 == 0)


def test_promises_hold_with_many_deferred_messages(monkeypatch):
    counts = force_deferrals(monkeypatch)

    run_scenarios()
    # Which runs have a deferred message at a forced recovery changes with any timing.
    for seed in range(39, 400, 10):
        if set(+counts) != _CASES:
            run_random_scenario(seed, is_flexible=True)

    assert set(+counts) == _CASES


def test_deferral_that_ignores_the_order_within_a_shift_is_caught(monkeypatch):
    force_deferrals(monkeypatch, keeps_order=False)

    with pytest.raises(AssertionError, match=r"no progress|stores other|ledger|exports"):
        run_scenarios()

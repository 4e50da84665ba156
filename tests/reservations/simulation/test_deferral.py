"""Random runs in which many stream messages are deferred, and chunks end after any message."""

import functools
import inspect
from collections import Counter

import numba
import numpy as np
import pytest

from cerise.native.stages import NEEDS_PYTHON
from cerise.protocol.codes import Kind
from cerise.reservations.leader.cold import messages
from cerise.reservations.leader.proposal import Proposer
from cerise.reservations.leader.stages import proposal
from cerise.reservations.peers import peer_streams
from cerise.reservations.precompile import load_kernels
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.state.entry_codec import decode_batch, finish_entry
from cerise.reservations.state.streams import Streams
from tests.reservations.simulation.scenario import run_random_scenario

# Those that end in 9 have a forced recovery.
SEEDS = (1, 2, 3, 4, 5, 9, 29)
_CHUNK_MESSAGE_COUNT = 3
_CASES = {"barrier", "queued", "split_options", "dropped"}


def compile_mutant(kernel, *replacements, **callees):
    """Return `kernel` with each (old, new) of `replacements` applied, and with other `callees`."""
    source = inspect.getsource(kernel.py_func).partition("\n")[2]
    for old, new in replacements:
        assert source.count(old) == 1, old
        source = source.replace(old, new)
    exec(source, kernel.py_func.__globals__ | callees, namespace := {})
    return numba.njit(_nrt=False)(namespace[kernel.__name__])


@functools.cache
def compile_proposal(keeps_order):
    """Return a `begin_proposal` with short chunks, many deferrals and slow reads."""
    order = "_follows_deferred_message(cold, peer, options, message)"
    forced = f"(first_sequence + index) % 4 == 0 or {order if keeps_order else False}"
    # Each tick scans. The row of every third message can be read only in one scan of 30, and
    # another's in one of 2.
    slow = "(extent.scan_number + unit.sequence // 3) % (1, 2, 30)[unit.sequence % 3] == 0"
    add_messages = compile_mutant(
        proposal._add_peer_messages,
        ("max_cost - count", str(_CHUNK_MESSAGE_COUNT)),
        defer_messages=compile_mutant(messages.defer_messages, (order, forced)),
        resume_messages=compile_mutant(
            messages.resume_messages, ("is_next and", f"is_next and {slow} and")
        ),
    )
    return compile_mutant(proposal.begin_proposal, _add_peer_messages=add_messages)


def force_deferrals(monkeypatch, *, keeps_order=True):
    """Treat every fourth message as cold and read slowly. Return the counts of covered cases."""
    # The stage must be compiled before its callee is replaced.
    load_kernels()
    counts = Counter()
    begin_proposal, reset_stream = compile_proposal(keeps_order), Streams.reset_stream

    def count_deferrals(sources, entry, now):
        deferred, earlier = sources.cold.messages, {}
        for peer in range(sources.peers.control.region_count):
            first_index, end_index, _, options = deferred.ranges[peer]
            id_lows = deferred.units[peer, first_index:end_index]["message"]["id_low"]
            earlier[peer] = id_lows[id_lows != 0], options["kind"] == Kind.OPTIONS
        begin_proposal(sources, entry, now)
        batch = decode_batch(finish_entry(entry))
        for chunk in batch.chunks:
            sequences = batch.deferred_sequences.get(chunk.sender, [])
            id_lows, has_options = earlier[chunk.sender]
            indexes = np.array(sequences, int) - chunk.first_sequence
            records = np.frombuffer(chunk.messages, MESSAGE_DTYPE)[indexes]
            counts["barrier"] += Kind.RESEND_FINISHED in records["kind"]
            counts["queued"] += np.isin(records["id_low"], id_lows).any()
            counts["split_options"] += has_options and chunk.first_sequence in sequences

    def count_dropped_units(streams, peer):
        counts["dropped"] += len(streams.get_deferred_units(peer))
        reset_stream(streams, peer)

    monkeypatch.setattr(proposal, "begin_proposal", count_deferrals)
    # The stage has the original kernel compiled in.
    monkeypatch.setattr(Proposer, "_run_stage", lambda _proposer: NEEDS_PYTHON)
    monkeypatch.setattr(Streams, "reset_stream", count_dropped_units)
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

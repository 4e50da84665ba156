"""Random runs in which many stream messages are deferred, and chunks end after any message."""

from collections import Counter

import pytest

from cerise.protocol.codes import Kind
from cerise.reservations.leader import cold_messages, proposal
from cerise.reservations.leader.cold_messages import ColdMessages
from cerise.reservations.leader.stored_rows import RowReader
from cerise.reservations.peers import peer_streams
from cerise.reservations.state.deferral import get_last_kind
from cerise.reservations.state.streams import Streams
from tests.raft.planted_bugs import mutate_function
from tests.reservations.simulation.scenario import run_random_scenario

# Those that end in 9 have a forced recovery.
SEEDS = (1, 2, 9, 29)
_CHUNK_MESSAGE_COUNT = 3
_CASES = {"barrier", "queued", "split_terms", "dropped"}


def force_deferrals(monkeypatch):
    """Treat every fourth message as cold and read slowly. Return the counts of covered cases."""
    counts = Counter()
    add_unit, defer_messages = ColdMessages._add_unit, ColdMessages.defer_messages
    read_rows, reset_stream = RowReader.read_rows, Streams.reset_stream

    def count_unit(messages, sequence, data):
        counts["barrier"] += get_last_kind(data) == Kind.RESEND_FINISHED
        counts["queued"] += not messages._queues.keys().isdisjoint(cold_messages._get_keys(data))
        add_unit(messages, sequence, data)

    def count_split_terms(messages, chunk):
        has_terms = bool(messages._terms)
        sequences = defer_messages(messages, chunk)
        counts["split_terms"] += has_terms and chunk.first_sequence in sequences
        return sequences

    def count_dropped_units(streams, peer):
        counts["dropped"] += len(streams.get_deferred_units(peer))
        reset_stream(streams, peer)

    def read_slowly(reader, rows, callback):
        host = reader._host
        delay_seconds = host._generator.choice([0.0, 0.02, 0.3])
        read_rows(reader, rows, lambda *x: host._node.call_later(delay_seconds, callback, *x))

    old = "if len(unread) == 0 and self._deferred_count == 0:"
    new = (
        "forced = np.flatnonzero((first_sequence + np.arange(len(messages))) % 4 == 0)\n"
        "    indexes, unread = np.append(indexes[unread], forced), slice(None)\n"
        "    if False:"
    )
    mutate_function(monkeypatch, defer_messages, old, new)
    monkeypatch.setattr(ColdMessages, "_add_unit", count_unit)
    monkeypatch.setattr(ColdMessages, "defer_messages", count_split_terms)
    monkeypatch.setattr(Streams, "reset_stream", count_dropped_units)
    monkeypatch.setattr(RowReader, "read_rows", read_slowly)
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
    force_deferrals(monkeypatch)
    # With the whole message as its key, no message waits for an earlier one of its shift.
    monkeypatch.setattr(cold_messages, "_get_keys", lambda data: {data})

    with pytest.raises(AssertionError, match=r"no progress|stores other|ledger|exports"):
        run_scenarios()

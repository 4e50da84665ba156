"""A round that publishes its parent again neither transfers nor writes the model."""

import errno
from collections import Counter
from pathlib import Path

import pytest

from cerise.rounds.aggregator.chunk_store import ChunkStore
from cerise.rounds.operator import certifier
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.faults import count_model_copies
from tests.rounds.simulation.test_model_recovery import disable_history_checks, wait_for_publication

# A publication needs three copies, and the repair adds the others.
AGGREGATOR_COUNT = 5


@pytest.fixture
def alliance(monkeypatch):
    monkeypatch.setattr(certifier, "compute_next_model", lambda parent, *_: parent)
    with simulate_alliance(0, AGGREGATOR_COUNT, 10) as alliance:
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        alliance.simulation.run_for(1)
        yield alliance


def count_next_writes(alliance, monkeypatch):
    """Return how often the next round writes each chunk of its model, on all aggregators."""
    write_counts, write_chunk = Counter(), ChunkStore.write_chunk

    def record_write(store, bucket, digest, data):
        write_counts.update([digest.hex()] * (bucket.kind == "model"))
        write_chunk(store, bucket, digest, data)

    monkeypatch.setattr(ChunkStore, "write_chunk", record_write)
    wait_for_publication(alliance)
    alliance.simulation.run_for(1)
    return write_counts


def test_unchanged_model_is_stored_without_a_write(alliance, monkeypatch):
    assert not count_next_writes(alliance, monkeypatch)
    assert count_model_copies(alliance) == AGGREGATOR_COUNT


def test_damaged_chunk_is_not_linked(alliance, monkeypatch):
    (path := max(alliance.directory.glob("aggregator-0/chunks/model-*/*"))).write_bytes(b"damaged")

    assert count_next_writes(alliance, monkeypatch).keys() == {path.name}
    assert count_model_copies(alliance) == AGGREGATOR_COUNT


def test_chunks_are_transferred_where_links_fail(alliance, monkeypatch):
    def refuse_link(*_arguments):
        raise OSError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(Path, "hardlink_to", refuse_link)

    assert count_next_writes(alliance, monkeypatch)
    assert count_model_copies(alliance) == AGGREGATOR_COUNT

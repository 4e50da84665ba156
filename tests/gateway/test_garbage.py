"""Connections cause no full collection, and garbage does."""

import contextlib
import gc

import pytest

from cerise.gateway.garbage import FullCollector


@pytest.mark.parametrize(("connection_count", "expected_count"), [(100_000, 0), (0, 1)])
def test_only_growth_beyond_the_connections_causes_a_full_collection(
    connection_count, expected_count, monkeypatch
):
    monkeypatch.setattr("sys.getallocatedblocks", lambda: len(objects))
    objects, initial_count = [], gc.get_stats()[2]["collections"]

    with contextlib.closing(FullCollector()) as collector:
        objects += ([] for _ in range(1_000_000))
        for _ in range(2):
            collector.collect_if_due(connection_count)
        assert gc.get_stats()[2]["collections"] - initial_count == expected_count

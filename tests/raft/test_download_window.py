"""The number of chunks that a download keeps in flight, on a model of the leader's link."""

import random
from collections import deque
from statistics import mean
from types import SimpleNamespace

from cerise.raft.core.messages import CHUNK_BYTES, ChunkResponse, FileInfo
from cerise.raft.core.timing import RaftOptions
from cerise.raft.member.download import Download

HEADER = (0, 1, 0, 0)


def measure_window(link_seconds, max_jitter_seconds, file_size=10_000 * CHUNK_BYTES):
    """Return the mean count in flight, if a chunk waits at random and then occupies the link."""
    generator, jobs, responses, counts = random.Random(0), [], deque(), []
    state = SimpleNamespace(now=0.0, options=RaftOptions(), outbox=[], get_header=lambda: HEADER)
    offer = SimpleNamespace(slot=0, metadata_file=FileInfo("metadata", 0, 0))
    download = Download(state, SimpleNamespace(write_downloaded_chunks=bytes), jobs, offer)
    download._missing_files = deque(FileInfo(f"file-{x}", file_size, 0) for x in range(2000))
    link_free_time = 0.0
    for _ in range(1000):
        download.advance()
        while jobs:
            jobs.pop().callback(bytes)
        ready_time = state.now + generator.uniform(0, max_jitter_seconds)
        for _, request in state.outbox:
            link_free_time = max(link_free_time, ready_time) + link_seconds
            responses.append((link_free_time, request.file_name, request.chunk_index))
        state.outbox.clear()
        counts.append(len(responses))
        state.now, name, chunk_index = responses.popleft()
        download.handle_chunk(ChunkResponse(*HEADER, name, chunk_index, b""))
    return mean(counts)


def test_busy_leader_on_a_fast_link_gets_many_requests():
    assert measure_window(link_seconds=0.0002, max_jitter_seconds=0.004) > 6


def test_slow_link_has_at_most_one_chunk_queued():
    assert measure_window(link_seconds=0.02, max_jitter_seconds=0.004) < 2


def test_files_of_one_chunk_get_many_requests():
    assert measure_window(link_seconds=0.0002, max_jitter_seconds=0.004, file_size=8192) > 6

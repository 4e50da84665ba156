"""Seeded property tests of the frame parser."""

import random
import tracemalloc

import pytest

from cerise.transport.frames import HEADER, HEADER_SIZE, FrameParser, ProtocolError, encode_header

MAX_PAYLOAD_BYTES = 5000


def create_frames(generator: random.Random) -> list[tuple[int, bytes]]:
    sizes = [0, 1, HEADER_SIZE, MAX_PAYLOAD_BYTES, generator.randrange(MAX_PAYLOAD_BYTES)]
    return [
        (generator.randrange(256), generator.randbytes(generator.choice(sizes))) for _ in range(20)
    ]


def encode_frames(frames: list[tuple[int, bytes]]) -> bytes:
    return b"".join(encode_header(kind, len(payload)) + payload for kind, payload in frames)


def parse_in_chunks(data: bytes, generator: random.Random) -> tuple[list[tuple[int, bytes]], bool]:
    """Return the parsed frames, and whether the parser raised ProtocolError."""
    parser = FrameParser(MAX_PAYLOAD_BYTES)
    frames: list[tuple[int, bytes]] = []
    offset = 0
    try:
        while offset < len(data):
            size = generator.choice([0, 1, 3, HEADER_SIZE, 100, 20_000])
            for frame in parser.parse_frames(data[offset : offset + size]):
                frames.append(frame)
            offset += size
    except ProtocolError:
        return frames, True
    return frames, False


def parse_naively(data: bytes) -> tuple[list[tuple[int, bytes]], bool]:
    frames: list[tuple[int, bytes]] = []
    while len(data) >= 8:
        size = int.from_bytes(data[:4], "little")
        if data[4] != 1 or data[6:8] != b"\0\0" or size > MAX_PAYLOAD_BYTES:
            return frames, True
        if len(data) < 8 + size:
            break
        frames.append((data[5], data[8 : 8 + size]))
        data = data[8 + size :]
    return frames, False


@pytest.mark.parametrize("seed", range(20))
def test_chunk_boundaries_do_not_change_frames(seed: int) -> None:
    generator = random.Random(seed)
    frames = create_frames(generator)

    assert parse_in_chunks(encode_frames(frames), generator) == (frames, False)


@pytest.mark.parametrize("seed", range(20))
def test_mutated_stream_matches_naive_parser(seed: int) -> None:
    generator = random.Random(seed)
    for _ in range(100):
        frames = [(kind, payload[:12]) for kind, payload in create_frames(generator)]
        data = bytearray(encode_frames(frames))
        for _ in range(generator.randrange(4)):
            data[generator.randrange(len(data))] = generator.randrange(256)
        truncated = bytes(data[: generator.randrange(len(data))])

        assert parse_in_chunks(truncated, generator) == parse_naively(truncated)


def test_newer_version_is_refused_by_number() -> None:
    with pytest.raises(ProtocolError, match="version=2"):
        list(FrameParser().parse_frames(HEADER.pack(0, 2, 1, 0)))


def test_declared_size_allocates_nothing() -> None:
    parser = FrameParser()
    tracemalloc.start()
    frames = list(parser.parse_frames(encode_header(1, parser.max_payload_bytes)))
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert frames == []
    assert peak_bytes < 100_000

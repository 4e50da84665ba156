"""Reads a capture, and indexes what the operators sent and what they kept secret."""

import json
import struct
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from cerise.config.alliance import Alliance, load_alliance
from cerise.crypto import KeyShare

Fields = dict[str, Any]
# Bytes, or the name of a file in `blobs`.
Blob = bytes | str
CALL_KIND, RESULT_KIND = 241, 242
CONTRIBUTION, PARTIAL = 1, 3
# Magic, version, kind, chunk index, member mask, epoch, round number, round digest.
CHUNK_HEADER = struct.Struct("<4sHHIIQQ32s")


@dataclass
class Capture:
    """Each of `events` has its `node`, and they are in the order of time."""

    directory: Path
    alliance: Alliance
    events: list[Fields]
    notes: list[Fields]
    # The aggregators' files and logs, at the end and in the copies that faults took.
    aggregator_paths: list[Path]

    def read_blob(self, blob: Blob) -> bytes:
        return blob if isinstance(blob, bytes) else (self.directory / "blobs" / blob).read_bytes()

    def list_events(self, event_type: str) -> list[Fields]:
        return [event for event in self.events if event["type"] == event_type]

    def list_notes(self, note_type: str) -> list[Fields]:
        return [note for note in self.notes if note["type"] == note_type]


def is_manifest_exchange(body: bytes) -> bool:
    """Return whether the frame is one of the manifest port, or has no content."""
    return body[1:10] in (b"", b"\xa8revision", b"\xa8manifest")


def _read_events(path: Path) -> Iterator[Fields]:
    data, offset = path.read_bytes(), 0
    # A killed process can leave an incomplete event, whose frame it has not sent.
    while (end := offset + 4 + int.from_bytes(data[offset : offset + 4])) <= len(data):
        yield {**msgspec.msgpack.decode(data[offset + 4 : end]), "node": path.stem}
        offset = end


def load_capture(directory: Path) -> Capture:
    events = [event for path in directory.glob("events/*") for event in _read_events(path)]
    patterns = ("cluster/nodes/aggregator-*/**/*", "copies/aggregator-*/**/*")
    return Capture(
        directory,
        load_alliance(directory / "cluster"),
        sorted(events, key=lambda event: event["time"]),
        list(map(json.loads, (directory / "notes.jsonl").read_text().splitlines())),
        [path for pattern in patterns for path in directory.glob(pattern) if path.is_file()],
    )


@dataclass(frozen=True)
class Chunk:
    """A chunk of a ciphertext or of a partial decryption, when its operator first sent it."""

    operator_index: int
    time: float
    call: Blob
    kind: int
    index: int
    round_number: int


@dataclass
class Traffic:
    """A statement has the fields of its payload, and `signer` and `time`."""

    capture: Capture
    # Each distinct frame of an operator, other than on the manifest port, as its first event.
    calls: list[Fields] = field(default_factory=list)
    chunks: dict[bytes, Chunk] = field(default_factory=dict)
    model_chunk_digests: set[bytes] = field(default_factory=set)
    ledgers: list[bytes] = field(default_factory=list)
    statements: dict[str, list[Fields]] = field(default_factory=lambda: defaultdict(list))
    # By round and digest, the headers of each manifest that an aggregator showed.
    manifests: dict[int, dict[bytes, list[Fields]]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    # By round, the cluster version with which it opened. It is 0 for those before version 7.
    opened_versions: dict[int, int] = field(default_factory=dict)
    # By payload, each model certificate that an aggregator showed as published.
    certificates: dict[bytes, Fields] = field(default_factory=dict)
    # By operator index and round. With the policy trainer each has its `noise` event.
    updates: dict[tuple[int, int], list[Fields]] = field(default_factory=lambda: defaultdict(list))
    # By the public key's digest, and then by operator index.
    shares: dict[bytes, dict[int, KeyShare]] = field(default_factory=lambda: defaultdict(dict))

    def read_chunk(self, digest: bytes) -> bytes:
        return msgspec.msgpack.decode(self.capture.read_blob(self.chunks[digest].call))["data"]

    def find_update(self, header: Fields) -> Fields:
        """Return the plaintext that the operator encrypted last before it sent `header`."""
        sent_time = self.chunks[header["chunk_digests"][0]].time
        updates = self.updates[header["operator_index"], header["round_number"]]
        return [update for update in updates if update["time"] < sent_time][-1]

    def add_call(self, event: Fields, operator_index: int) -> None:
        self.calls.append(event)
        if event["kind"] != CALL_KIND:
            return
        call = msgspec.msgpack.decode(self.capture.read_blob(event["body"]))
        if call["type"] == "PutChunk" and call["bucket"]["kind"] == "model":
            self.model_chunk_digests.add(blake3(call["data"]).digest())
        elif call["type"] == "PutChunk":
            _, _, kind, index, _, _, round_number, _ = CHUNK_HEADER.unpack_from(call["data"])
            chunk = Chunk(operator_index, event["time"], event["body"], kind, index, round_number)
            self.chunks.setdefault(blake3(call["data"]).digest(), chunk)
        elif call["type"] == "Submit" and "signed" in call["command"]:
            statement = msgspec.msgpack.decode(call["command"]["signed"]["payload"])
            statement |= {"signer": operator_index, "time": event["time"]}
            self.statements[statement["type"]].append(statement)
        elif call["type"] == "Submit" and call["command"]["type"] == "StoreLedger":
            self.ledgers.append(call["command"]["data"])

    def add_result(self, blob: Blob) -> None:
        data = self.capture.read_blob(blob)
        if b"\xa7version" not in data[:12]:
            return
        view = msgspec.msgpack.decode(data)
        if certificate := view.get("latest_certificate"):
            self.certificates[certificate["payload"]] = certificate
        if (active := view.get("active")) and active["manifest_digest"]:
            payloads = [signed["payload"] for _, signed in sorted(active["headers"].items())]
            digest = blake3(msgspec.msgpack.encode(payloads)).digest()
            headers = list(map(msgspec.msgpack.decode, payloads))
            round_number = active["summary"]["round_number"]
            self.manifests[round_number][digest] = headers
            self.opened_versions[round_number] = active.get("opened_version", 0)


def index_traffic(capture: Capture) -> Traffic:
    traffic, seen, noise_by_node = Traffic(capture), set(), {}
    operators = capture.alliance.topology.operators
    index_by_node = {f"operator-{each.name}": index for index, each in enumerate(operators)}
    for event in capture.events:
        index = index_by_node.get(event["node"])
        if event["type"] == "frame" and (index, event["body"]) not in seen:
            seen.add((index, event["body"]))
            if index is None and event["kind"] == RESULT_KIND:
                traffic.add_result(event["body"])
            elif index is not None and not is_manifest_exchange(capture.read_blob(event["body"])):
                traffic.add_call(event, index)
        elif event["type"] == "noise":
            noise_by_node[index] = event
        elif event["type"] == "update":
            update = {**event, "noise": noise_by_node.pop(index, None)}
            traffic.updates[index, event["round_number"]].append(update)
        elif event["type"] == "share":
            share = KeyShare.from_bytes(capture.read_blob(event["data"]))
            traffic.shares[share.public_key.digest][index] = share
    return traffic

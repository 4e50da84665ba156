"""Parser entry points with valid examples, for seeded mutation tests and coverage-guided fuzzing.

A target may raise only its `refusals`. Where a checksum or signature would stop every mutation,
the target recomputes it, as a corrupt writer or a dishonest signer would.
"""

import copy
import tempfile
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from cerise.crypto import CiphertextError, DecryptionError, KeyShare, PublicKey, UpdateFormat
from cerise.crypto.serialization import add_checksum, encode_record
from cerise.errors import CeriseError, InputError, StorageError
from cerise.raft.core import log, messages, wire
from cerise.raft.storage import segment_format, snapshots
from cerise.reservations.state import batch, entry_codec
from cerise.rounds import certificates, protocol
from cerise.rounds.keys import EpochCertificate, KeyGenerationError
from cerise.rounds.keys.messages import EpochStatement, KeyRequest, decode_message
from cerise.rounds.log import commands
from cerise.rounds.log.state import LogState
from cerise.rounds.log.transitions import apply_command
from cerise.rounds.signing import Certificate, VerificationError, decode_statement
from cerise.transport import frames
from tests.crypto.harness import LocalRound, get_key_shares
from tests.fuzz.gateway_targets import (
    create_http_parser,
    create_request_kernel_parser,
    create_site_protocol_parser,
)
from tests.fuzz.identity_targets import create_identity_parsers
from tests.reservations.entries import create_full_batch
from tests.reservations.old_formats import encode_batch
from tests.rounds import log_commands
from tests.rounds.keys.network import KeyNetwork

# What a bare msgspec decoder raises. The transport and the log replay treat all three alike.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


@dataclass(frozen=True)
class Target:
    parse: Callable[[bytes], object]
    examples: Sequence[bytes]
    refusals: tuple[type[Exception], ...]

    def is_accepted(self, data: bytes) -> bool:
        """Return whether `data` parses. Any exception but a refusal propagates."""
        try:
            self.parse(data)
        except self.refusals:
            return False
        return True


def create_transport_frame_target() -> Target:
    def parse(data: bytes) -> None:
        whole = list(frames.FrameParser(1000).parse_frames(data))
        parser, size = frames.FrameParser(1000), 1 + len(data) % 11
        pieces = [data[start : start + size] for start in range(0, len(data), size)]
        assert [frame for piece in pieces for frame in parser.parse_frames(piece)] == whole

    example = b"".join(frames.encode_header(kind, kind) + bytes(kind) for kind in (0, 5, 30))
    return Target(parse, [example], (frames.ProtocolError,))


def _create_snapshot_metadata() -> messages.SnapshotMetadata:
    file = messages.FileInfo("state", 10, 7)
    return messages.SnapshotMetadata(
        epoch=1, position=messages.LogPosition(5, 2, 1000, ((0, 1),)), files=(file,)
    )


def _assert_checksum(data: bytes) -> None:
    """Check a leading CRC-32. The fuzzer can forge one, so accepted input may be new."""
    assert int.from_bytes(data[:4], "little") == zlib.crc32(data[4:])


def create_raft_message_target() -> Target:
    examples = [
        messages.Append(1, 2, 0, 3, 0, 4, 2, 4, 0, [messages.Record(2, 1000, b"entry")]),
        messages.VoteRequest(1, 2, 0, 3, True, False, 4, 2, 0),
        messages.SnapshotOffer(
            1, 2, 0, 3, messages.LogPosition(), *_create_snapshot_metadata().files
        ),
        messages.ChunkResponse(1, 2, 0, 3, "state", 0, b"data"),
    ]
    encoded = list(map(messages.encode_message, examples))
    return Target(messages.decode_message, encoded, (InputError,))


def create_raft_frame_target() -> Target:
    """The first byte selects the frame's kind."""

    def parse(data: bytes) -> None:
        wire.decode_frame(wire.APPEND_KIND + sum(data[:1]) % 2, data[1:])

    records = [messages.Record(2, 1000, b"entry"), messages.Record(2, 1000, b"", ((1, 7),))]
    examples = [
        messages.Append(1, 2, 0, 3, 0, 4, 2, 4, 0, records),
        messages.AppendResponse(1, 2, 0, 3, 0, 4, 0, False, 1000, (3, 1)),
    ]
    pairs = map(wire.encode_frame, examples)
    encoded = [bytes([kind - wire.APPEND_KIND]) + payload for kind, payload in pairs]
    return Target(parse, encoded, (InputError,))


def create_raft_segment_target() -> Target:
    header = segment_format.SegmentHeader(1, segment_format.HEADER_BYTES, b"saltsalt")
    block = segment_format.encode_header(header)
    writes = [log.LogWrite(log.HardState(), i, 1, [messages.Record(1, 9, b"x")]) for i in range(3)]
    sealed = list(map(segment_format.encode_frame, writes))
    for number, frame in enumerate(sealed):
        segment_format.seal_frame(frame, header.salt, number)

    def parse(data: bytes) -> None:
        # The input leaves out the zeros that pad the header to its block.
        segment = data[:64].ljust(len(block), b"\0") + data[64:]
        start = len(block)
        for frame in segment_format.decode_frames(segment, segment_format.decode_header(segment)):
            _assert_checksum(segment[start + len(header.salt) : frame.end_offset])
            start = frame.end_offset

    return Target(parse, [block[:64] + b"".join(sealed)], (StorageError,))


def create_raft_manifest_target() -> Target:
    def parse(data: bytes) -> None:
        snapshots.decode_metadata(data)
        _assert_checksum(data[16:])

    return Target(parse, [snapshots.encode_metadata(_create_snapshot_metadata())], (StorageError,))


def create_reservation_entry_target() -> Target:
    seeds = [
        encode_batch(create_full_batch(version, record_count))
        for version in (5, batch.FORMAT_VERSION)
        for record_count in (1, 70)
    ]
    return Target(entry_codec.decode_batch, seeds, (CeriseError, *DECODE_ERRORS))


def create_round_call_target() -> Target:
    """Calls that operators send. A submitted command is also applied to an open round."""
    decoder = msgspec.msgpack.Decoder(protocol.Call)
    state = LogState()
    apply_command(state, log_commands.activate_epoch(), 0)
    apply_command(state, commands.OpenRound(1, "hybrid"), 0)

    def parse(data: bytes) -> None:
        if isinstance(call := decoder.decode(data), protocol.Submit):
            apply_command(copy.deepcopy(state), call.command, 1)

    calls = [
        protocol.Submit(log_commands.contribute(3, 1)),
        protocol.ExchangeKeyMessage(b"message"),
    ]
    return Target(parse, list(map(msgspec.msgpack.encode, calls)), (CeriseError, *DECODE_ERRORS))


def _create_local_round() -> LocalRound:
    local_round = LocalRound(get_key_shares(3, 2), UpdateFormat(20, 1.0))
    local_round.decrypt_partially()
    return local_round


def create_contribution_target() -> Target:
    local_round = _create_local_round()
    cipher, chunks = local_round.cipher, local_round.contributions[0]

    def parse(data: bytes) -> None:
        index = 0 if len(data) > 1000 else 1
        cipher.verify_chunk(0, index, data)
        # The proof covers every byte of a threshold chunk.
        assert index == 1 or data == chunks[0]
        cipher.add_chunks(index, [data, local_round.contributions[1][index]])

    return Target(parse, chunks, (CiphertextError,))


def create_opening_target() -> Target:
    local_round = _create_local_round()
    sums, partials = local_round.sums, local_round.partials
    expected = local_round.compute_expected_sum()

    def parse(data: bytes) -> None:
        is_partial = len(data) > 1000
        opened = local_round.cipher.open_sum(
            local_round.key_shares[0],
            range(3),
            sums if is_partial else [sums[0], data],
            {0: partials[0], 1: [data] if is_partial else partials[1]},
        )
        assert np.array_equal(opened.values, expected)

    return Target(parse, [partials[1][0], sums[1]], (DecryptionError,))


def create_public_key_target() -> Target:
    example = get_key_shares(3, 2)[0].public_key.to_bytes()
    return Target(lambda data: PublicKey.from_bytes(data).digest, [example], (CiphertextError,))


def create_key_share_target() -> Target:
    def parse(data: bytes) -> object:
        return KeyShare.from_bytes(add_checksum(data)).secret_multiplier

    return Target(parse, [get_key_shares(3, 2)[0].to_bytes()[:-32]], (CiphertextError,))


class _TemporaryNetwork(KeyNetwork):
    def __init__(self) -> None:
        self._temporary_directory = tempfile.TemporaryDirectory()
        super().__init__(Path(self._temporary_directory.name), 10)


def create_epoch_certificate_target() -> Target:
    network = _TemporaryNetwork()
    encoded = network.wait_for_epoch(1).encoded

    def parse(data: bytes) -> None:
        assert EpochCertificate.decode(data, network.roster).public_key == network.log[0].public_key

    return Target(parse, [encoded], (KeyGenerationError,))


def create_signed_epoch_statement_target() -> Target:
    network = _TemporaryNetwork()
    payload = decode_message(network.wait_for_epoch(1).encoded, Certificate).payload

    def parse(data: bytes) -> None:
        statement = decode_statement(data, EpochStatement)
        signatures = {i: network.signers[i].sign_statement(statement).signature for i in range(10)}
        EpochCertificate.decode(encode_record(Certificate(data, signatures)), network.roster)

    return Target(parse, [payload], (VerificationError,))


def create_key_request_target() -> Target:
    network = _TemporaryNetwork()
    network.run_step()
    network.poll_relay(0)

    def parse(data: bytes) -> None:
        relay = copy.copy(network.relay)
        vars(relay).update(copy.deepcopy(vars(relay), {id(network.roster): network.roster}))
        relay.handle_request(0, data, None, 0, 0.0)

    request = decode_message(network.managers[0].create_request(), KeyRequest)
    examples = [request, msgspec.structs.replace(request, progress=None)]
    return Target(parse, list(map(encode_record, examples)), (KeyGenerationError,))


def create_key_reply_target() -> Target:
    network = _TemporaryNetwork()
    network.run_step()
    # One operator is about to get the proposal, and then its first delivery.
    index = next(i for i, manager in network.managers.items() if manager._progress is None)
    managers = [copy.copy(network.managers[index])]
    proposal = network.send_request(index, managers[0].create_request())
    network.managers[index].handle_reply(proposal, 0)
    network.paused = {index}
    network.run_for(0.5)
    managers.append(network.managers[index])
    delivery = network.send_request(index, managers[1].create_request())

    def parse(data: bytes) -> None:
        for original in managers:
            manager = copy.copy(original)
            manager._participant = copy.copy(original._participant)
            manager.handle_reply(data, 0)
            manager.create_request()

    return Target(parse, [proposal, delivery], (KeyGenerationError,))


def create_model_certificate_target() -> Target:
    network = _TemporaryNetwork()
    payload = log_commands.certify(0, 1, bytes(32)).signed.payload
    statement = decode_statement(payload, certificates.ModelStatement)
    signatures = {i: network.signers[i].sign_statement(statement).signature for i in range(10)}

    def parse(data: bytes) -> None:
        certificate = certificates.decode_certificate(data)
        assert certificates.verify_model_certificate(certificate, network.roster) == statement

    example = certificates.encode_certificate(Certificate(payload, signatures))
    return Target(parse, [example], (VerificationError,))


def create_identity_target(name: str) -> Target:
    parse, example = create_identity_parsers()[name]
    return Target(parse, [example], (CeriseError,))


IDENTITY_TARGET_NAMES = (
    "topology",
    "manifest",
    "authority-certificate",
    "token",
    "signed-token-claims",
    "join-request",
)
TARGET_FACTORIES: dict[str, Callable[[], Target]] = {
    "transport-frame": create_transport_frame_target,
    "site-frame": lambda: Target(*create_site_protocol_parser(), (InputError,)),
    "request-kernel": lambda: Target(*create_request_kernel_parser(), (InputError,)),
    "http-request": lambda: Target(*create_http_parser(), (InputError,)),
    "raft-message": create_raft_message_target,
    "raft-frame": create_raft_frame_target,
    "raft-segment": create_raft_segment_target,
    "raft-manifest": create_raft_manifest_target,
    "reservation-entry": create_reservation_entry_target,
    "round-call": create_round_call_target,
    "contribution": create_contribution_target,
    "opening": create_opening_target,
    "public-key": create_public_key_target,
    "key-share": create_key_share_target,
    "epoch-certificate": create_epoch_certificate_target,
    "signed-epoch-statement": create_signed_epoch_statement_target,
    "key-request": create_key_request_target,
    "key-reply": create_key_reply_target,
    "model-certificate": create_model_certificate_target,
    **{name: partial(create_identity_target, name) for name in IDENTITY_TARGET_NAMES},
}

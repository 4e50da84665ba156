"""Makes each node of the check record its frames, and each operator its secrets.

The frames are those inside TLS. This file also runs under the previous release, so it imports
nothing from `benchmarks`. `record.py` reads what it writes.
"""

import os
import sys
import time
from pathlib import Path

import msgspec
from blake3 import blake3

from cerise.bench.faults.hooks import install_hooks

CALL_HEADER_SIZE = 9
CALL_KIND = 241
MAX_INLINE_SIZE = 4096


class Recorder:
    def __init__(self, node_directory):
        self.node_directory = node_directory
        self._directory = Path(os.environ["CERISE_CAPTURE_DIRECTORY"])
        path = self._directory / "events" / f"{node_directory.name}.{os.getpid()}"
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def write_event(self, event_type, **fields):
        data = msgspec.msgpack.encode({"type": event_type, "time": time.monotonic(), **fields})
        os.write(self._descriptor, len(data).to_bytes(4) + data)

    def store_blob(self, data):
        """Return small `data` itself, and otherwise the name of its file."""
        if len(data) <= MAX_INLINE_SIZE:
            return data
        path = self._directory / "blobs" / blake3(data).hexdigest()
        if not path.exists():
            temporary_path = path.with_suffix(f".{os.getpid()}")
            temporary_path.write_bytes(data)
            temporary_path.rename(path)
        return path.name


def signal_at_step(node_directory, body):
    """Signal this process before it submits the command that the file `trigger` names."""
    path = node_directory / "trigger"
    if b"Submit" in body[:16] and path.exists():
        command, signal_number = path.read_bytes().split()
        if command in body[:64]:
            path.unlink()
            os.kill(os.getpid(), int(signal_number))


def capture_frames(recorder):
    from cerise.transport.calls import CallTable
    from cerise.transport.connection import Connection

    send, handle_call = Connection.send, CallTable.handle_call

    def record_and_send(self, kind, *parts):
        body = b"".join(parts)[CALL_HEADER_SIZE * (kind >= CALL_KIND) :]
        signal_at_step(recorder.node_directory, body)
        peer_role, blob = str(self.peer.role), recorder.store_blob(body)
        recorder.write_event("frame", peer_role=peer_role, kind=kind, body=blob)
        return send(self, kind, *parts)

    def record_and_handle(self, payload, handler):
        if self._peer_name.startswith("operator"):
            recorder.write_event("call", body=recorder.store_blob(payload[CALL_HEADER_SIZE:]))
        handle_call(self, payload, handler)

    Connection.send, CallTable.handle_call = record_and_send, record_and_handle


def capture_updates(recorder):
    from cerise.crypto import RoundCipher
    from cerise.crypto.body import BodyCipher

    quantize, encrypt, create_body_cipher = (
        RoundCipher.quantize,
        RoundCipher.encrypt,
        BodyCipher.__init__,
    )
    latest = {}

    def record_and_quantize(self, values):
        latest["floats"] = values.tobytes()
        return quantize(self, values)

    def record_and_create(self, parameters, public_seed, key):
        if sys._getframe(1).f_code.co_name == "encrypt":
            latest["key"] = key.astype("<i4").tobytes()
        create_body_cipher(self, parameters, public_seed, key)

    def encrypt_and_record(self, update, key_share):
        latest["key"] = b""
        chunks = list(encrypt(self, update, key_share))
        # An operator also encrypts at its start, to load its kernels.
        if sys._getframe(1).f_code.co_name == "create_upload":
            recorder.write_event(
                "update",
                round_number=self.codec._round_number,
                step=self.grid.step,
                values=recorder.store_blob(update.values.tobytes()),
                floats=recorder.store_blob(latest["floats"]),
                key=recorder.store_blob(latest["key"]),
            )
            if (recorder.node_directory / "corrupt-body").exists():
                chunks[-1] = chunks[-1][:-64] + bytes(64)
        return chunks

    RoundCipher.quantize, RoundCipher.encrypt = record_and_quantize, encrypt_and_record
    BodyCipher.__init__ = record_and_create


def capture_privacy(recorder):
    from cerise.learning.privacy import sampling
    from cerise.learning.privacy.noise import SecureRandom
    from cerise.rounds.keys.store import KeyStore

    add_noise, list_units = SecureRandom.add_gaussian_noise, sampling._list_eligible_units
    save_share = KeyStore.save_share

    def add_and_record(self, values, standard_deviation):
        gradient = values.copy()
        add_noise(self, values, standard_deviation)
        recorder.write_event(
            "noise",
            gradient=recorder.store_blob(gradient.tobytes()),
            noised=recorder.store_blob(values.tobytes()),
        )

    def record_units(sites, schedule, round_number):
        groups = list(list_units(sites, schedule, round_number))
        names = [unit.name for units, _ in groups for unit in units]
        recorder.write_event("sample", round_number=round_number, site_names=names)
        return groups

    def record_and_save(self, key_share):
        recorder.write_event("share", data=recorder.store_blob(key_share.to_bytes()))
        save_share(self, key_share)

    SecureRandom.add_gaussian_noise, sampling._list_eligible_units = add_and_record, record_units
    KeyStore.save_share = record_and_save


def install_capture():
    arguments = sys.orig_argv
    if "node" not in arguments or arguments[arguments.index("node") + 1] != "run":
        return
    node_directory = Path(arguments[arguments.index("node") + 2])
    role = node_directory.name.partition("-")[0]
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if role in ("operator", "aggregator"):
        recorder = Recorder(node_directory)
        capture_frames(recorder)
    install_hooks()
    if role == "operator":
        capture_updates(recorder)
        capture_privacy(recorder)


install_capture()

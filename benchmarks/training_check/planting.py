"""Falsifies the first rounds of a clean capture of the policy trainer, to show that checks fail."""

import dataclasses
import tempfile
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.training_check.checks import find_violations
from benchmarks.training_check.decryption_checks import add_ciphertexts, interpolate_at
from benchmarks.training_check.model_checks import list_published
from benchmarks.training_check.record import (
    CHUNK_HEADER,
    PARTIAL,
    Capture,
    Traffic,
    index_traffic,
)
from benchmarks.training_check.secrecy_checks import create_cipher
from cerise.crypto.body import BodyCipher
from cerise.crypto.threshold import decrypt_blocks_partially


class Planter:
    """Each `plant_NAME` method changes `traffic`, so that the check NAME must fail."""

    def __init__(self, capture: Capture, directory: Path) -> None:
        self.capture = capture = dataclasses.replace(
            capture, events=list(capture.events), notes=[], aggregator_paths=[]
        )
        self.traffic: Traffic = index_traffic(capture)
        self._directory = directory
        self._statement = list_published(self.traffic)[-1]
        self._round_number = self._statement["round_number"]
        self._manifests = self.traffic.manifests[self._round_number]
        self._headers = self._manifests[self._statement["manifest_digest"]]
        self._update = self.traffic.find_update(self._headers[0])
        self._cipher = create_cipher(self.traffic, self._headers[0])
        self._shares = self.traffic.shares[self._cipher.public_key.digest]
        self._partials = [
            digest
            for digest, chunk in self.traffic.chunks.items()
            if (chunk.kind, chunk.round_number) == (PARTIAL, self._round_number)
        ]

    def plant_secret_in_message(self) -> None:
        values = self.capture.read_blob(self._update["values"])
        self.capture.events.append({"type": "frame", "body": b"odd" + values[: len(values) // 2]})

    def plant_secret_in_file(self) -> None:
        path = self._directory / "leak"
        path.write_bytes(b"x" + self.capture.read_blob(self._update["key"]))
        self.capture.aggregator_paths.append(path)

    def plant_unknown_message(self) -> None:
        body = msgspec.msgpack.encode({"type": "Watch", "version": 1, "loss": 0.25})
        self.traffic.calls.append({"node": "planted", "body": body})

    def plant_uncaptured_message(self) -> None:
        self.capture.events.append({"type": "call", "node": "planted", "body": b"call"})

    def plant_unknown_chunk(self) -> None:
        digest = self._partials[0]
        self.traffic.chunks[b"sum"] = dataclasses.replace(self.traffic.chunks[digest], kind=2)

    def plant_weak_ledger(self) -> None:
        self.traffic.ledgers.append(bytes(len(self.traffic.ledgers[0])))

    def plant_ledger_size(self) -> None:
        self.traffic.ledgers.append(self.traffic.ledgers[0][1:])

    def plant_weak_mask(self) -> None:
        """Encrypt a body without its error, so that linear algebra gives the key."""
        values = np.frombuffer(self.capture.read_blob(self._update["values"]), np.int32)
        values = values[self._cipher.codec.get_body_slice(1)]
        body = (values << 10) + self._create_body_cipher().compute_mask(1, len(values))
        self._replace_chunk(self._headers[0]["chunk_digests"][1], body.tobytes())

    def plant_reused_mask(self) -> None:
        """Encrypt another operator's body under the first one's key."""
        update = self.traffic.find_update(self._headers[1])
        update["key"] = self._update["key"]
        values = np.frombuffer(self.capture.read_blob(update["values"]), np.int32)
        values = values[self._cipher.codec.get_body_slice(1)]
        body = self._create_body_cipher().encrypt_chunk(1, values)
        self._replace_chunk(self._headers[1]["chunk_digests"][1], body.tobytes())

    def plant_second_update(self) -> None:
        key = self._headers[0]["operator_index"], self._round_number
        self.traffic.updates[key].append(self._update)

    def plant_missing_noise(self) -> None:
        """Let a third of the noise have been the gradient."""
        noise = self._update["noise"]
        noised = np.frombuffer(self.capture.read_blob(noise["noised"]), np.float32)
        self._update["noise"] = {**noise, "gradient": (noised / 3).tobytes()}

    def plant_unexplained_share(self) -> None:
        self._decrypt_other_sum(self._headers[:1])

    def plant_second_sum(self) -> None:
        self._manifests[b"second"] = self._headers[1:]
        self._decrypt_other_sum(self._headers[1:])

    def plant_small_sum(self) -> None:
        self._manifests[b"small"] = self._headers[:9]
        self._decrypt_other_sum(self._headers[:9])

    def plant_early_share(self) -> None:
        statements = self.traffic.statements["Endorsement"]
        for statement in [each for each in statements if self._is_of_round(each)][9:]:
            statement["time"] = float("inf")

    def plant_gradient_quorum(self) -> None:
        noise = self._update["noise"]
        self._update["noise"] = {**noise, "gradient": noise["noised"]}
        for index, header in enumerate(self._headers):
            header["activity"] = float(index < 5)

    def plant_wrong_sum(self) -> None:
        self._update["key"] = self.traffic.find_update(self._headers[1])["key"]

    def plant_nine_shares(self) -> None:
        """Share the same value again, with a polynomial of degree 8."""
        context, shares = self._cipher.public_key.context, {}
        primes = context.parameters.primes
        for digest in self._partials:
            point = context.holders.index(self.traffic.chunks[digest].operator_index) + 1
            data = self.traffic.read_chunk(digest)[CHUNK_HEADER.size :]
            shares[point] = np.frombuffer(data, np.uint32).reshape(len(primes), -1)
        weak = {0: interpolate_at(0, shares, primes), **dict(list(shares.items())[:8])}
        for digest, point in zip(self._partials, shares, strict=True):
            share = interpolate_at(point, weak, primes).astype(np.uint32)
            self._replace_chunk(digest, share.tobytes())

    def plant_shared_seed(self) -> None:
        first, last = min(self._shares), max(self._shares)
        seeds = self._shares[last].seeds + self._shares[first].seeds[:32]
        self.traffic.shares[b"other"] = self._shares | {
            last: dataclasses.replace(self._shares[last], seeds=seeds)
        }

    def plant_wrong_model(self) -> None:
        """Take the step on another sum than the signed model did."""
        self._update["values"] = self.traffic.find_update(self._headers[1])["values"]
        for header in self._headers:
            header["activity"] = 1.0

    def plant_unknown_model_chunk(self) -> None:
        self.traffic.model_chunk_digests.add(b"other")

    def plant_signature_count(self) -> None:
        certificate = next(iter(self.traffic.certificates.values()))
        for index in list(certificate["signatures"])[9:]:
            certificate["signatures"][index] = bytes(64)

    def plant_second_model(self) -> None:
        self._add_certificate(epoch=1000)

    def plant_model_parent(self) -> None:
        self._add_certificate(round_number=self._round_number + 1, parent_digest=b"other")

    def plant_budget_exceeded(self) -> None:
        span = self.capture.alliance.topology.privacy.backlog_round_count
        for round_number in (1, 1 + span):
            event = {"node": "planted", "round_number": round_number, "site_names": ["site"]}
            self.capture.events.append({"type": "sample", **event})

    def plant_budget_fell(self) -> None:
        self.capture.notes += [{"type": "budget", "node": "o", "epsilon": x} for x in (0.2, 0.1)]

    def _is_of_round(self, statement: dict) -> bool:
        return statement["round_number"] == self._round_number

    def _create_body_cipher(self) -> BodyCipher:
        key = np.frombuffer(self.capture.read_blob(self._update["key"]), np.int32)
        parameters = self._cipher.public_key.context.parameters
        return BodyCipher(parameters, self._cipher.codec.round_digest, key)

    def _replace_chunk(self, digest: bytes, content: bytes) -> None:
        data = self.traffic.read_chunk(digest)[: CHUNK_HEADER.size] + content
        call = msgspec.msgpack.encode({"data": data})
        self.traffic.chunks[digest] = dataclasses.replace(self.traffic.chunks[digest], call=call)

    def _decrypt_other_sum(self, headers: list[dict]) -> None:
        chunk = self.traffic.chunks[b"planted"] = self.traffic.chunks[self._partials[0]]
        ciphertext = add_ciphertexts(self.traffic, headers, 0)
        partial = decrypt_blocks_partially(self._shares[chunk.operator_index], ciphertext, 0)
        self._replace_chunk(b"planted", partial.tobytes())

    def _add_certificate(self, **changes: object) -> None:
        payload = msgspec.msgpack.encode(self._statement | changes)
        self.traffic.certificates[payload] = {"payload": payload, "signatures": {}}


def plant_violations(capture: Capture) -> bool:
    """Return whether the unchanged rounds pass, and each planted violation fails its check."""
    end_time = capture.list_events("update")[45]["time"]
    capture.events = [event for event in capture.events if event["time"] < end_time]
    plants: dict[str, Callable[[Planter], None]] = {"nothing": lambda _: None}
    plants |= {name[6:]: plant for name, plant in vars(Planter).items() if name[:6] == "plant_"}
    has_passed = True
    for name, plant in plants.items():
        with tempfile.TemporaryDirectory() as directory:
            planter = Planter(capture, Path(directory))
            plant(planter)
            failed_checks = sorted(find_violations(planter.traffic))
        is_expected = not failed_checks if name == "nothing" else name in failed_checks
        print(f"{name}: {failed_checks}{'' if is_expected else ' MISSED'}", flush=True)
        has_passed &= is_expected
    return has_passed

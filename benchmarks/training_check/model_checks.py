"""Checks the signed and published models against the plaintext updates, and the budgets."""

import contextlib
from collections import defaultdict
from itertools import pairwise

import msgspec
import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from benchmarks.training_check.decryption_checks import THRESHOLD
from benchmarks.training_check.record import Fields, Traffic
from benchmarks.training_check.secrecy_checks import Violations
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import apply_update_sum, create_initial_state
from cerise.rounds.certificates import decode_certificate
from cerise.rounds.operator.models import Model, encode_model

_COMMON_ROUND_SECONDS = 3 * 3600


def _compute_models(traffic: Traffic) -> dict[bytes, Model]:
    """Return, by manifest digest, one step of the product's optimizer on the plaintext sum."""
    layout = ModelLayout(traffic.capture.alliance.topology.training.hidden_width)
    initial = encode_model(create_initial_state(layout))
    model_by_digest, model_by_manifest = {initial.training_file.digest: initial}, {}
    for _, manifests in sorted(traffic.manifests.items()):
        for digest, headers in manifests.items():
            if (parent := model_by_digest.get(headers[0]["parent_digest"])) is None:
                continue
            updates = list(map(traffic.find_update, headers))
            blobs = (traffic.capture.read_blob(update["values"]) for update in updates)
            total = sum(np.frombuffer(blob, np.int32).astype(np.int64) for blob in blobs)
            total = total.astype(np.float32) * np.float32(updates[0]["step"])
            activities = [header.get("activity", 1.0) for header in headers]
            model = encode_model(apply_update_sum(parent.state, total, activities))
            model_by_manifest[digest] = model_by_digest.setdefault(
                model.training_file.digest, model
            )
    return model_by_manifest


def _count_signatures(traffic: Traffic, certificate: Fields) -> int:
    alliance, count = traffic.capture.alliance, 0
    parts = (b"cerise-rounds-statement-1", alliance.cluster_id.encode(), certificate["payload"])
    for index, signature in certificate["signatures"].items():
        with contextlib.suppress(InvalidSignature):
            public_key = Ed25519PublicKey.from_public_bytes(alliance.operator_public_keys[index])
            public_key.verify(signature, b"\0".join(parts))
            count += 1
    return count


def list_published(traffic: Traffic) -> list[Fields]:
    statements = map(msgspec.msgpack.decode, traffic.certificates)
    return sorted(statements, key=lambda statement: statement["round_number"])


def check_models(traffic: Traffic) -> Violations:
    models, published = _compute_models(traffic), list_published(traffic)
    for statement in traffic.statements["ModelStatement"] + published:
        digest, round_number = statement["manifest_digest"], statement["round_number"]
        model, headers = models.get(digest), traffic.manifests[round_number].get(digest, [])
        if (
            model is None
            or statement["training_file"]["digest"] != model.training_file.digest
            or statement["inference_file"]["digest"] != model.inference_file.digest
            or statement["contributor_indexes"] != [each["operator_index"] for each in headers]
        ):
            yield "wrong_model", f"round {round_number}"
    expected_digests = {digest for model in models.values() for digest in model.index_chunks()}
    if unknown_digests := traffic.model_chunk_digests - expected_digests:
        yield "unknown_model_chunk", f"{len(unknown_digests)} chunks"
    for certificate in traffic.certificates.values():
        if _count_signatures(traffic, certificate) < THRESHOLD:
            yield "signature_count", repr(certificate["payload"][:80])
    for path in traffic.capture.directory.glob("cluster/nodes/operator-*/data/rounds"):
        payload = decode_certificate((path / "model.certificate.json").read_bytes()).payload
        digests = [blake3(each.read_bytes()).digest() for each in path.glob("model*.safetensors")]
        if msgspec.msgpack.decode(payload)["training_file"]["digest"] not in digests:
            yield "wrong_stored_model", str(path)


def check_model_order(traffic: Traffic) -> Violations:
    """A model follows the previous one, unless a rollback of every disk has removed that."""
    published, parent_digests = list_published(traffic), set()
    rollbacks = traffic.capture.list_notes("rollback")
    for parent, child in pairwise(published):
        if parent["round_number"] == child["round_number"]:
            yield "second_model", f"round {child['round_number']}"
        if not any(each["first"] <= parent["round_number"] <= each["last"] for each in rollbacks):
            parent_digests.clear()
        parent_digests.add(parent["training_file"]["digest"])
        if child["parent_digest"] not in parent_digests:
            yield "model_parent", f"round {child['round_number']}"


def check_budgets(traffic: Traffic) -> Violations:
    """Apart from common rounds, a site is eligible in one span of rounds, and once in each."""
    capture, topology = traffic.capture, traffic.capture.alliance.topology
    interval = np.ceil(_COMMON_ROUND_SECONDS / topology.training.period_seconds)
    rounds_by_site = defaultdict(list)
    for event in capture.list_events("sample"):
        for name in event["site_names"]:
            rounds_by_site[event["node"], name].append(event["round_number"])
    for site, rounds in rounds_by_site.items():
        initial = [n for n in rounds if topology.privacy.has_lifetime_budget or n % interval]
        span = max(initial) - min(initial) + 1 if initial else 0
        if len(set(rounds)) < len(rounds) or span > topology.privacy.backlog_round_count:
            yield "budget_exceeded", f"{site} was eligible in {rounds}"
    spent_by_node = defaultdict(float)
    for note in capture.list_notes("budget"):
        if note["epsilon"] < spent_by_node[note["node"]]:
            yield "budget_fell", repr(note)
        if note["epsilon"] > topology.privacy.epsilon:
            yield "budget_exceeded", repr(note)
        spent_by_node[note["node"]] = note["epsilon"]

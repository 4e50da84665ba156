"""A worker process that watches the rounds, and runs sites that follow the published models.

It reads the cluster directory and one for its sites, and replies once it runs. The next message is
a timeout: it waits for a new model at every site, and replies whether that came, with the record.
"""

import asyncio
import contextlib
import random
import time
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import structlog
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from cerise.bench.load.generator import issue_site_tokens
from cerise.bench.load.record import ModelRecord, ModelUse, RoundObservation
from cerise.bench.rounds.checker import compute_expected_state, create_grid
from cerise.bench.workers import receive_from_parent, send_to_parent
from cerise.config.alliance import load_alliance
from cerise.errors import InputError, UnavailableError
from cerise.identity.tls import create_admin_context
from cerise.learning.training.optimizer import decode_state, encode_state
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.rounds.client import RoundClient
from cerise.rounds.records import RoundSummary
from cerise.rounds.signing import Certificate
from cerise.site.follower import ModelFollower
from cerise.site.view import AllianceView

_SITE_INDEX = 16_000_000
_POLL_SECONDS = 0.5
_RETAINED_MODEL_COUNT = 12


class ModelObserver:
    def __init__(self, cluster_directory: Path, site_directory: Path) -> None:
        self.record = ModelRecord()
        self._alliance = alliance = load_alliance(cluster_directory)
        self._settings = alliance.topology.training
        self._client = RoundClient(
            alliance, create_admin_context(alliance, cluster_directory), timeout_seconds=3
        )
        operators = alliance.topology.list_trainer_indexes()
        keys = [(index << SITE_INDEX_BITS | _SITE_INDEX) << 8 for index in operators]
        self._tokens = list(issue_site_tokens(cluster_directory, keys).values())
        self._site_directory = site_directory
        self._member_counts: dict[int, int] = {}
        self._downloaded_rounds: set[int] = set()
        self._last_training_file = b""
        self._last_uses: dict[int, ModelUse] = {}

    async def observe_cluster(self) -> None:
        """Record until cancelled."""
        await asyncio.gather(self._watch_rounds(), *map(self._run_site, range(len(self._tokens))))

    async def wait_for_new_model(self, timeout_seconds: float) -> bool:
        """Return whether a round after this one was downloaded, and every site uses a new model."""
        deadline, current_round = time.monotonic() + timeout_seconds, self._get_current_round()
        while time.monotonic() < deadline:
            versions = [use.version or 0 for use in self._last_uses.values()]
            if min(*versions, max(self._downloaded_rounds, default=0)) > current_round:
                return True
            await asyncio.sleep(_POLL_SECONDS)
        return False

    def _get_current_round(self) -> int:
        elapsed_seconds = time.time() - self._alliance.start_time_seconds
        return int(elapsed_seconds // self._settings.period_seconds)

    def _get_round(self, round_number: int) -> RoundObservation:
        return self.record.rounds.setdefault(round_number, RoundObservation())

    async def _watch_rounds(self) -> None:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            # InputError: the aggregators no longer retain a model that they listed.
            with contextlib.suppress(UnavailableError, InputError):
                report = await self._client.list_rounds(100)
                self._member_counts |= {key.epoch: len(key.member_indexes) for key in report.epochs}
                for summary in report.rounds:
                    self._note_summary(summary)
                published = [
                    each.round_number for each in report.rounds if each.phase == "published"
                ]
                for round_number in reversed(published[:_RETAINED_MODEL_COUNT]):
                    if round_number > max(self._downloaded_rounds, default=published[0] - 1):
                        await self._download_model(round_number)
                        self._note_summary(await self._client.retry_round(round_number))

    def _note_summary(self, summary: RoundSummary) -> None:
        observation = self._get_round(summary.round_number)
        if summary.phase in ("published", "aborted"):
            observation.outcomes.add(summary.phase)
        if summary.sealed_ms is not None:
            observation.contributor_lists.add(summary.contributor_indexes)
        if summary.partial_decryption_count:
            observation.decrypted_sum_sizes.add(len(set(summary.contributor_indexes)))
        if summary.model_digest is not None:
            observation.training_digests.add(summary.model_digest)

    def _note_certificate(self, certificate: Certificate) -> dict[str, Any]:
        statement: dict[str, Any] = msgspec.msgpack.decode(certificate.payload)
        message = b"\0".join(
            [b"cerise-rounds-statement-1", self._alliance.cluster_id.encode(), certificate.payload]
        )
        valid_count = 0
        for operator_index, signature in certificate.signatures.items():
            public_key = self._alliance.operator_public_keys[operator_index]
            with contextlib.suppress(InvalidSignature):
                Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
                valid_count += 1
        observation = self._get_round(statement["round_number"])
        observation.outcomes.add("published")
        observation.valid_signature_counts.add(valid_count)
        observation.contributor_lists.add(tuple(statement["contributor_indexes"]))
        observation.parent_digests.add(statement["parent_digest"].hex())
        observation.training_digests.add(statement["training_file"]["digest"].hex())
        observation.inference_digests.add(statement["inference_file"]["digest"].hex())
        return statement

    async def _download_model(self, round_number: int) -> None:
        certificate, _, data = await self._client.fetch_model(round_number)
        statement = self._note_certificate(certificate)
        observation = self._get_round(round_number)
        observation.training_digests.add(blake3(data).hexdigest())
        if (
            self._settings.trainer == "regression"
            and blake3(self._last_training_file).digest() == statement["parent_digest"]
            and statement["epoch"] in self._member_counts
        ):
            observation.recomputed_digest = await asyncio.to_thread(self._recompute, statement)
        self._last_training_file = data
        self._downloaded_rounds.add(round_number)

    def _recompute(self, statement: dict[str, Any]) -> str:
        state = compute_expected_state(
            decode_state(self._last_training_file),
            statement["round_number"],
            set(statement["contributor_indexes"]),
            create_grid(self._settings, self._member_counts[statement["epoch"]]),
        )
        return blake3(encode_state(state)).hexdigest()

    async def _run_site(self, site: int) -> None:
        """Restart the site every few rounds, with its current, first or no stored model."""
        generator = random.Random(site)
        path = self._site_directory / str(site)
        view = AllianceView(self._alliance)
        first_content = b""
        while True:
            follower = ModelFollower(
                view,
                self._tokens[site],
                model_path=path,
                on_model=partial(self._note_stored_model, path),
            )
            task = asyncio.create_task(follower.run())
            end_time = time.monotonic() + generator.uniform(2, 10) * self._settings.period_seconds
            while time.monotonic() < end_time and not task.done():
                current_round = self._get_current_round()
                model = follower.guard.select_model().model
                use = ModelUse(site, current_round, model.version if model else None)
                if use != self._last_uses.get(site):
                    self._last_uses[site] = use
                    self.record.uses.append(use)
                await asyncio.sleep(0.05)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
            if path.exists():
                first_content = first_content or path.read_bytes()
                # A cancelled write may still replace the old path.
                content = generator.choice((path.read_bytes(), first_content, b""))
                path = path.with_name(f"{site}-{time.monotonic_ns()}")
                if content:
                    path.write_bytes(content)

    def _note_stored_model(self, path: Path, _model: object) -> None:
        _, document, data = path.read_bytes().split(b"\n", 2)
        certificate = msgspec.convert(
            msgspec.json.decode(document)["certificate"], Certificate, str_keys=True
        )
        statement = self._note_certificate(certificate)
        self._get_round(statement["round_number"]).inference_digests.add(blake3(data).hexdigest())


async def _serve_parent() -> None:
    observer = ModelObserver(*map(Path, receive_from_parent(list[str])))
    task = asyncio.create_task(observer.observe_cluster())
    send_to_parent(True)
    timeout_seconds = await asyncio.to_thread(receive_from_parent, float)
    has_progress = await observer.wait_for_new_model(timeout_seconds)
    if task.done():
        task.result()
    send_to_parent((has_progress, observer.record))
    await task


if __name__ == "__main__":
    # Standard output carries the replies, and failed polls are expected.
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    asyncio.run(_serve_parent())

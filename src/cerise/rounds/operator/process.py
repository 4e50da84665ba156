"""The operator's long-running tasks."""

import asyncio
import contextlib
import dataclasses
import time
from concurrent.futures import ThreadPoolExecutor

from prometheus_client import Gauge

from cerise.concurrency import limit_worker_threads, run_until_first
from cerise.config.alliance import Alliance
from cerise.config.version_rules import applies_version_7_rules
from cerise.crypto import KeyShare, RoundCipher
from cerise.crypto.precompile import compile_kernels
from cerise.errors import CeriseError
from cerise.learning.model.layout import ModelLayout
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.training.update import UpdateProducer
from cerise.paths import list_paths
from cerise.rounds import protocol
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.distribution.server import ModelServer
from cerise.rounds.keys import KeyManager
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.deadlines import describe_future_round
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator import holder, participation
from cerise.rounds.operator.checkpoints import Checkpoint, CheckpointStore
from cerise.rounds.operator.ledger_backup import LedgerBackup
from cerise.rounds.operator.mirror import LogMirror
from cerise.rounds.operator.model_recovery import supply_latest_model, wait_for_parent
from cerise.rounds.operator.model_store import ModelStore
from cerise.rounds.operator.models import Model, ModelCache
from cerise.rounds.operator.privacy_monitor import MonitoredTrainer
from cerise.rounds.operator.quality_monitor import monitor_model_quality
from cerise.rounds.operator.restart_rule import RestartRule
from cerise.rounds.operator.services import OperatorServices, RoundSession
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.operator.trainers import create_trainer
from cerise.rounds.roster import create_roster, create_signer
from cerise.rounds.schedule import create_privacy_schedule, create_schedule
from cerise.rounds.signing import Certificate, Signer, decode_statement
from cerise.rounds.update_format import create_update_format
from cerise.runtime.context import NodeContext

_RETRY_SECONDS = 1.0
_POLL_SECONDS = 0.1
_WORKER_THREAD_COUNT = 4
# Lets the nonces of operators that start together share one attestation.
_ATTESTATION_INTERVAL_SECONDS = 0.05
# Running operators have attested a start after this time.
_ATTESTATION_TIMEOUT_SECONDS = 30.0


class Operator:
    """One operator process. Create it in a running event loop."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._schedule = create_schedule(context.alliance)
        self._model_server = ModelServer(context)
        directory = context.data_directory / "rounds"
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        # A crash during a write leaves its temporary file, which can hold a whole ciphertext.
        for path in list_paths(directory, ".*.tmp"):
            path.unlink()
        signer = create_signer(context)
        links = AggregatorLinks(
            context.alliance, context.tls.peer_client, context.get_address, avoids_slow_slots=True
        )
        mirror = LogMirror(links, create_roster(context.alliance))
        settings = context.alliance.topology.training
        if not settings.is_secure:
            context.logger.warning("updates are not private", parameter_set=settings.parameter_set)
        layout = ModelLayout(settings.hidden_width)
        privacy, confirmation = context.alliance.topology.privacy, LedgerConfirmation()
        trainer = create_trainer(
            context.alliance, signer.operator_index, context.data_directory, confirmation
        )
        self._producer = trainer if isinstance(trainer, UpdateProducer) else None
        self._monitor = backup = prepare_sample = None
        if self._producer is not None:
            trainer = self._monitor = MonitoredTrainer(self._producer, privacy, context.registry)
            if privacy.has_site_ledger:
                backup = _create_ledger_backup(context, signer, confirmation)
                prepare_sample = self._producer.prepare_sample
        record = SigningRecord(directory / "signed.json")
        model_store = ModelStore(directory, lambda: context.has_free_disk)
        self._start_seconds = time.monotonic()
        self._services = OperatorServices(
            signer=signer,
            links=links,
            mirror=mirror,
            record=record,
            restart_rule=RestartRule(signer, self._get_clock_round(), record.endorsement_version),
            models=ModelCache(links, mirror, layout, model_store),
            checkpoints=CheckpointStore(context.data_directory, layout),
            trainer=trainer,
            trainer_executor=ThreadPoolExecutor(1, "trainer"),
            upload_path=directory / "upload",
            has_noise=backup is not None,
            prepare_sample=prepare_sample,
            ledger_backup=backup,
            gradient_quorum=self._producer.quorum if self._producer and backup else None,
        )
        self._adopt_alliance(context.alliance)
        self._keys = self._create_key_manager()
        context.on_alliance_change(self._adopt_alliance)
        context.set_readiness(lambda: mirror.view.version >= 0)
        context.set_status(self._get_status)

    async def run_tasks(self) -> None:
        """Run until the node's stop event is set."""
        services, backup = self._services, self._services.ledger_backup
        try:
            await run_until_first(
                *([] if backup is None else [backup.restore_at_start(services.links)]),
                self._context.stop_event.wait(),
                self._model_server.run(),
                services.mirror.follow_log(),
                services.models.follow_models(self._serve_model),
                supply_latest_model(services),
                monitor_model_quality(
                    services.models,
                    self._context.data_directory,
                    self._context.registry,
                    self._context.alliance.topology.privacy.unit,
                ),
                self._exchange_key_messages(),
                self._exchange_attestations(),
                self._follow_rounds(),
            )
        finally:
            services.links.close()
            services.trainer_executor.shutdown(wait=False, cancel_futures=True)

    async def _serve_model(self, certificate: Certificate, model: Model) -> None:
        services = self._services
        self._model_server.last_learned_round = services.mirror.view.last_learned_round
        await self._model_server.publish_model(certificate, model.inference_data)
        round_number = decode_statement(certificate.payload, ModelStatement).round_number
        checkpoint = Checkpoint(round_number, model.training_file.digest)
        try:
            await asyncio.to_thread(
                services.checkpoints.save_model, checkpoint, model.training_data
            )
        except (CeriseError, OSError) as error:
            self._context.logger.warning("cannot keep a checkpoint", reason=str(error))

    def _get_clock_round(self) -> int:
        return self._schedule.get_round_number(time.time())

    def _get_status(self) -> dict[str, object]:
        services, clock_round = self._services, self._get_clock_round()
        key_share = self._keys.get_key_share(clock_round)
        roster = services.mirror.roster
        contributed_round = services.record.get_latest_round("contribution")
        action = describe_future_round(self._context.alliance, contributed_round, time.time())
        action = action or self._describe_missing_attestations(clock_round)
        return {
            "action": action or self._describe_missing_endorsements(),
            "restart_confirmed": services.restart_rule.is_round_permitted(clock_round, roster),
            "parameter_set": self._context.alliance.topology.training.parameter_set,
            "key_epoch": None if key_share is None else key_share.public_key.epoch,
            "contributed_round": contributed_round,
            "model_round": self._services.models.model_round,
            "networks_without_data": self._monitor and self._monitor.networks_without_data,
            **self._model_server.get_status(),
        }

    def _describe_missing_attestations(self, clock_round: int) -> str | None:
        mirror, operators = self._services.mirror, self._context.alliance.topology.operators
        is_starting = time.monotonic() < self._start_seconds + _ATTESTATION_TIMEOUT_SECONDS
        indexes = self._services.restart_rule.list_missing_attesters(clock_round + 1, mirror.roster)
        if is_starting or mirror.view.version < 0 or not indexes:
            return None
        return (
            "this operator does not train until more operators confirm its start; start "
            f"{', '.join(operators[index].name for index in indexes)}, or check their clocks; for "
            "those that are gone, set active = false and run `cerise member apply`"
        )

    def _describe_missing_endorsements(self) -> str | None:
        services, operators = self._services, self._context.alliance.topology.operators
        indexes = services.missing_endorser_indexes & set(services.mirror.roster.active_indexes)
        if not indexes:
            return None
        return (
            "a round aborted because its endorsers were no quorum of the members and of each "
            f"earlier roster; start {', '.join(operators[i].name for i in sorted(indexes))}; for "
            "those that are gone, set active = false and run `cerise member apply`"
        )

    def _create_key_manager(self) -> KeyManager:
        return KeyManager(
            self._context.data_directory / "keys",
            self._services.mirror.roster,
            self._services.signer,
            self._context.alliance.topology.training.parameter_set,
        )

    def _adopt_alliance(self, alliance: Alliance) -> None:
        if (schedule := create_schedule(alliance)) != self._schedule:
            self._schedule = schedule
            self._services.restart_rule.skip_rounds(self._get_clock_round())
        self._services.links.update_alliance(alliance)
        self._services.record.active_version = alliance.active_version
        self._services.mirror.roster = create_roster(alliance)
        if self._producer is not None and self._services.has_noise:
            seconds = alliance.topology.training.get_upload_delay_seconds()
            self._producer.set_release_interval(seconds)
            self._services = dataclasses.replace(self._services, release_interval_seconds=seconds)

    async def _exchange_key_messages(self) -> None:
        services = self._services
        roster, wait_start_seconds = services.mirror.roster, 0.0
        while True:
            if services.mirror.roster != roster:
                roster, self._keys = services.mirror.roster, self._create_key_manager()
            version, wait_ms = self._context.alliance.active_version, 0
            if self._keys.is_epoch_due and applies_version_7_rules(version):
                wait_ms = int(1000 * (time.monotonic() - wait_start_seconds))
            try:
                call = protocol.ExchangeKeyMessage(self._keys.create_request(wait_ms))
                reply = await services.links.call_leader(call, bytes)
                if not self._keys.is_epoch_due:
                    wait_start_seconds = time.monotonic()
                await asyncio.to_thread(self._keys.handle_reply, reply, self._get_clock_round())
                await asyncio.sleep(self._keys.poll_interval_seconds)
            except (CeriseError, OSError) as error:
                self._context.logger.warning("key exchange failed", reason=str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    async def _exchange_attestations(self) -> None:
        services = self._services
        mirror = services.mirror
        while True:
            services.restart_rule.collect_attestations(mirror.view, mirror.roster)
            if (max_round := services.restart_rule.find_max_model_round(mirror.roster)) is not None:
                self._model_server.limit_earlier_versions(max_round)
            contributed_round = services.record.get_latest_round("contribution")
            command = services.restart_rule.find_command(
                mirror.view,
                self._get_clock_round(),
                contributed_round,
                services.record.ledger_receipts,
                services.record.get_latest_round("certification"),
            )
            if command is None:
                await mirror.changes.wait_for_change()
                continue
            try:
                await services.links.submit_command(command)
                await asyncio.sleep(_ATTESTATION_INTERVAL_SECONDS)
            except CeriseError as error:
                self._context.logger.warning("attestation failed", reason=str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    async def _follow_rounds(self) -> None:
        mirror = self._services.mirror
        while True:
            if (active := mirror.view.active) is None:
                await mirror.changes.wait_for_change()
                continue
            round_number = active.summary.round_number
            try:
                await run_until_first(self._run_round(active), self._wait_for_finish(round_number))
            except Exception:
                # All operators would exit together, and they also serve models and tokens.
                self._context.logger.exception("round failed", round=round_number)
            await self._wait_for_finish(round_number)
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._services.upload_path.unlink)

    async def _wait_for_finish(self, round_number: int) -> None:
        mirror = self._services.mirror
        await mirror.changes.wait_until(lambda: mirror.find_active(round_number) is None)

    async def _run_round(self, active: ActiveRound) -> None:
        round_number, epoch = active.summary.round_number, active.summary.epoch
        # Aggregators must not be able to spend the privacy budget of future rounds.
        while self._get_clock_round() < round_number:
            remaining_seconds = self._schedule.get_start_seconds(round_number) - time.time()
            await asyncio.sleep(min(max(remaining_seconds, 0.001), _RETRY_SECONDS))
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self._keys.erase_finished_epochs, round_number)
        key_share = await self._wait_for_key_share(round_number, epoch)
        parent, parent_digest = await wait_for_parent(self._services, round_number)
        holder.record_missed_rounds(self._services, active, key_share.public_key.members)
        cipher = RoundCipher(
            key_share.public_key,
            create_update_format(self._context.alliance.topology.training),
            round_number,
            parent_digest,
        )
        # Aggregators must not be able to select the weaker rules of an earlier version.
        version = max(active.opened_version or 0, self._context.alliance.active_version)
        await participation.participate_in_round(
            RoundSession(
                self._services, round_number, key_share, parent, parent_digest, cipher, version
            )
        )

    async def _wait_for_key_share(self, round_number: int, epoch: int) -> KeyShare:
        while True:
            key_share = self._keys.get_key_share(round_number)
            if key_share is not None and key_share.public_key.epoch == epoch:
                return key_share
            await asyncio.sleep(_POLL_SECONDS)


def _create_ledger_backup(
    context: NodeContext, signer: Signer, confirmation: LedgerConfirmation
) -> LedgerBackup:
    schedule = create_privacy_schedule(context.alliance)
    backup = LedgerBackup(context.data_directory, schedule, signer, confirmation)
    Gauge(
        "cerise_privacy_ledger_missing",
        "Whether no current ledger was found, so that sites train once a day at most.",
        registry=context.registry,
    ).set_function(lambda: backup.is_missing)
    return backup


async def run_operator(context: NodeContext) -> None:
    """Serve until `context.stop_event` is set."""
    limit_worker_threads(_WORKER_THREAD_COUNT)
    await asyncio.to_thread(compile_kernels)
    await Operator(context).run_tasks()

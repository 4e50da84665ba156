"""The aggregator's listener and the dispatch of its calls."""

import asyncio
import time
from typing import assert_never

import msgspec
from prometheus_client import Gauge

from cerise.concurrency import limit_worker_threads, run_until_first
from cerise.config.version_rules import applies_version_7_rules
from cerise.crypto.precompile import compile_kernels
from cerise.errors import InputError
from cerise.raft.driver.node import create_driver
from cerise.rounds import protocol
from cerise.rounds.aggregator.admission import admit_contribution
from cerise.rounds.aggregator.authorization import (
    CommandRateLimit,
    authorize_call,
    is_command_call,
    verify_command_signature,
)
from cerise.rounds.aggregator.chunk_service import ChunkService
from cerise.rounds.aggregator.chunk_store import ChunkStore
from cerise.rounds.aggregator.key_service import KeyService
from cerise.rounds.aggregator.leader import run_leader_duties
from cerise.rounds.aggregator.model_reports import ModelReports
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.commands import AddContribution, ClientCommand
from cerise.rounds.log.deadlines import describe_future_round
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import VerificationError
from cerise.runtime.connectivity import report_connections
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Listener, Router

_WATCH_TIMEOUT_SECONDS = 10.0
# Most of them wait for fsync.
_WORKER_THREAD_COUNT = 8
_call_decoder = msgspec.msgpack.Decoder(protocol.Call)


class CallDispatcher:
    """Authorizes each call and passes it to the service that answers it."""

    def __init__(self, replica: LogReplica, links: AggregatorLinks, chunks: ChunkService) -> None:
        self._replica = replica
        self._links = links
        self._chunks = chunks
        self._keys = KeyService(replica)
        self._model_reports = ModelReports(replica)
        self._rate_limit = CommandRateLimit()

    async def handle_call(self, connection: Connection, request: bytes) -> bytes:
        """Answer one encoded call."""
        call: protocol.Call = _call_decoder.decode(request)
        authorize_call(connection.peer, call, self._replica.roster)
        if not is_command_call(call):
            connection.check_protocol()
        if isinstance(call, protocol.Submit | protocol.ReportModel):
            self._replica.require_leadership()
            self._rate_limit.charge_peer(connection.peer)
            if len(request) > protocol.MAX_COMMAND_SIZE:
                raise InputError(
                    f"a command has at most {protocol.MAX_COMMAND_SIZE} bytes; got {len(request)}"
                )
        return msgspec.msgpack.encode(await self._dispatch_call(connection.peer.index, call))

    async def _dispatch_call(self, peer_index: int, call: protocol.Call) -> object:
        match call:
            case protocol.Watch():
                return await self._watch_log(call.version)
            case protocol.Submit():
                return await self._submit_command(call.command)
            case protocol.ExchangeKeyMessage():
                return await self._keys.relay_request(peer_index, call.request)
            case protocol.RotateKey():
                self._keys.request_rotation(call.epoch)
            case protocol.ListRounds():
                return (await self._replica.read_current_state()).create_report(call.limit)
            case protocol.GetCertificate():
                model = (await self._replica.read_current_state()).find_model(call.round_number)
                return None if model is None else model.certificate
            case protocol.GetLedger():
                return (await self._replica.read_current_state()).ledgers.get(peer_index, b"")
            case protocol.ReportModel():
                await self._model_reports.add_report(peer_index, call.certificate)
            case protocol.PutChunk():
                await self._chunks.put_chunk(peer_index, call)
            case protocol.GetChunk():
                return await self._chunks.get_chunk(call)
            case protocol.InspectChunks():
                return await self._chunks.inspect_chunks(call)
            case protocol.ClaimChunks():
                return await self._chunks.claim_chunks(peer_index, call)
            case protocol.GetBodySum():
                return await self._chunks.get_body_sum(call)
            case _:
                assert_never(call)
        return None

    async def _watch_log(self, known_version: int) -> protocol.View:
        replica = self._replica
        if known_version < 0:
            # A starting operator must not take a deposed leader's model as the latest.
            await replica.read_current_state()
        await replica.changes.wait_until(
            lambda: replica.log.applied_index != known_version or not replica.raft.is_leader,
            _WATCH_TIMEOUT_SECONDS,
        )
        replica.require_leadership()
        state = replica.state
        model = state.find_model()
        is_version_7 = applies_version_7_rules(replica.context.alliance.active_version)
        return protocol.View(
            version=replica.log.applied_index,
            active=state.active,
            latest_certificate=None if model is None else model.certificate,
            challenges=state.challenges,
            attestations=state.attestations,
            last_learned_round=state.last_learned_round,
            is_stored_by_round=self._chunks.get_stored_flags() if is_version_7 else {},
        )

    async def _submit_command(self, command: ClientCommand) -> str | None:
        try:
            verify_command_signature(command, self._replica.roster)
            if isinstance(command, AddContribution):
                await admit_contribution(self._replica, self._links, self._chunks, command)
            else:
                await self._replica.commit_command(command)
        except (RefusedError, VerificationError) as error:
            return str(error)
        return None


def _expose_status(context: NodeContext, replica: LogReplica, chunks: ChunkService) -> None:
    def get_latest_model_round() -> int:
        model = replica.state.find_model()
        return -1 if model is None else model.round_number

    def get_last_learned_round() -> int:
        return -1 if (number := replica.state.last_learned_round) is None else number

    def get_key_epoch() -> int:
        return replica.state.epochs[-1].summary.epoch if replica.state.epochs else 0

    for name, description, get_value in (
        ("latest_model_round", "Round of the latest model, or -1.", get_latest_model_round),
        (
            "last_learned_round",
            "Latest round that changed the model, or -1.",
            get_last_learned_round,
        ),
        ("last_opened_round", "Latest round opened.", lambda: replica.state.last_opened_round),
        ("key_epoch", "Latest activated key epoch, or 0.", get_key_epoch),
    ):
        Gauge(f"cerise_{name}", description, registry=context.registry).set_function(get_value)
    context.set_default_action(
        lambda: describe_future_round(
            context.alliance, replica.state.get_last_sealed_round(), time.time()
        )
    )
    context.set_status(
        lambda: {
            "leader": replica.raft.is_leader,
            "applied_index": replica.log.applied_index,
            "log_version": replica.log.log_version,
            "latest_model_round": get_latest_model_round(),
            "has_model_chunks": chunks.is_restored,
            "key_epoch": get_key_epoch(),
        }
    )


async def run_aggregator(context: NodeContext) -> None:
    """Serve until `context.stop_event` is set."""
    limit_worker_threads(_WORKER_THREAD_COUNT)
    # Loading the kernels holds the GIL for long periods, so it precedes the first heartbeat.
    await asyncio.to_thread(compile_kernels)
    router = Router()
    driver = create_driver(context, router)
    replica = LogReplica(context, driver.member)
    # These links are apart from Raft's, so that no chunk queues in front of a heartbeat.
    links = AggregatorLinks(context.alliance, context.tls.peer_client, context.get_address)
    context.on_alliance_change(links.update_alliance)
    chunks = ChunkService(replica, links, ChunkStore(context.data_directory / "chunks"))
    router.add_call_handler(protocol.METHOD, CallDispatcher(replica, links, chunks).handle_call)
    driver.start(replica.log)
    listener = Listener(
        context.listen_host, context.node.port, lambda: context.tls.peer_server, router
    )
    # Readiness permits the replacement of the next aggregator, which may have the last other copy.
    context.set_readiness(lambda: driver.raft_loop.is_ready() and chunks.is_restored)
    _expose_status(context, replica, chunks)
    try:
        await run_until_first(
            driver.run_until(context.stop_event),
            run_leader_duties(replica, links),
            chunks.maintain_store(),
            report_connections(context, listener, replica.update_connections),
        )
    finally:
        listener.close()
        links.close()

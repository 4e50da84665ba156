"""How an operator keeps training going after the aggregators have lost the latest models."""

import asyncio
import contextlib

import structlog

from cerise.errors import CeriseError
from cerise.learning.training.optimizer import ModelState
from cerise.rounds import protocol
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.chunk_client import list_missing_digests, upload_shared_chunks
from cerise.rounds.log.state import RETAINED_MODEL_COUNT
from cerise.rounds.operator.models import CertifiedModel, Model, encode_model
from cerise.rounds.operator.services import OperatorServices
from cerise.rounds.signing import Certificate, decode_statement

_SUPPLY_INTERVAL_SECONDS = 5.0
_VOTE_POLL_SECONDS = 0.5
_logger = structlog.get_logger(__name__)


async def supply_latest_model(services: OperatorServices) -> None:
    """For ever: give the aggregators what they lack of this operator's newest models."""
    while True:
        await asyncio.sleep(_SUPPLY_INTERVAL_SECONDS)
        if services.models.newest is None or services.mirror.view.version < 0:
            continue
        try:
            await _supply_model(services, services.models.newest)
        except CeriseError as error:
            _logger.warning("cannot supply the latest model", reason=str(error))
        await _supply_earlier_models(services, services.models.newest.round_number)


async def _supply_model(services: OperatorServices, newest: CertifiedModel) -> None:
    logged = _decode_logged_statement(services)
    logged_round = -1 if logged is None else logged.round_number
    if logged_round < newest.round_number:
        call = protocol.ReportModel(newest.certificate)
        await services.links.call_leader(call, None, _SUPPLY_INTERVAL_SECONDS)
    elif logged_round > newest.round_number:
        return
    await _upload_missing_chunks(services, newest.certificate)


async def _supply_earlier_models(services: OperatorServices, newest_round: int) -> None:
    # This is empty before cluster version 7, and until the log has one model.
    if not (is_stored_by_round := services.mirror.view.is_stored_by_round):
        return
    certificates = await asyncio.to_thread(services.models.store.read_earlier_certificates)
    for number in sorted({*is_stored_by_round, *certificates})[-RETAINED_MODEL_COUNT:]:
        if number >= newest_round or number not in certificates or is_stored_by_round.get(number):
            continue
        try:
            if number not in is_stored_by_round:
                call = protocol.ReportModel(certificates[number])
                await services.links.call_leader(call, None, _SUPPLY_INTERVAL_SECONDS)
            await _upload_missing_chunks(services, certificates[number])
        except CeriseError as error:
            _logger.warning("cannot supply an earlier model", round=number, reason=str(error))


async def _upload_missing_chunks(services: OperatorServices, certificate: Certificate) -> None:
    statement = decode_statement(certificate.payload, ModelStatement)
    bucket = protocol.Bucket(statement.round_number, "model")
    digests = statement.training_file.chunk_digests + statement.inference_file.chunk_digests
    # The aggregators replicate any chunk of which they have one copy.
    if not (missing := await list_missing_digests(services.links, bucket, digests)):
        return
    if model := await asyncio.to_thread(services.models.load_model, statement):
        chunks = model.index_chunks()
        await upload_shared_chunks(services.links, bucket, {key: chunks[key] for key in missing})


async def wait_for_parent(services: OperatorServices, round_number: int) -> tuple[Model, bytes]:
    """Return the model to train on, and the digest of the round's parent.

    While the parent is unavailable, the checkpoint that this operator votes for replaces it.
    Otherwise a vote could not end the loss of every copy.
    """
    prepare_vote = services.checkpoints.prepare_vote
    while True:
        with contextlib.suppress(CeriseError, OSError):
            if (
                services.models.is_latest_unavailable
                and (logged := _decode_logged_statement(services))
                # No parent digest is passed, because a vote for the lost model must not end.
                and (digest := await asyncio.to_thread(prepare_vote, round_number, b""))
            ):
                state = await asyncio.to_thread(load_voted_state, services, digest)
                return await asyncio.to_thread(encode_model, state), logged.training_file.digest
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_VOTE_POLL_SECONDS):
                parent = await services.models.wait_for_latest()
                return parent, parent.training_file.digest


def load_voted_state(services: OperatorServices, digest: bytes) -> ModelState:
    """Return the newest model or the checkpoint with `digest`, or raise StorageError. Blocks."""
    newest = services.models.newest
    if newest is not None and newest.model.training_file.digest == digest:
        return newest.model.state
    return services.checkpoints.load_state(digest)


def _decode_logged_statement(services: OperatorServices) -> ModelStatement | None:
    """Return the log's latest model without verifying its signatures."""
    certificate = services.mirror.view.latest_certificate
    return None if certificate is None else decode_statement(certificate.payload, ModelStatement)

"""Step 1 of a round: train, encrypt once, store the ciphertext, and upload it."""

import asyncio
import os
import time
from functools import partial
from pathlib import Path

import msgspec
import structlog

from cerise.errors import CeriseError
from cerise.files import write_file_atomically
from cerise.rounds.certificates import compute_digest
from cerise.rounds.chunk_client import upload_chunks
from cerise.rounds.log.commands import AddContribution, JoinRound, StoreLedger
from cerise.rounds.operator.services import RoundSession
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import Signed, decode_statement
from cerise.rounds.statements import Header

FORMAT_VERSION = 1
_LINK_POLL_SECONDS = 0.5
_logger = structlog.get_logger(__name__)


class Upload(msgspec.Struct, frozen=True):
    """An encrypted contribution, as it is stored until its round finishes."""

    header: Signed
    chunks: list[bytes]
    format_version: int = FORMAT_VERSION
    ledger: StoreLedger | None = None


async def contribute_update(session: RoundSession) -> None:
    """Get this operator's contribution into the log, resuming a stored one after a restart."""
    services = session.services
    upload = await asyncio.to_thread(_read_upload, services.upload_path, session.round_number)
    if upload is None:
        await session.wait_for_permission()
        await session.wait_for_round(lambda active: active.manifest_digest is None)
        await services.links.submit_command(
            JoinRound(session.round_number, services.signer.operator_index)
        )
        upload = await _train_in_fixed_time(session)
    if upload is None:
        return
    links = services.links
    slots = links.list_connected_slots()
    await session.retry_step("upload", partial(send_upload, session, upload))
    # Until the round's end cancels this, replace the copies of aggregators that stop.
    replace_copies = partial(upload_chunks, links, session.ciphertext_bucket, upload.chunks)
    while True:
        await asyncio.sleep(_LINK_POLL_SECONDS)
        previous_slots, slots = slots, links.list_connected_slots()
        if slots != previous_slots:
            await session.retry_step("upload", replace_copies)


async def _run_trainer(session: RoundSession) -> Upload | None:
    """Run `create_upload` in the trainer's thread, once the previous call has returned."""
    services = session.services
    if services.trainer_lock.locked():
        _logger.error(
            "the trainer has not returned from an earlier round",
            round=session.round_number,
            correction="restart the operator if this repeats",
        )
    await services.trainer_lock.acquire()
    loop = asyncio.get_running_loop()
    future = loop.run_in_executor(services.trainer_executor, create_upload, session)

    async def finish_training() -> None:
        await asyncio.wait([future])
        # The next round's sample is read after the encryption, and the upload does not wait for it.
        if services.prepare_sample is not None:
            await loop.run_in_executor(services.trainer_executor, services.prepare_sample)

    loop.create_task(finish_training()).add_done_callback(lambda _: services.trainer_lock.release())
    return await asyncio.shield(future)


async def _train_in_fixed_time(session: RoundSession) -> Upload | None:
    services = session.services
    if services.ledger_backup is not None:
        attested_round = services.restart_rule.attested_ledger_round
        await services.ledger_backup.restore_ledger(services.links, attested_round)
        # A round can be published before a slow operator has verified its endorsements.
        latest = services.mirror.latest_model
        if latest is not None and services.signer.operator_index in latest[1].contributor_indexes:
            services.ledger_backup.confirm_round(latest[1].round_number)
    start_seconds = time.monotonic()
    upload = await _run_trainer(session)
    # The training is padded, but the ledger's work would show the number of sites.
    if interval_seconds := services.release_interval_seconds:
        duration_seconds = time.monotonic() - start_seconds
        if duration_seconds > interval_seconds:
            _logger.warning(
                "the update outlasted its fixed delay, so it may miss the round",
                round=session.round_number,
                duration_seconds=round(duration_seconds, 2),
                wait_seconds=interval_seconds,
                correction="give the operator more processor time, or raise upload_delay_seconds",
            )
        await asyncio.sleep(-duration_seconds % interval_seconds)
    return upload


def create_upload(session: RoundSession) -> Upload | None:
    """Train, encrypt and store. Raises InputError on NaN, infinity or a wrong shape."""
    services, cipher = session.services, session.cipher
    # A random choice never equals the recorded one, so the trainer runs once per round at most.
    services.record.record_choice("contribution", session.round_number, os.urandom(16))
    if (quorum := services.gradient_quorum) is not None:
        quorum.version = session.version
        # A gradient on a checkpoint must not enter an ordinary sum.
        if session.is_parent_substituted:
            quorum.withheld_round = session.round_number
    update = services.trainer.compute_update(session.parent.state, session.round_number)
    if update is None:
        return None
    chunks = list(cipher.encrypt(cipher.quantize(update.values), session.key_share))
    ledger, ledger_signature = None, b""
    if services.ledger_backup is not None:
        ledger, ledger_signature = services.ledger_backup.sign_ledger(session.round_number)
    header = Header(
        operator_index=services.signer.operator_index,
        epoch=cipher.public_key.epoch,
        public_key_digest=cipher.public_key.digest,
        round_number=session.round_number,
        parent_digest=session.parent_digest,
        chunk_digests=tuple(map(compute_digest, chunks)),
        activity=update.activity,
        ledger_signature=ledger_signature,
        restore_digest=_prepare_vote(session),
        sample_count=update.sample_count,
    )
    upload = Upload(services.signer.sign_statement(header), chunks, ledger=ledger)
    # The signing record is durable, so a power loss costs only this round's contribution.
    write_file_atomically(services.upload_path, msgspec.msgpack.encode(upload), is_durable=False)
    return upload


def _prepare_vote(session: RoundSession) -> bytes:
    try:
        return session.services.checkpoints.prepare_vote(
            session.round_number, session.parent_digest
        )
    except (CeriseError, OSError) as error:
        _logger.error("cannot vote for the checkpoint", reason=str(error))
        return b""


async def send_upload(session: RoundSession, upload: Upload) -> None:
    """Upload the chunks that the aggregators lack, then submit the header."""
    links = session.services.links
    if upload.ledger is not None:
        await links.submit_command(upload.ledger)
    # The leader counts only the copies that it can reach, which a minority of them may not be.
    max_extra_count = links.slot_count // 2
    for extra_count in range(max_extra_count + 1):
        await upload_chunks(links, session.ciphertext_bucket, upload.chunks, extra_count)
        try:
            await links.submit_command(AddContribution(upload.header))
            return
        except CeriseError as error:
            if isinstance(error, RefusedError) or extra_count == max_extra_count:
                raise


def _read_upload(path: Path, round_number: int) -> Upload | None:
    """Return the stored upload of that round. A damaged one costs this round's contribution."""
    try:
        upload = msgspec.msgpack.decode(path.read_bytes(), type=Upload)
        header = decode_statement(upload.header.payload, Header)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError, CeriseError):
        return None
    is_usable = (
        upload.format_version == FORMAT_VERSION
        and header.round_number == round_number
        and header.chunk_digests == tuple(map(compute_digest, upload.chunks))
    )
    return upload if is_usable else None

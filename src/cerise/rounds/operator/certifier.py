"""Steps 6 and 7 of a round: a member opens the sum, signs the model and helps to store it."""

import asyncio
import contextlib
from collections import Counter
from dataclasses import dataclass

import structlog

from cerise.concurrency import map_concurrently, run_all
from cerise.config.version_rules import applies_version_7_rules
from cerise.crypto import DecryptionError, OpenedSum
from cerise.errors import CeriseError, UnavailableError
from cerise.learning.training.bounds import find_oversized_network
from cerise.rounds import protocol
from cerise.rounds.certificates import MemberList, ModelStatement, compute_digest
from cerise.rounds.chunk_client import (
    WINDOW_CHUNK_COUNT,
    fetch_chunk,
    get_rotation,
    upload_shared_chunks,
)
from cerise.rounds.log.commands import (
    MAX_MARGIN_BITS,
    AddCertification,
    AddModelEndorsement,
    AddOpeningFailure,
)
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator.checkpoints import find_elected_digest
from cerise.rounds.operator.checks import select_statements
from cerise.rounds.operator.holder import VerifiedManifest, has_quorum
from cerise.rounds.operator.model_recovery import load_voted_state
from cerise.rounds.operator.models import Model, compute_next_model, convert_sum, encode_model
from cerise.rounds.operator.services import RoundSession
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import THRESHOLD, encode_statement
from cerise.rounds.statements import ModelEndorsement, OpeningFailure, PartialDecryption

# After this long, the search restarts with the partial decryptions that have arrived since. Each
# failure adds as much again, so that a slow machine can finish a search.
_QUORUM_SEARCH_SECONDS = 1.0
_UPLOAD_POLL_SECONDS = 0.25
# A certified model that stays unpublished for this many polls gets another copy, because the
# leader counts only the copies that it can reach.
_POLLS_PER_EXTRA_COPY = 12
_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, repr=False)
class Candidate:
    """A computed model that is not yet published, with the measurements of its sum."""

    model: Model
    precision_margin_bits: float
    saturated_count: int


async def fetch_body_sums(
    session: RoundSession, manifest_digest: bytes, only_slot: int | None = None
) -> list[bytes]:
    """Return the aggregators' sums of the body chunks. The tag checks them later."""
    links = session.services.links
    # The direct layout has no body chunk, and so makes no call that could fail.
    if only_slot is not None and only_slot not in links.list_connected_slots():
        raise UnavailableError(f"no connection to aggregator {only_slot}")

    async def fetch_sum(chunk_index: int) -> bytes:
        slots = links.list_connected_slots(get_rotation(session.ciphertext_bucket, chunk_index))
        call = protocol.GetBodySum(session.round_number, manifest_digest, chunk_index)
        for slot in slots if only_slot is None else [only_slot]:
            with contextlib.suppress(CeriseError):
                data: bytes = await links.call_slot(slot, call, bytes)
                return data
        raise UnavailableError(f"no aggregator returned the sum of chunk {chunk_index}")

    chunk_indexes = range(session.cipher.threshold_chunk_count, session.cipher.chunk_count)
    return await map_concurrently(fetch_sum, chunk_indexes, links.slot_count)


async def fetch_partial_decryptions(
    session: RoundSession, manifest: VerifiedManifest, partials: dict[int, list[bytes]]
) -> None:
    """Wait for 10 partial decryptions in the log, and add the obtainable ones to `partials`."""
    services, cipher = session.services, session.cipher
    active = await session.wait_for_round(
        lambda active: len(active.partial_decryptions) >= THRESHOLD
    )
    statements = select_statements(
        (
            item
            for item in active.partial_decryptions.values()
            if item.operator_index not in partials
        ),
        PartialDecryption,
        services.mirror.roster,
        cipher.public_key.holders,
    )

    async def fetch_partial(holder_index: int) -> None:
        statement = statements[holder_index]
        actual = (statement.round_number, statement.manifest_digest, len(statement.chunk_digests))
        if actual != (session.round_number, manifest.digest, cipher.threshold_chunk_count):
            return
        with contextlib.suppress(UnavailableError):
            partials[holder_index] = await map_concurrently(
                lambda item: fetch_chunk(
                    services.links, session.ciphertext_bucket, *item, reader_index=holder_index
                ),
                enumerate(statement.chunk_digests),
                WINDOW_CHUNK_COUNT,
            )

    await run_all(*map(fetch_partial, statements))


async def open_sum(
    session: RoundSession, manifest: VerifiedManifest, body_sums: list[bytes]
) -> OpenedSum:
    """Return the checked sum. It tries more holders and other aggregators until it succeeds."""
    partials: dict[int, list[bytes]] = {}
    failure_count, slot_count = 0, session.services.links.slot_count
    # The chunk digests of the sum that each aggregator returned as the only source.
    digests_by_slot: dict[int, tuple[bytes, ...]] = {}

    async def try_opening() -> OpenedSum:
        nonlocal body_sums, failure_count
        await fetch_partial_decryptions(session, manifest, partials)
        if len(partials) < THRESHOLD:
            # A failed download is no evidence against a contribution.
            raise UnavailableError(f"obtained {len(partials)} of {THRESHOLD} partial decryptions")
        try:
            return await asyncio.to_thread(
                session.cipher.open_sum,
                session.key_share,
                manifest.contributor_indexes,
                manifest.threshold_sums + body_sums,
                partials,
                _QUORUM_SEARCH_SECONDS * (failure_count + 1),
            )
        except DecryptionError as error:
            # The cause may be one aggregator's sum, so each in turn becomes the only source.
            failure_count += 1
            agreeing_count = max(Counter(digests_by_slot.values()).values(), default=0)
            # A report makes operators suspects, so a minority of aggregators must not cause one.
            if failure_count > slot_count and agreeing_count > slot_count // 2:
                await _report_failure(session, manifest, str(error))
            slot = failure_count % slot_count
            with contextlib.suppress(UnavailableError):
                body_sums = await fetch_body_sums(session, manifest.digest, slot)
                digests_by_slot[slot] = tuple(map(compute_digest, body_sums))
            raise

    opened = await session.retry_step("open", try_opening)
    if opened.wrong_holders:
        _logger.warning(
            "wrong partial decryptions", round=session.round_number, holders=opened.wrong_holders
        )
    if session.services.has_noise:
        layout, count = session.parent.state.layout, len(manifest.headers)
        if network := await asyncio.to_thread(
            lambda: find_oversized_network(convert_sum(opened), layout, count)
        ):
            reason = f"the L2 norm of the {network} exceeds that of {count} honest updates"
            await _report_failure(session, manifest, reason)
            raise RefusedError(reason)
    return opened


async def _report_failure(session: RoundSession, manifest: VerifiedManifest, reason: str) -> None:
    services = session.services
    statement = OpeningFailure(
        round_number=session.round_number, manifest_digest=manifest.digest, reason=reason
    )
    await services.links.submit_command(
        AddOpeningFailure(services.signer.sign_statement(statement))
    )


async def compute_candidate(
    session: RoundSession, manifest: VerifiedManifest, body_sums: list[bytes]
) -> Candidate:
    """Open the sum and take the model step, which continues if the round finishes meanwhile."""
    opened = await open_sum(session, manifest, body_sums)
    loop = asyncio.get_running_loop()
    if (digest := find_elected_digest(manifest.headers)) is not None:
        # The gradients were computed on the rejected model, so the checkpoint takes no step.
        state = await asyncio.to_thread(load_voted_state, session.services, digest)
        step = loop.run_in_executor(None, encode_model, state)
    elif session.is_parent_substituted:
        raise RefusedError("the parent model is unavailable, and no checkpoint has 10 votes")
    else:
        activities = [header.activity for header in manifest.headers]
        step = loop.run_in_executor(None, compute_next_model, session.parent, opened, activities)
    session.services.models.offer_candidate(step)
    model = await asyncio.shield(step)
    return Candidate(model, opened.precision_margin_bits, opened.saturated_count)


async def certify_model(
    session: RoundSession, manifest: VerifiedManifest, candidate: Candidate
) -> None:
    """Record the model as this round's only one, then sign it."""
    services = session.services
    statement = ModelStatement(
        epoch=session.cipher.public_key.epoch,
        round_number=session.round_number,
        parent_digest=session.parent_digest,
        manifest_digest=manifest.digest,
        contributor_indexes=manifest.contributor_indexes,
        training_file=candidate.model.training_file,
        inference_file=candidate.model.inference_file,
    )
    digest = compute_digest(encode_statement(statement))
    await asyncio.to_thread(
        services.record.record_choice, "certification", session.round_number, digest
    )
    # Operators outside the key, or added by a later manifest, can sign a certificate too.
    quorum = session.cipher.public_key.endorsement_quorum
    if quorum > THRESHOLD or applies_version_7_rules(session.version):
        await _agree_on_model(session, manifest, digest)
    member_indexes = services.mirror.roster.active_indexes
    member_list = services.signer.sign_statement(
        MemberList(round_number=session.round_number, member_indexes=member_indexes)
    )
    await services.links.submit_command(
        AddCertification(
            services.signer.sign_statement(statement),
            min(candidate.precision_margin_bits, MAX_MARGIN_BITS),
            candidate.saturated_count,
            member_list,
        )
    )


async def _agree_on_model(
    session: RoundSession, manifest: VerifiedManifest, statement_digest: bytes
) -> None:
    """Endorse the model and wait for a quorum, since two sets of 10 may share no honest holder."""
    services = session.services
    expected = ModelEndorsement(
        round_number=session.round_number,
        manifest_digest=manifest.digest,
        statement_digest=statement_digest,
    )
    await services.links.submit_command(
        AddModelEndorsement(services.signer.sign_statement(expected))
    )
    await session.wait_for_round(
        lambda active: has_quorum(session, active.model_endorsements.values(), expected)
    )


async def endorse_elected_model(session: RoundSession, manifest: VerifiedManifest) -> None:
    """Endorse the model that ten others have, for a checkpoint that this operator lacks.

    The voters sign the certificate, but may be fewer than the quorum that they wait for.
    """
    services, members = session.services, session.cipher.public_key.members

    def list_endorsed(active: ActiveRound) -> list[ModelEndorsement]:
        statements = select_statements(
            active.model_endorsements.values(), ModelEndorsement, services.mirror.roster, members
        )
        return [
            statement
            for statement, count in Counter(statements.values()).items()
            if count >= THRESHOLD
            and statement.round_number == session.round_number
            and statement.manifest_digest == manifest.digest
        ]

    statement = list_endorsed(await session.wait_for_round(list_endorsed))[0]
    await asyncio.to_thread(
        services.record.record_choice,
        "certification",
        session.round_number,
        statement.statement_digest,
    )
    await services.links.submit_command(
        AddModelEndorsement(services.signer.sign_statement(statement))
    )


async def store_model(session: RoundSession, model: Model) -> None:
    """Share the upload of the model with the other holders, until the round's end cancels it."""
    chunks = model.index_chunks()
    bucket = protocol.Bucket(session.round_number, "model")
    poll_count = 0
    while True:
        extra_count = poll_count // _POLLS_PER_EXTRA_COPY
        await upload_shared_chunks(session.services.links, bucket, chunks, extra_count)
        await asyncio.sleep(_UPLOAD_POLL_SECONDS)
        active = session.services.mirror.find_active(session.round_number)
        poll_count += active is not None and active.find_certificate() is not None

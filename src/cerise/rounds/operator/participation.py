"""The order of an operator's steps in a round. Each step is idempotent, so a restart resumes."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVarTuple

import structlog

from cerise.concurrency import run_all
from cerise.config.version_rules import applies_version_7_rules
from cerise.errors import CeriseError, StorageError
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator import certifier, contributor, holder
from cerise.rounds.operator.services import RoundSession
from cerise.rounds.quorum import is_roster_quorum
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import THRESHOLD
from cerise.rounds.statements import compute_manifest_digest

_logger = structlog.get_logger(__name__)

Arguments = TypeVarTuple("Arguments")


async def participate_in_round(session: RoundSession) -> None:
    """Contribute and act as a key holder. The caller cancels this when the round finishes."""
    await run_all(
        _isolate_step(session, "contribute", contributor.contribute_update),
        _isolate_step(session, "hold", _act_as_holder),
    )


async def _isolate_step(
    session: RoundSession,
    name: str,
    step: Callable[[RoundSession, *Arguments], Awaitable[None]],
    *arguments: *Arguments,
) -> None:
    """Run `step(session, *arguments)` and log its failure. Other steps and rounds continue."""
    try:
        await step(session, *arguments)
    except RefusedError as error:
        _logger.info("step refused", step=name, round=session.round_number, reason=str(error))
    except (CeriseError, OSError) as error:
        _logger.error("step failed", step=name, round=session.round_number, reason=str(error))
    except Exception as error:
        # A custom trainer's message could hold readings, so only the type is logged.
        if name != "contribute":
            raise
        reason = type(error).__name__
        _logger.error("step failed", step=name, round=session.round_number, reason=reason)


async def _act_as_holder(session: RoundSession) -> None:
    first_chunks = await holder.collect_first_chunks(session)
    sealed = await session.wait_for_round(lambda active: active.manifest_digest)
    manifest_digest = compute_manifest_digest(sealed.headers)
    body_sums = asyncio.create_task(
        session.retry_step("sum", lambda: certifier.fetch_body_sums(session, manifest_digest))
    )
    try:
        manifest = await session.retry_step(
            "verify", lambda: holder.check_manifest(session, sealed, first_chunks)
        )
        await run_all(
            _isolate_step(session, "endorse", holder.endorse_manifest, manifest),
            _isolate_step(session, "decrypt", holder.release_partial_decryption, manifest),
            _certify_and_store(session, manifest, body_sums),
        )
    finally:
        body_sums.cancel()


async def _wait_for_endorsements(session: RoundSession, manifest: holder.VerifiedManifest) -> None:
    """Wait for the quorum. If the round ends first, record who is missing for the status."""
    endorser_indexes: set[int] = set()
    missing_indexes = session.services.missing_endorser_indexes

    def is_endorsed(active: ActiveRound) -> bool:
        endorser_indexes.update(active.endorsements)
        return holder.is_endorsed(session, manifest, active)

    try:
        await session.wait_for_round(is_endorsed)
    except asyncio.CancelledError:
        roster = session.services.mirror.roster
        missing_indexes.clear()
        if len(endorser_indexes) >= THRESHOLD and not is_roster_quorum(
            endorser_indexes, roster, session.version
        ):
            absent_indexes = set(roster.active_indexes) - endorser_indexes
            # The round's `abort_reason` has the required count only for the key's quorum.
            if len(endorser_indexes) >= session.cipher.public_key.endorsement_quorum:
                missing_indexes.update(absent_indexes)
            _logger.warning(
                "too few members endorsed the manifest",
                round=session.round_number,
                missing_indexes=sorted(absent_indexes),
                correction="if rounds abort, start these operators or set their active = false",
            )
        raise
    missing_indexes.clear()


async def _certify_and_store(
    session: RoundSession, manifest: holder.VerifiedManifest, body_sums: Awaitable[list[bytes]]
) -> None:
    await _wait_for_endorsements(session, manifest)
    backup = session.services.ledger_backup
    if backup is not None and session.key_share.operator_index in manifest.contributor_indexes:
        backup.confirm_round(session.round_number)
    try:
        candidate = await certifier.compute_candidate(session, manifest, await body_sums)
    except StorageError as error:
        if not applies_version_7_rules(session.version):
            raise
        _logger.info("lacks the elected checkpoint", round=session.round_number, reason=str(error))
        await certifier.endorse_elected_model(session, manifest)
        return
    await run_all(
        _isolate_step(session, "certify", certifier.certify_model, manifest, candidate),
        certifier.store_model(session, candidate.model),
    )

"""Steps 4 and 5 of a round: a member verifies and endorses the manifest, and a holder decrypts."""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import dataclass

from cerise.concurrency import map_concurrently
from cerise.errors import CeriseError
from cerise.learning.training.gradient_quorum import is_sum_decryptable
from cerise.rounds.certificates import compute_digest
from cerise.rounds.chunk_client import WINDOW_CHUNK_COUNT, fetch_chunk, upload_chunks
from cerise.rounds.log.commands import AddEndorsement, AddPartialDecryption
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator.checks import select_statements, verify_header, verify_manifest
from cerise.rounds.operator.services import OperatorServices, RoundSession
from cerise.rounds.quorum import is_roster_quorum
from cerise.rounds.signing import THRESHOLD, Signed, Statement, VerificationError
from cerise.rounds.statements import (
    Endorsement,
    Header,
    LedgerReceipt,
    PartialDecryption,
    compute_manifest_digest,
)


@dataclass(frozen=True, repr=False)
class VerifiedManifest:
    """A manifest whose headers and proofs this holder has checked, and its own sums of them."""

    digest: bytes
    headers: list[Header]
    threshold_sums: list[bytes]
    # False if the sum may have too few operators' gradients.
    is_decryptable: bool = True

    @property
    def contributor_indexes(self) -> tuple[int, ...]:
        return tuple(header.operator_index for header in self.headers)


async def fetch_verified_chunk(session: RoundSession, header: Header, chunk_index: int) -> bytes:
    """Return a contributor's threshold chunk after checking its proof."""
    services = session.services
    data = await fetch_chunk(
        services.links,
        session.ciphertext_bucket,
        chunk_index,
        header.chunk_digests[chunk_index],
        services.signer.operator_index,
    )
    await asyncio.to_thread(session.cipher.verify_chunk, header.operator_index, chunk_index, data)
    return data


async def collect_first_chunks(session: RoundSession) -> dict[Header, bytes]:
    """Until the seal, verify each contribution's first chunk: in the hybrid layout, its capsule.

    This moves work ahead of the seal. Whatever fails here is tried again for the manifest.
    """
    chunk_by_header: dict[Header, bytes] = {}
    seen: set[Signed] = set()

    async def collect_chunk(signed: Signed) -> None:
        roster = session.services.mirror.roster
        with contextlib.suppress(CeriseError):
            header = verify_header(
                signed, roster, session.cipher, session.round_number, session.parent_digest
            )
            chunk_by_header[header] = await fetch_verified_chunk(session, header, 0)

    while len(seen) < len(session.cipher.public_key.members):
        active = await session.wait_for_round(
            lambda active: active.manifest_digest or not seen.issuperset(active.headers.values())
        )
        if active.manifest_digest is not None:
            break
        unseen = [signed for signed in active.headers.values() if signed not in seen]
        seen.update(unseen)
        await map_concurrently(collect_chunk, unseen, WINDOW_CHUNK_COUNT)
    return chunk_by_header


async def check_manifest(
    session: RoundSession, sealed: ActiveRound, first_chunks: dict[Header, bytes]
) -> VerifiedManifest:
    """Verify the headers and every proof, and add the threshold ciphertexts."""
    cipher, roster = session.cipher, session.services.mirror.roster
    headers = verify_manifest(
        sealed.headers, roster, cipher, session.round_number, session.parent_digest
    )
    is_decryptable = True
    if (quorum := session.services.gradient_quorum) is not None:
        if not first_chunks:
            # A header of release 0.1.0 reads as fully active, and only a chunk shows its format.
            first_chunks = {headers[0]: await fetch_verified_chunk(session, headers[0], 0)}
        member_count = len(cipher.public_key.members)
        is_decryptable = is_sum_decryptable(headers, member_count, session.version)
        quorum.record_manifest(
            session.round_number,
            {header.operator_index: header for header in headers},
            member_count,
            session.services.signer.operator_index,
        )

    async def add_chunks(chunk_index: int) -> bytes:
        async def get_chunk(header: Header) -> bytes:
            if chunk_index == 0 and header in first_chunks:
                return first_chunks[header]
            return await fetch_verified_chunk(session, header, chunk_index)

        chunks = await map_concurrently(get_chunk, headers, WINDOW_CHUNK_COUNT)
        return await asyncio.to_thread(cipher.add_chunks, chunk_index, chunks)

    return VerifiedManifest(
        compute_manifest_digest(sealed.headers),
        headers,
        [await add_chunks(chunk_index) for chunk_index in range(cipher.threshold_chunk_count)],
        is_decryptable,
    )


def record_missed_rounds(
    services: OperatorServices, active: ActiveRound, member_indexes: tuple[int, ...]
) -> None:
    """Before training, let the gradient quorum decide as if this operator had missed no round."""
    quorum, mirror = services.gradient_quorum, services.mirror
    if quorum is None:
        return
    signed_headers = active.previous_headers or ()
    headers = select_statements(signed_headers, Header, mirror.roster, member_indexes)
    round_numbers = {header.round_number for header in headers.values()}
    is_manifest = len(headers) >= THRESHOLD and len(round_numbers) == 1
    if is_manifest and (round_number := min(round_numbers)) < active.summary.round_number:
        own_index = services.signer.operator_index
        quorum.record_manifest(round_number, headers, len(member_indexes), own_index)
    latest_model = mirror.latest_model
    quorum.discard_outdated_counts(0 if latest_model is None else latest_model[1].round_number)


def _create_endorsement(session: RoundSession, manifest: VerifiedManifest) -> Endorsement:
    return Endorsement(
        epoch=session.cipher.public_key.epoch,
        round_number=session.round_number,
        manifest_digest=manifest.digest,
    )


async def endorse_manifest(session: RoundSession, manifest: VerifiedManifest) -> None:
    """Record the manifest as this round's only one, then sign it."""
    services = session.services
    if services.gradient_quorum is not None:
        await asyncio.to_thread(services.gradient_quorum.file.save_values)
    if not manifest.is_decryptable:
        raise VerificationError(
            f"the manifest of round {session.round_number} has gradients, but its counts show "
            "too few active operators; its sum must not be decrypted"
        )
    await session.wait_for_permission()
    receipts = {
        header.operator_index: LedgerReceipt(header.round_number, header.ledger_signature)
        for header in manifest.headers
        if header.ledger_signature
    }
    await asyncio.to_thread(
        services.record.record_choice,
        "endorsement",
        session.round_number,
        manifest.digest,
        receipts,
    )
    signed = services.signer.sign_statement(_create_endorsement(session, manifest))
    await services.links.submit_command(AddEndorsement(signed))


def has_quorum(
    session: RoundSession, signed_statements: Collection[Signed], expected: Statement
) -> bool:
    """Return whether a quorum of the key's members, and of the roster, has signed `expected`."""
    public_key, roster = session.cipher.public_key, session.services.mirror.roster
    if len(signed_statements) < public_key.endorsement_quorum:
        return False
    statements = select_statements(signed_statements, type(expected), roster, public_key.members)
    signer_indexes = [index for index, statement in statements.items() if statement == expected]
    return len(signer_indexes) >= public_key.endorsement_quorum and is_roster_quorum(
        signer_indexes, roster, session.version
    )


def is_endorsed(session: RoundSession, manifest: VerifiedManifest, active: ActiveRound) -> bool:
    """Return whether a quorum of members has validly endorsed `manifest`."""
    return has_quorum(session, active.endorsements.values(), _create_endorsement(session, manifest))


async def release_partial_decryption(session: RoundSession, manifest: VerifiedManifest) -> None:
    """Upload this holder's partial decryption once a quorum has endorsed the manifest."""
    services = session.services
    if not session.key_share.is_holder or not manifest.is_decryptable:
        return
    # Computed while the endorsements arrive. It leaves the process only after them.
    chunks = [
        await asyncio.to_thread(session.cipher.decrypt_partially, session.key_share, *item)
        for item in enumerate(manifest.threshold_sums)
    ]
    await session.wait_for_round(lambda active: is_endorsed(session, manifest, active))
    services.backoff.record_decryption(session.round_number)
    await session.retry_step(
        "decrypt", lambda: upload_chunks(services.links, session.ciphertext_bucket, chunks)
    )
    statement = PartialDecryption(
        round_number=session.round_number,
        manifest_digest=manifest.digest,
        chunk_digests=tuple(map(compute_digest, chunks)),
    )
    await services.links.submit_command(
        AddPartialDecryption(services.signer.sign_statement(statement))
    )

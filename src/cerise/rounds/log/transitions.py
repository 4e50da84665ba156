"""Deterministic transitions of the round log.

These rules keep honest aggregators consistent. Privacy does not rest on them: every holder
repeats the checks that matter, because aggregators are untrusted.
"""

from collections import Counter, defaultdict
from typing import Any, assert_never

import msgspec

from cerise.config.version_rules import (
    applies_version_7_rules,
    extends_collection,
    records_member_lists,
)
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.log import commands
from cerise.rounds.log.state import (
    RETAINED_MODEL_COUNT,
    RETAINED_SUMMARY_COUNT,
    ActiveRound,
    LogState,
    PublishedModel,
    StoredEpoch,
)
from cerise.rounds.records import RoundSummary
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import (
    MAX_DISHONEST_COUNT,
    THRESHOLD,
    Certificate,
    Signed,
    decode_statement,
)
from cerise.rounds.statements import (
    Endorsement,
    Header,
    ModelEndorsement,
    OpeningFailure,
    PartialDecryption,
    compute_manifest_digest,
)


def apply_command(state: LogState, command: commands.Command, time_ms: int) -> None:
    """Apply `command`, or raise RefusedError and leave `state` unchanged."""
    match command:
        case commands.ActivateEpoch():
            if not state.epochs or command.summary.epoch > state.epochs[-1].summary.epoch:
                state.epochs.append(
                    StoredEpoch(command.summary, command.endorsement_quorum, command.certificate)
                )
        case commands.AddChallenge():
            _add_challenge(state, command)
        case commands.StoreLedger():
            _get_active(state, command.round_number)
            state.ledgers[command.operator_index] = command.data
        case commands.AddAttestation():
            state.attestations[command.signed.operator_index] = command.signed
        case commands.OpenRound():
            _open_round(state, command, time_ms)
        case commands.JoinRound():
            active = _get_active(state, command.round_number)
            active.joined_indexes = sorted({*active.joined_indexes, command.operator_index})
            active.restarted_indexes = sorted(
                {*active.restarted_indexes} - {command.operator_index}
            )
        case commands.RecordAdmission():
            _record_admission(_get_active(state, command.round_number), command)
        case commands.AddContribution():
            _add_contribution(state, command.signed, time_ms)
        case commands.SealRound():
            _seal_round(state, _get_active(state, command.round_number), time_ms)
        case commands.AddEndorsement():
            _add_endorsement(state, command.signed, time_ms)
        case commands.AddPartialDecryption():
            _add_partial_decryption(state, command.signed, time_ms)
        case commands.AddModelEndorsement():
            _add_model_endorsement(state, command.signed)
        case commands.AddCertification():
            _add_certification(state, command)
        case commands.AddOpeningFailure():
            _add_opening_failure(state, command.signed, time_ms)
        case commands.PublishModel():
            _publish_model(state, _get_active(state, command.round_number), time_ms)
        case commands.RestoreModel():
            _restore_model(state, command, time_ms)
        case commands.RetryRound():
            retried = state.find_active(command.round_number)
            if retried is not None and retried.manifest_digest is not None:
                retried.resumed_ms = time_ms
            elif retried is not None and extends_collection(state.entry_version):
                retried.collection_retried_ms = time_ms
        case commands.ExpireRound():
            _expire_round(state, _get_active(state, command.round_number), time_ms)
        case commands.DiscardRounds():
            _discard_rounds(state, max(command.round_number, state.get_last_sealed_round()))
        case _:
            assert_never(command)


def check_contribution(state: LogState, signed: Signed) -> bool:
    """Return whether the contribution is recorded, or raise RefusedError if it cannot be."""
    header = decode_statement(signed.payload, Header)
    active = _get_active(state, header.round_number)
    recorded = active.headers.get(signed.operator_index)
    # A retry is tested before the phase, so that the seal does not change its answer.
    if recorded is not None and recorded.payload == signed.payload:
        return True
    if recorded is not None:
        raise RefusedError(
            f"operator_index={signed.operator_index} has already contributed another ciphertext "
            f"to round {header.round_number}"
        )
    if header.operator_index != signed.operator_index:
        raise RefusedError(
            f"the header names operator_index={header.operator_index} and is signed by "
            f"{signed.operator_index}"
        )
    if active.manifest_digest is not None:
        raise RefusedError(f"round {header.round_number} is already sealed")
    if header.epoch != active.summary.epoch:
        raise RefusedError(
            f"the header names epoch={header.epoch}; the round uses {active.summary.epoch}"
        )
    if state.models and header.parent_digest != state.models[-1].digest:
        raise RefusedError(
            f"the header names parent={header.parent_digest.hex()}; the latest model is "
            f"{state.models[-1].digest.hex()}"
        )
    return False


def _get_active(state: LogState, round_number: int) -> ActiveRound:
    active = state.find_active(round_number)
    if active is None:
        raise RefusedError(f"round {round_number} is not open")
    return active


def _get_sealed(
    state: LogState, round_number: int, manifest_digest: bytes, signer_index: int
) -> ActiveRound:
    active = _get_active(state, round_number)
    if manifest_digest != active.manifest_digest:
        raise RefusedError(f"{manifest_digest.hex()} is not the manifest of round {round_number}")
    if signer_index not in state.get_active_epoch().summary.member_indexes:
        raise RefusedError(
            f"operator_index={signer_index} holds no share of epoch {active.summary.epoch}"
        )
    return active


def _update_summary(active: ActiveRound, **changes: Any) -> None:
    active.summary = msgspec.structs.replace(active.summary, **changes)


def _finish_round(state: LogState, active: ActiveRound, time_ms: int, **changes: Any) -> None:
    _update_summary(active, finished_ms=time_ms, **changes)
    state.finished = [*state.finished, active.summary][-RETAINED_SUMMARY_COUNT:]
    state.active = None


def _add_challenge(state: LogState, command: commands.AddChallenge) -> None:
    active, operator_index = state.active, command.operator_index
    if active is not None and state.challenges.get(operator_index) != command.nonce:
        active.restarted_indexes = sorted({*active.restarted_indexes, operator_index})
    state.challenges[operator_index] = command.nonce


def _open_round(state: LogState, command: commands.OpenRound, time_ms: int) -> None:
    round_number = command.round_number
    epoch = state.find_epoch(round_number)
    if state.active is not None or round_number <= state.last_opened_round or epoch is None:
        raise RefusedError(f"round {round_number} cannot open")
    state.epochs = state.epochs[state.epochs.index(epoch) :]
    state.last_opened_round = round_number
    state.active = ActiveRound(
        RoundSummary(
            round_number=round_number,
            phase="collecting",
            epoch=epoch.summary.epoch,
            layout=command.layout,
            opened_ms=time_ms,
        )
    )
    if applies_version_7_rules(state.entry_version):
        state.active.opened_version = state.entry_version
        if (kind := command.round_kind) is not msgspec.UNSET:
            state.active.round_kind = kind
            state.active.previous_headers = (state.headers_by_round_kind or {}).get(kind, [])


def _discard_rounds(state: LogState, last_kept_round: int) -> None:
    if state.last_opened_round > last_kept_round:
        state.active, state.last_opened_round = None, last_kept_round
        state.finished = [each for each in state.finished if each.round_number <= last_kept_round]


def _record_admission(active: ActiveRound, command: commands.RecordAdmission) -> None:
    refusals = dict(active.summary.refusals)
    if command.refusal is not None:
        refusals[command.operator_index] = command.refusal
    upload_bytes = max(active.summary.upload_bytes, command.upload_bytes)
    _update_summary(active, refusals=refusals, upload_bytes=upload_bytes)


def _add_contribution(state: LogState, signed: Signed, time_ms: int) -> None:
    if check_contribution(state, signed):
        return
    active = _get_active(state, decode_statement(signed.payload, Header).round_number)
    active.headers[signed.operator_index] = signed
    _update_summary(active, contributor_indexes=tuple(sorted(active.headers)))
    if active.quorum_ms is None and len(_select_compatible(active)) >= THRESHOLD:
        active.quorum_ms = time_ms


def _select_compatible(active: ActiveRound) -> dict[int, Signed]:
    """Return the largest set of contributions with one parent.

    The log does not know the initial model, so until a model is published the majority decides.
    """
    groups: defaultdict[bytes, dict[int, Signed]] = defaultdict(dict)
    for operator_index, signed in sorted(active.headers.items()):
        header = decode_statement(signed.payload, Header)
        groups[header.parent_digest][operator_index] = signed
    return max(groups.values(), key=len, default={})


def _seal_round(state: LogState, active: ActiveRound, time_ms: int) -> None:
    if active.manifest_digest is not None:
        return
    headers = _select_compatible(active)
    mismatch = "the parent differs from that of the other contributions"
    excluded = dict.fromkeys(sorted(active.headers.keys() - headers.keys()), mismatch)
    excluded |= state.fault_search.select_exclusions(active.summary.round_number, headers)
    headers = {index: signed for index, signed in headers.items() if index not in excluded}
    _update_summary(
        active, contributor_indexes=tuple(headers), refusals=active.summary.refusals | excluded
    )
    if len(headers) < THRESHOLD:
        reason = f"{len(headers)} contributions at the deadline; {THRESHOLD} are required"
        if not active.joined_indexes:
            cause = "an operator skips the round in which it starts"
            if applies_version_7_rules(state.entry_version):
                cause += ", and waits until others confirm its start; see its status"
            reason += f" (no operator trained; {cause})"
        _finish_round(state, active, time_ms, phase="aborted", abort_reason=reason)
        return
    active.headers = headers
    active.manifest_digest = compute_manifest_digest(headers)
    active.resumed_ms = time_ms
    if active.round_kind is not msgspec.UNSET:
        active.previous_headers = msgspec.UNSET
        manifests = state.headers_by_round_kind or {}
        state.headers_by_round_kind = manifests | {active.round_kind: list(headers.values())}
    votes = {
        operator_index: digest.hex()
        for operator_index, signed in headers.items()
        if (digest := decode_statement(signed.payload, Header).restore_digest)
    }
    _update_summary(active, phase="endorsing", sealed_ms=time_ms, restore_votes=votes)


def _add_endorsement(state: LogState, signed: Signed, time_ms: int) -> None:
    statement = decode_statement(signed.payload, Endorsement)
    active = _get_sealed(
        state, statement.round_number, statement.manifest_digest, signed.operator_index
    )
    if statement.epoch != active.summary.epoch:
        raise RefusedError(
            f"the endorsement names epoch={statement.epoch}; the round uses {active.summary.epoch}"
        )
    active.endorsements[signed.operator_index] = signed
    quorum = state.get_active_epoch().endorsement_quorum
    if active.summary.phase == "endorsing" and len(active.endorsements) >= quorum:
        _update_summary(active, phase="decrypting", endorsed_ms=time_ms)


def _add_partial_decryption(state: LogState, signed: Signed, time_ms: int) -> None:
    statement = decode_statement(signed.payload, PartialDecryption)
    active = _get_sealed(
        state, statement.round_number, statement.manifest_digest, signed.operator_index
    )
    if signed.operator_index in state.get_active_epoch().summary.non_holder_indexes:
        raise RefusedError(f"operator_index={signed.operator_index} is not in the committee")
    if active.summary.phase == "endorsing":
        raise RefusedError(f"the manifest of round {statement.round_number} is not endorsed")
    active.partial_decryptions.setdefault(signed.operator_index, signed)
    _update_summary(active, partial_decryption_count=len(active.partial_decryptions))
    if active.summary.phase == "decrypting" and len(active.partial_decryptions) >= THRESHOLD:
        _update_summary(active, phase="certifying", decrypted_ms=time_ms)


def _add_model_endorsement(state: LogState, signed: Signed) -> None:
    statement = decode_statement(signed.payload, ModelEndorsement)
    active = _get_sealed(
        state, statement.round_number, statement.manifest_digest, signed.operator_index
    )
    active.model_endorsements.setdefault(signed.operator_index, signed)


def _add_certification(state: LogState, command: commands.AddCertification) -> None:
    signed = command.signed
    statement = decode_statement(signed.payload, ModelStatement)
    active = _get_sealed(
        state, statement.round_number, statement.manifest_digest, signed.operator_index
    )
    if active.summary.phase != "certifying":
        raise RefusedError(f"round {statement.round_number} is not decrypted")
    if signed.operator_index in active.certifications:
        return
    if records_member_lists(state.entry_version) and active.find_certificate() is None:
        active.are_member_lists_required = True
    active.certifications[signed.operator_index] = signed
    if command.member_list is not None and records_member_lists(state.entry_version):
        active.member_lists[signed.operator_index] = command.member_list
    margin_bits = command.precision_margin_bits
    if active.summary.precision_margin_bits is not None:
        margin_bits = min(margin_bits, active.summary.precision_margin_bits)
    saturated_count = max(command.saturated_count, active.summary.saturated_count or 0)
    _update_summary(active, precision_margin_bits=margin_bits, saturated_count=saturated_count)


def _add_opening_failure(state: LogState, signed: Signed, time_ms: int) -> None:
    statement = decode_statement(signed.payload, OpeningFailure)
    active = _get_sealed(
        state, statement.round_number, statement.manifest_digest, signed.operator_index
    )
    failures = active.opening_failures
    failures[signed.operator_index] = statement.reason
    if len(failures) > MAX_DISHONEST_COUNT and active.find_certificate() is None:
        ((cause, _),) = Counter(failures.values()).most_common(1)
        faulty_index = state.fault_search.record_failure(
            statement.round_number, active.headers, state.entry_version
        )
        _update_summary(active, faulty_operator_index=faulty_index)
        reason = f"{len(failures)} holders could not open the sum: {cause}"
        _finish_round(state, active, time_ms, phase="aborted", abort_reason=reason)


def _publish_model(state: LogState, active: ActiveRound, time_ms: int) -> None:
    round_number = active.summary.round_number
    certificate = active.find_certificate()
    if certificate is None:
        raise RefusedError(f"round {round_number} has no certificate")
    statement = decode_statement(certificate.payload, ModelStatement)
    if state.models and statement.parent_digest != state.models[-1].digest:
        reason = "the certified model's parent is not the latest model"
        _finish_round(state, active, time_ms, phase="aborted", abort_reason=reason)
        return
    digest = statement.training_file.digest
    _append_model(state, certificate, statement, time_ms)
    faulty_index = state.fault_search.record_success(
        round_number, active.headers, state.entry_version
    )
    _update_summary(active, faulty_operator_index=faulty_index)
    _finish_round(state, active, time_ms, phase="published", model_digest=digest.hex())


def _append_model(
    state: LogState, certificate: Certificate, statement: ModelStatement, time_ms: int
) -> None:
    model = PublishedModel(statement.round_number, statement.training_file.digest, certificate)
    parent_digest = state.models[-1].digest if state.models else statement.parent_digest
    state.models = sorted([*state.models, model], key=lambda each: each.round_number)
    del state.models[:-RETAINED_MODEL_COUNT]
    if state.models[-1] is model and model.digest != parent_digest:
        state.last_learned_round, state.last_learned_ms = model.round_number, time_ms


def _restore_model(state: LogState, command: commands.RestoreModel, time_ms: int) -> None:
    statement = decode_statement(command.certificate.payload, ModelStatement)
    round_number = statement.round_number
    if not state.lacks_model(round_number, state.entry_version):
        return
    # The log's last earlier round may have been open at the recovery and published by the lost
    # members. Its outcome is unknown, so it gets no record, like the other rounds that were lost.
    earlier = [each for each in state.list_summaries() if each.round_number < round_number]
    is_newest = not state.models or round_number > state.models[-1].round_number
    if is_newest and earlier and earlier[-1].phase == "aborted":
        state.finished.remove(earlier[-1])
    if state.last_opened_round <= round_number:
        state.active = None
    _append_model(state, command.certificate, statement, time_ms)
    state.last_opened_round = max(state.last_opened_round, round_number)
    summaries = {summary.round_number: summary for summary in state.finished}
    summaries[round_number] = RoundSummary(
        round_number=round_number,
        phase="published",
        epoch=statement.epoch,
        layout=command.layout,
        contributor_indexes=statement.contributor_indexes,
        opened_ms=time_ms,
        finished_ms=time_ms,
        model_digest=statement.training_file.digest.hex(),
    )
    state.finished = [summaries[key] for key in sorted(summaries)][-RETAINED_SUMMARY_COUNT:]


def _expire_round(state: LogState, active: ActiveRound, time_ms: int) -> None:
    is_version_7 = applies_version_7_rules(state.entry_version)
    if active.find_certificate() is not None:
        reason = "the certified model was not replicated by the deadline"
    elif is_version_7 and active.summary.phase == "endorsing":
        quorum = state.get_active_epoch().endorsement_quorum
        reason = f"{len(active.endorsements)} endorsements at the deadline; {quorum} are required"
    elif is_version_7 and not active.partial_decryptions:
        reason = (
            f"{len(active.endorsements)} endorsements and no partial decryption at the deadline; "
            "holders need a quorum of the members that overlaps each earlier roster, and if that "
            "was missing, the operators' status names the members to start or remove"
        )
    else:
        reason = (
            f"{len(active.endorsements)} endorsements, {len(active.partial_decryptions)} partial "
            f"decryptions and {len(active.certifications)} model signatures at the deadline; "
            f"{THRESHOLD} matching ones of each are required"
        )
    _finish_round(state, active, time_ms, phase="aborted", abort_reason=reason)

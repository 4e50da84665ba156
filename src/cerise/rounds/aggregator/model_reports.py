"""The leader's handling of publications that operators have seen and the round log lacks."""

from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.certificates import select_member_lists, verify_model_certificate
from cerise.rounds.log.commands import RestoreModel
from cerise.rounds.signing import MAX_DISHONEST_COUNT, Certificate


class ModelReports:
    """Counts reports in memory. Operators repeat theirs until the log has the model."""

    def __init__(self, replica: LogReplica) -> None:
        self._replica = replica
        self._reporters_by_payload: dict[bytes, set[int]] = {}

    async def add_report(self, operator_index: int, certificate: Certificate) -> None:
        """Commit the model once the reports prove that the log has lost its publication."""
        replica = self._replica
        alliance, roster = replica.context.alliance, replica.roster
        round_number = verify_model_certificate(certificate, roster).round_number
        state = await replica.read_current_state()
        if not state.lacks_model(round_number, alliance.active_version):
            return
        payload = certificate.payload
        (reporters := self._reporters_by_payload.setdefault(payload, set())).add(operator_index)
        # A round that this log saw decrypted can have a certificate without being published.
        is_decrypted = any(
            summary.round_number == round_number and summary.decrypted_ms is not None
            for summary in state.list_summaries()
        )
        if is_decrypted and len(reporters) <= MAX_DISHONEST_COUNT:
            return
        signatures = {
            index: signature
            for index, signature in certificate.signatures.items()
            if roster.is_signature_valid(index, payload, signature)
        }
        member_lists = select_member_lists(certificate, roster, round_number)
        verified = Certificate(payload, signatures, member_lists)
        await replica.commit_command(RestoreModel(verified, alliance.topology.training.layout))

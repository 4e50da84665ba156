# 2,000 acknowledgements blocked further ones for nine days

Found by an independent tester (a model) as `acknowledgements_stop_after_2000`. Another found it as `full_acknowledgement_trail_keeps_limit_pending`. `line acknowledge` failed, and the curtailment stayed `pending`.

- **Cause.** The bound dated from when the audit trail could not drop records. 10,000 attestations blocked a line's owner likewise.
- **Fix.** Both checks are deleted. From cluster version 7, a peer's copy also keeps 10,000 attestations instead of 1,000, because a recovery reruns them from their records.
- **Cost.** A region keeps up to 10,000 acknowledgements of an operator instead of 2,000.
- **Test.** `tests/reservations/test_limits.py::test_acknowledgements_of_one_operator_do_not_fill_the_audit_trail`, `test_attestation.py::test_full_trail_of_attestations_blocks_no_attestation_or_limit` and `test_tombstones.py::test_recovery_restores_more_attestations_than_other_records`

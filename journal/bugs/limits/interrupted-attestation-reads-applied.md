# An interrupted attestation became `applied` without its rest

`interrupted_attestation_reads_applied`, found by an independent tester (a model). With the source cut off, the leader changed during the call, or the call covered over 2**17 shifts. Thousands stayed held after `applied`.

- **Cause.** A repetition covered only the shifts that had ended before the first call. Those that the source revoked later looked like later curtailments.
- **Fix.** From cluster version 5, a participant stores when it curtailed a shift (`curtailment_offset_ms`, in a field that only sources used). A repetition also covers the shifts curtailed before the first call.
- **Cost and limits.** No row grows. A shift that was curtailed before the activation has no such time, and needs a new attestation after an interruption.
- **Test.** `tests/reservations/simulation/test_revocation_backlog.py::test_repetition_completes_an_attestation_of_unrevoked_shifts`

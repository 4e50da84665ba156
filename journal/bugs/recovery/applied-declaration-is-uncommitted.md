# An `applied` acknowledgement or attestation was lost with the leader

`applied_declaration_is_uncommitted`, found by an independent tester (a model). With sealed revocations and slow reads, 500 shifts still held the line under the next leader.

- **Cause.** The response followed the change's entry, but its directive entered the log only once its rows were read.
- **Fix.** The call waits until each directive is applied (`RegionLeader.submit_directive`).
- **Cost.** The response waits for the disk reads.
- **Test.** `tests/reservations/simulation/test_revocation_backlog.py::test_applied_declaration_survives_its_leader`

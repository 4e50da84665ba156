# A rolled-back region listed its old revocations as complete

`halted_region_lists_no_revocations`, found by an independent tester (a model). After the region had detected its rollback, `GET /v1/revocations` returned an empty list in place of a lost revocation.

- **Cause.** The leader always ended its set with the frame that marks it as complete. It also did so during a rebuild, before the other regions had restored the revocations.
- **Fix.** It omits that frame from the detection until the rebuild ends, and sends the set again whenever that state changes.
- **Cost and limit.** The pages get 503 meanwhile; known revocations are still pushed. Until a peer reveals the rollback, the old list is served.
- **Test.** `tests/reservations/simulation/test_rollback.py::test_revocations_are_incomplete_from_a_rollback_until_the_rebuild_ends`

# A stalled rebuild hides known revocations from a polling site (open)

Case `rebuild_hides_revocation_from_polling_site`, found on real processes by an independent tester (a model). Release 0.3.0 lists them.

- **Cause.** `GET /v1/revocations` gives 503 until the rebuild ends, and a rebuild waits for every region.
- **Why that rule stays.** Before, the region gave a partial list as complete, so the site could not know that it missed a revocation. The stream and lookups still report them.
- **Not attempted.** Returning the known revocations as a first page, whose `next_cursor` gets the 503.
- **Test.** `tests/cluster/test_lost_limits.py::test_stalled_rebuild_lists_the_known_revocations`, an expected failure.

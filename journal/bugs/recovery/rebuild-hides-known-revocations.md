# A stalled rebuild hid known revocations from a polling site

Case `rebuild_hides_revocation_from_polling_site`, found on real processes by an independent tester (a model). Release 0.3.0 lists them.

- **Cause.** To avoid giving a partial list as complete, `GET /v1/revocations` gave 503 until the rebuild ended, and a rebuild waits for every region.
- **Fix.** The leader marks the set that it sends during a rebuild. The gateway lists it with a `next_cursor` on every page, and the last cursor gets the 503. After the rebuild such a cursor restarts the list, because a restored revocation can sort before it.
- **Cost.** That list repeats shifts. A rolled-back region still gives only 503.
- **Tests.** `tests/cluster/test_lost_limits.py::test_stalled_rebuild_lists_the_known_revocations`, `tests/gateway/test_revocations.py::test_scan_of_a_rebuilding_region_ends_only_with_the_complete_set`

# A partial list of revocations looked complete

Case `clients/revocation_list_incomplete`, found on real processes by an independent tester (a model). It had 1 to 19 of 20 shifts after a change of leader.

- **Cause:** Only an empty page checked whether the leader had sent its whole set.
- **Fix:** Every page gets 503 from a new leader's first announcement until its set has arrived.
- **Cost:** The list is unavailable for about 10 ms for each 512 of the region's revocations. The stream is not affected.
- **Test:** `tests/gateway/test_revocation_source.py::test_list_is_unavailable_until_the_new_leader_has_sent_all`.

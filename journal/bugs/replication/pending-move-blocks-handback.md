# An approved move kept a promoted standby from handing back

`pending_move_blocks_handback`, found by an independent tester (a model). A region lost power during a move, and its standby was promoted. It then committed alone for good, while `member move` waited for the replicas to become ready.

- **Cause.** The handback waits until every member is eligible. A replica with an approved move called itself ineligible, so that it would not lead.
- **Fix.** Toward a promoted standby it is eligible. It also reports itself as slow, so the standby names another successor. No message has changed.
- **Rejected.** Dropping eligibility from the handback's condition. It would admit a member whose disk is full or whose snapshot is incomplete.
- **Cost.** None. The moving replica must run this release.
- **Tests.** `test_promoted_standby_hands_back_while_a_move_is_approved` in `tests/raft/test_promotion.py`

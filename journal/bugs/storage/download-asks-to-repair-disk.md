# A replica that downloaded a snapshot said that it had caught up, and blamed another disk

**Found** by an independent tester (a model) as a part of `snapshot_needs_room_for_two_stores`, and again by `benchmarks/stored_shifts`, after a restore under the rated load.

**How it showed.** The `action` read "this member has caught up", and advised a repair. If the download outlasted 15 s, `cerise cluster start` failed with it.

**Cause.** The rule was a durable log beyond the commit index, which any restarted member has until the leader's entries reach it.

**Fix.** The log must also have the member's own `Rejoin`.

**Test.** `test_member_that_downloads_a_snapshot_asks_for_no_action`. There is no cost.

# A region that had not joined made every export and listing fail

Case `unjoined_region_blocks_settlement`, found by an independent tester (a model). After `member apply` had added a region, `shift export`, `shift list`, `line list` and `events` exited with 4 until it ran.

- **Cause.** They asked every region of the topology. So did `sink list`, `sink export`, `line acknowledge`, and a lookup without a source.
- **Fix.** They [omit a region](../../region-membership.md) while most of its replicas have no key, and start again if a gateway's manifest shows its join. A region that the caller names is still asked, as are all if none has joined.
- **Also.** A recovery still needs that region, and now says that it must join.
- **Cost.** `line list` lacks the directions that leave it.
- **Test.** `tests/cluster/test_added_region.py`

# A region that had not joined made every export and listing fail

Case `unjoined_region_blocks_settlement`, found by an independent tester (a model). After `member apply` had added a region, `shift export`, `shift list`, `line list` and `events` exited with 4 until it ran.

- **Cause.** They asked every region of the topology. So did `sink list`, `sink export`, `line acknowledge`, and a lookup without a source.
- **Fix.** They [omit a region](../../region-membership.md) while most of its replicas have no key, and start again if a gateway's manifest shows its join. A region that the caller names is still asked, as are all if none has joined.
- **The first fix was incomplete.** Nodes on the authority's machine get their keys at once. So after a region's failure to answer, listings and exports ask the others whether they have ever committed a message from it (`client/unstarted_regions.py`).
  A region that rebuilds, or whose log is unconfirmed, does not say.
- **Also.** A recovery still needs that region, and now says that it must join.
- **Cost.** `line list` lacks the directions that leave it. Between its join and its start, each call waits for its timeout. A listing beside a region that is down makes one more call to each other region.
- **Test.** `tests/cluster/test_added_region.py`

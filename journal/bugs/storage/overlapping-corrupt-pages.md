# Corrupt pages with different shifts are not repaired

Case `disjoint_corrupt_pages_are_never_repaired`, found on real processes by an independent tester (a model). **It is open.** With one flipped bit on each replica, or on two with the third down, nothing was repaired in 145 s, and a curtailment revoked nothing.

- **Cause.** A repair asks for its page's zone. The pages of a group span the same IDs and often the same windows, so each peer's query needs its own corrupt page, and fails.
  The existing test gave every page other windows.
- **Test.** `tests/reservations/simulation/test_repair.py` has the expected failure, and requires that files stay if a shift, or only its cancellation, is lost everywhere.

## The fix that lost data

In `experiments/gap_repair.patch`, a peer skips its corrupt pages, and the repair ends once a row has arrived for every lost entry of the replica's own index. The case passed.

An entry is only the site and 15 bits of a keyed hash, so another shift can be taken for the lost one. I estimated a few such candidates, which is true of an `accepted` file.
But a page of an `overlay` file spans the IDs of all the site's shifts. A second tester (a model) corrupted the same page on two replicas, with the third down and 300,000 shifts of one site:
both reported a repair, and 20 of 20 confirmed cancellations read `accepted` for good (case `gap_repair_undoes_cancellations`). My test of that guard had 1,500 shifts, too few for a collision.

Waiting loses nothing, so the patch was undone 50 minutes after it landed. No release had it.

| Option, only considered | Why not |
| --- | --- |
| Bisect the zone, as for totals | No smaller zone avoids the peer's page |
| Look the rows up by key | The index has only digests, with a seed for each group |
| Count only rows of which the replica can read no copy | It never completes a page with a shift that was cancelled later |
| The patch for `accepted` files alone, with narrower candidates | The loss becomes rarer, but stays silent |
| A checksum of each page's keys in the zone map | That would prove completeness. It needs a new file format, and helps only new files |

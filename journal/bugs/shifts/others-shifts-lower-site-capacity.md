# Other sites' shifts lowered a site's figure in `cerise capacity`

Found by a developer (a model), as what [the fix for `capacity_reads_zero_for_idle_site`](hints-omit-operator-share.md) had left. Where hundreds of sites used a site share, one that held nothing could read a fifth of it.

- **Cause.** A hint has 512 site ranges. For every omitted one, a gateway subtracted the largest usage of any site.
- **Fix.** From cluster version 7, 128 of those ranges hold a hash table of 3,072 peaks, with 4 bits each. A gateway subtracts only the peak of the site's bucket. Replicas ignore the table, and a hint's bound on its size is the same.
- **Cost.** 383 ranges instead of 511 are exact and choose routes, which the fourth row below shows. Above 2,048 pairs of a site and a direction, a peak is as old as the leader's last reading of its row.
- **Tests.** `tests/reservations/test_hint_bounds.py`
- **Open.** A site whose ranges are omitted reads its share less its own peak in all intervals, or less that of another site in its bucket.

One run each with scripted regions: 9,000 sites of 14 operators with a share of 200 MW, of which some have one shift of up to two hours within 32 hours, with a log-normal power. No figure exceeded the ledger's.

| Sites with a shift, median power | Shown part of the bookable power, before | After | Figures below half, before | After |
| --- | --- | --- | --- | --- |
| 600, 22 MW | 90% | 98% | 0 | 0 |
| 3,000, 22 MW | 85% | 96% | 0 | 0 |
| 9,000, 22 MW | 85% | 96% | 0 | 0 |
| 600, 163 MW | 75% | 91% | 0 | 13% |
| 3,000, 163 MW | 20% | 78% | 99.8% | 21% |

A hint took 0.8 to 1.5 ms of thread CPU time both before and after, on a busy machine.

**Failed attempt.** Reading the peaks in NumPy after the ranges took a hint for 8,000 sites from 3 to 8 ms. One kernel now reads them for both.

**A regression.** An independent tester (a model) found that a gateway computed nearly one report for each site and second, since sites shared one only with equal peaks on every line (`capacity_streams_saturate_gateway`).
With 2,400 streams, a shift's median latency rose from 9 ms to 2 s. A site's highest level on any of a destination's lines now counts for all of them, which leaves 16 reports for each operator. Its figures on routes of several lines are lower for that.

**A wrong test.** The test of 3,000 sites expected every shift to be booked, but its clock let the first 2,000 time out. The old bound was loose enough to hide that. It now delivers the votes in time.

| Option, only considered | Why not |
| --- | --- |
| A bucket for each of 9,000 sites | It takes 375 of the 512 ranges, or a larger hint, which entries with flexible requests carry |
| A gateway asks each line's owner for one site's usage | Exact, but a new call between regions, and work for the leaders that grows with the callers |

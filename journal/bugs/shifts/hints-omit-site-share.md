# Hints omitted a site's share

KR20, recorded by a developer (a model). A flexible request was refused with `quota`, or reduced, on a transit line although a later start fitted. A plain request could take the wrong route.

- **Cause.** A line's owner hinted the share as if the site held nothing.
- **Fix.** From cluster version 5, a hint has ranges of intervals with what is left of each site's share, wherever that is the tightest limit (`kernels/site_hints.py`). The source subtracts its flexible holds from them until the next hint.
- **Considered.** Counting at the source misses the site's shifts from other sources.
- **Limit.** A direction has at most 512 ranges. Beyond that only the smallest allowances are hinted, as with quotas, and a larger request can still be refused although another choice fits.
- **Given up** beyond that limit, after two attempts. The request is refused, and no line is overloaded. `test_flexible_request_avoids_a_site_share_among_many_equally_used_ones` shows it.
  - One more range, for all sites, bounded the omitted allowances. That test's request was accepted, but a site that held nothing got a later start although its earliest fitted. That breaks the order of preference.
  - Without limits, the hint for 9,000 sites with ten shifts each had 1.44 MB and took the leader 43 ms, ten times a second. That is [the earlier stall](../replication/site-hints-stall-leader.md).
  - Not built: a second prepare of the same ID after a `quota` vote. It changes the commit protocol and the merge after a forced recovery.
- **Cost.** Only with `site_percent` set: up to 8 KiB more in each hint, ten times a second. Encoding took 4 ms for a direction that 9,000 sites had booked.
- **Test.** `tests/reservations/test_site_hints.py`

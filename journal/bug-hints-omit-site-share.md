# Hints omitted a site's share

KR20, recorded by a developer (a model). A flexible request was refused with `quota`, or reduced, on a transit line although a later start fitted. A plain request could take the wrong route.

- **Cause.** A line's owner hinted the share as if the site held nothing.
- **Fix.** From cluster version 5, a hint has ranges of intervals with what is left of each site's share, wherever that is the tightest limit (`kernels/site_hints.py`). The source subtracts its flexible holds from them until the next hint.
- **Considered.** Counting at the source misses the site's shifts from other sources.
- **Limit.** A direction has at most 512 ranges. Beyond that only the smallest allowances are hinted, as with quotas, and a larger request can still be refused although another choice fits.
- **Cost.** Only with `site_percent` set: up to 8 KiB more in each hint, ten times a second. Encoding took 4 ms for a direction that 9,000 sites had booked.
- **Test.** `tests/reservations/test_site_hints.py`

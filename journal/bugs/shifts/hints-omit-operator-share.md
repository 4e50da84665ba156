# Hints omitted the operators' shares

Case `capacity_wrong_under_schedule`, found on real processes by an independent tester (a model). Under 48 hours of quarter-hour ratings, `cerise capacity` showed twice the bookable power in all 480 intervals, and the request got `quota`.

- **Cause.** A hint has 1,536 runs. A share is a percentage of the limit, so each of 14 operators needed a run for each of 192 steps. The encoder then halved a ceiling until the rows fitted,
  and above the ceiling a row kept any earlier value, at first "no limit". By reading, a line on which 14 operators book in every interval does the same without a schedule. Omitted ranges of site shares read as an unused share too.
- **Fix.** A run now takes the highest value that is too high in none of its intervals, so every hint is a lower bound. That needs no new format.
  From cluster version 7, the share of an operator without bookings is sent once, and the rows are relative to it. A hint that omits site ranges states the largest omitted usage, which gateways subtract.
- **Tests.** `tests/reservations/test_hint_bounds.py` compares hints with the ledger for random limits and usages, and gateways' figures for up to 3,000 sites.
- **Cost.** Where usage varies widely, an allowance above the ceiling reads too low, so a flexible request can get a later start, or a plain one a longer route, than it needs.
  The choice of routes still ignores omitted site ranges, and learns of them from votes. Before version 7, a schedule's steps are smoothed to their minimum.
- **A side effect.** An independent tester (a model) read 0 kW for a site that held nothing, in empty hours with a lower limit (case `capacity_reads_zero_for_idle_site`): one largest usage was subtracted from every share.
  The hint now also states its ceiling, below which no measured site is omitted. Above it, a site still read too little, until the hint got [each site's peak](others-shifts-lower-site-capacity.md).

| Option, only considered | Why not |
| --- | --- |
| Room for all rows | 33 rows of 579 runs are 114 kB for each counter, ten times a second, and entries with flexible requests carry them |
| Lower bounds alone | The case's steps differ by 27%, which would be the error |
| One relative tolerance for all values | The allowances of operators near their share, which decide most, would no longer be exact |
| A tolerance of everything above the ceiling | One large booking would lower its operator's figure for all 48 hours |

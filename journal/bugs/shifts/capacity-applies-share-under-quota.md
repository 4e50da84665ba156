# `cerise capacity` applied the site share under a quota

Case `capacity_applies_share_under_quota`, found on real processes by an independent tester (a model). A site whose operator had a quota read 14 MW in an empty hour, and could book 350 MW.

- **Cause.** A hint said "no limit" for a quota that left at least the free power, as it does for a share that does. Once the hint omitted site ranges, gateways applied the site share to both.
- **Fix.** On a line with a site share, a quota's row now has at most the largest power less 1 kW, so it always has a run. Gateways are unchanged.
- **Cost.** One more run for each such quota, from cluster version 7.
- **Test.** `test_site_share_does_not_lower_the_figure_under_a_quota` in `tests/reservations/test_hint_bounds.py`

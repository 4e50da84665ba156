# Under load, a site's listing took up to ten steps

Found by a developer (a model) with `benchmarks.stored_shifts`, when the first [limit on queries](../../query-isolation.md) made all listings fail at 3,000 requests a second. An idle cluster needed one step.

- **Cause:** Beside many live rows, a step ended at the first recent ID, so that only the last step copied them. Its cursor was then rounded down, and each further step gained one bit of that bound.
- **Fix:** The bound is a multiple of the rounding. A site's listing has no such bound, since it copies only its own rows.
- **Cost:** The last step reads up to a second of IDs more.
- **Test:** `test_listing_beside_many_live_rows_takes_few_steps` in `tests/reservations/test_export_costs.py`, which counted nine steps for an operator.

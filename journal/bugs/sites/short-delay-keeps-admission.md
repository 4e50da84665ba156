# A plan of up to 5 s left a job admitted that no longer fitted

Found by an independent reviewer (a model). After a plan of 4 s, a job with 1 s to spare lacked 3 of 239 kWh. The manual had been weakened to match.

- **Cause:** An admission was repeated only after a delay of over 5 s. The decision that ends a job also counted its unconfirmed setpoints.
- **Fix:** It is repeated after a plan or call of over 1 s, which is the unit of the accounts. That decision counts only confirmed setpoints.
- **Cost:** After such a delay, a job needs 5 s and that delay again to spare, as it did after longer ones.
- **Test:** `tests/site/test_slow_plans.py::test_posted_job_is_admitted_only_if_it_fits_after_its_solves`.

# A site that had lost its state published an empty list of setpoints

Found by `benchmarks.fleet_check` (seed 1, 660 s), once it reported time without setpoints. A restarted site ended its running setpoints, and had none for 2.8 s.

- **Cause:** A listing of its shifts, or a revocation, published before the first plan. The log did not show which.
- **Fix:** Without commitments, a listing publishes nothing, and a revocation waits up to 5 s for that plan.
- **Cost:** After a lost state, revoked load may run that much longer. Its line stays held meanwhile.
- **Test:** `tests/site/test_daemon_limits.py::test_listing_before_the_first_plan_publishes_no_empty_setpoints` and `test_revocation_waits_briefly_for_the_first_plan`.

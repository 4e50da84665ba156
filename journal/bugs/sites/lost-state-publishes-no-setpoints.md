# A site that had lost its state published an empty list of setpoints

Found by `benchmarks.fleet_check` (seed 1, 660 s), once it reported time without setpoints. A restarted site ended its running setpoints, and had none for 2.8 s.

- **Cause:** A listing of its shifts started a synchronization before the first plan.
- **Fix:** Without commitments, a synchronization waits for that plan. A revocation still publishes at once, because the former setpoints may use its shift.
- **Cost:** None measured.
- **Test:** `tests/site/test_daemon_limits.py::test_listing_before_the_first_plan_publishes_no_empty_setpoints`.

# A limit above 0 revoked nothing for a minute and a half

No case of its own: a developer (a model) measured it after [curtailment in steps](../../curtailment-steps.md). Halving a line with 200 million shifts took 94 s of CPU time before the first revocation.

- **Cause.** Whether the newest shift fits depends on all older ones, and the scan read back through every victim, twice. It also read each interval as far back as the one with the oldest victim.
- **Fix.** Upper bounds of the stored load prove the first victims after a few pages, and the passes read each interval only as far as it needs ([design](../../curtailment-proofs.md)).
- **Tests.** `test_first_revocation_follows_a_few_pages`, `test_running_shifts_of_a_mixed_load_are_revoked_after_a_few_pages` and `test_interval_that_fits_is_not_read_back_to_the_victims_of_another`
  in `tests/reservations/test_curtailment_steps.py`, and `tests/reservations/test_victim_proof.py`.
- **Cost.** Each replica reads each new file once in the background, 0.11 s for each million shifts, and its whole store once after the upgrade.

# With millions of unacknowledged revocations, a line listing timed out

Case `aged/many_revocations_block_line_listing`, found on real processes by an independent tester (a model).

- **Cause:** Each listing read every open shift of every curtailed direction, and a retry waited for another such scan.
- **Fix:** A listing checks one sampled shift of each site and route. The [options and limits](../../call-costs.md) have the numbers.
- **Result:** On three shared cores, every listing answered while the curtailment proceeded, most in under 2 s. The case's time ended at 15.7 of 17.5 million revocations.
  A later run on a busy machine was inconclusive for the same reason: the case allows 480 s, which needs 36,000 revocations a second. On six otherwise idle cores, all 17.5 million were revoked in about 370 s,
  and the slowest listing took 0.8 s.
- **Also:** An attestation searched in one job, again at each retry, and from the first shift at each repetition. It now searches in steps, a retry joins it, and a repetition continues it. So a repetition's
  `shift_count` is a lower bound while over 131,072 shifts remain. The rerun after a recovery has steps too.
- **Cost:** Each replica reads each new `open` file once more.
- **Tests:** `tests/reservations/test_listing_costs.py`, `tests/reservations/test_attestation.py` and `tests/reservations/simulation/test_revocation_backlog.py`.

# A recovery dropped the line and interval of a refusal or revocation

Case `recovery_changes_revocation_cause`, found by an independent tester (a model).

- **How it showed.** After its source's recovery, a revoked shift had no `line` or `interval`. If a sink's owner had revoked it, `detail` blamed a line's owner.
- **Cause.** Only the source stored which limit it was. The description took a missing limit for a line's. For a restored refusal it named `line127` and a time in 1970.
- **First fix.** Without a limit, `detail` names every possible cause. That still applies to shifts that ended before cluster version 7. A no vote without an interval, as in a cold start, has no `line` or `interval` either.
- **Fix (cluster version 7).** Every region that stores the outcome also stores its cause, 32 bits in the row's unused `tag`, and a refusal's `free_kw` (`table/causes.py`). An `ABORT` carries both in bytes that it did not use.
  Other outcomes carry them in an `OPTIONS` message, in the place of an overlap, which only a replaced shift has. Exports and feeds of those regions omit them.
- **Wrong guess.** That it needed a wider row.
- **Only considered.** Having the curtailing region report its own cause costs no message, but covers neither the source's line nor two regions that curtail one shift. A message after the outcome would let a rebuild push the revocation without its cause.
- **Cost.** The revocation of a plain shift sends each participant two messages instead of one. Acceptances and ordinary refusals send as many as before.
- **Test.** `tests/reservations/test_restored_causes.py`. The region-loss simulator's checker reports an answer that has lost its cause.

# After a step of over 21 hours, `line show` marked nothing as pending

KR17, found by a review of the journal and documents (a model). A limit with unacknowledged revocations was not shown as pending, and their sites were not listed.

- **Cause.** The report read both from the ledger's cells, which the step had recycled.
- **Fix.** If a curtailment covers recycled intervals that may not have ended, the report takes the sites from the open shifts, and marks the curtailment as pending while there are any. No replicated rule changes.
- **Open.** For two days after such a step, any unacknowledged revocation on the direction keeps all of those curtailments pending, even superseded ones. The report errs toward `pending`, and its list of sites is right.
- **Tests.** `tests/reservations/test_long_clock_step.py`. The 22-hour case of `test_acknowledged_curtailment_is_not_pending_beside_a_later_one` is an expected failure.

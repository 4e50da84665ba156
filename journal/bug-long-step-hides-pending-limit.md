# After a step of over 21 hours, `line show` marked nothing as pending

KR17, found by a review of the journal and documents (a model). A limit with unacknowledged revocations was not shown as pending, and their sites were not listed.

- **Cause.** The report read both from the ledger's cells, which the step had recycled.
- **Fix.** If a curtailment covers recycled intervals that may not have ended, the report takes the sites from the open shifts, and marks the curtailment as pending while there are any. No replicated rule changes.
- **Cost.** For two days after such a step, any unacknowledged revocation on the direction keeps all of those curtailments pending, even superseded ones.
- **Test.** `tests/reservations/test_long_clock_step.py`

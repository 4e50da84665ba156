# A timeout of an ID from a fast clock was lost beside a no vote

Case `future_timeout_is_accepted_after_recovery`, found by an independent tester (a model) in [the protection of such refusals](refusal-of-future-id-is-lost.md).
With two regions, an ID that was 55 s ahead was refused with `timeout`, and accepted after its source's recovery.

- **Cause.** The refusal of a hold went out as an ABORT. A participant that had voted no stored nothing, but its receipt counted as protection.
- **Fix.** For such an ID, the participants get a WITNESS instead, which ends a hold too and is always stored (cluster version 7).
- **Failed attempt.** Sending both could put five messages into an outbox for one cancellation of a replaced shift, and an entry reserves four.
- **Cost.** The participants keep that refusal for `retention_seconds`.
- **Test.** `test_timeout_of_an_id_that_is_ahead_survives_a_recovery_beside_a_no_vote`

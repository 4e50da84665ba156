# A model was published although nothing was decrypted

`model_published_without_decryption`, found by an independent tester (a model) before any release had the bug. With 11 operators of 400 sites and no fault,
rounds were published with a new version, 11 contributors and no partial decryption.

- **Cause.** The first design of [the gradient quorum's bound](../../gradient-quorum.md) let holders certify the parent model when they refused a sum, so that small alliances would not abort rounds.
  But a model may be published only if it was decrypted from a sum of at least 10 updates. Such a publication also reset the sites' model age and the holders' limit on decryptions of one parent.
- **Fix.** That path is deleted, so a refused sum aborts its round under every version. To keep that rare, operators [withhold unless recent scores show a margin](../../gradient-quorum.md#withholding).
- **Also.** An operator that missed the manifest of an aborted round would have added its gradient alone to the next sum. The active round now names the last sealed one.
  The checker of recorded training no longer allows an undecrypted model, and reports a decryption below the score.
- **Failed attempts.** The previous round's score alone aborts up to 25% of rounds. The decision's entry has the other rules.
- **Cost.** Near the limit, about 1% of rounds abort without a fault, and one when most operators' sites stop. Alliances that would miss the score in over about 2% of their rounds hardly learn.
- **Tests.** `test_certification_requires_a_decryption` in `tests/rounds/test_log.py`; `test_sum_with_one_gradient_aborts_its_round` and `test_operator_that_missed_a_refused_manifest_withholds`
  in `tests/rounds/simulation/test_single_operator_data.py`; `test_alliance_near_the_limit_rarely_aborts_a_round` in `tests/learning/test_trainer_failures.py`.

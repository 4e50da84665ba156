# Two models of one round could be certified with 16 to 18 holders

KT16, recorded in the [security review](../../security-review.md).

- **Cause.** A certificate needs 10 signatures. Among 16 holders two such sets can share only the 4 deviating ones, which can help the aggregators give honest holders different sums.
- **Fix.** From cluster version 5, in an epoch of over 15 holders, a holder first signs a `ModelEndorsement`. It signs the model once the endorsement quorum has endorsed the same one, so honest holders sign at most one model between them.
- **Only considered.** Verifiers cannot demand more signatures, because a certificate does not name the holders and old ones must stay valid.
- **Cost.** In such epochs, one more log command for each holder, and 11 or 12 holders must open the sum.
- **Test.** `tests/rounds/simulation/test_model_endorsement.py`

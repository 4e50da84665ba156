# A correct zero gradient counts as a failure (given up)

A lead of an independent tester (a model). If a hinge loss is zero for all 32 windows of a site, the operator logs an error, adds the default trainer's gradient and does not count that site. 0.3.0 added zeros. Other sites are not affected.

- **Cause.** [A zero gradient is a failure](nonfinite-trainers-leave-lone-gradient.md).
- **Why no fix is possible.** A loss that fits a site and a trainer that underflows for it return the same arrays. Neither hides another operator's gradient, so accepting zeros can leave that gradient alone in a decrypted sum. Accepting them beside a nonzero gradient would let one site change all the others' terms, which breaks the sensitivity bound.
- **Tests.** `test_missing_gradient_affects_no_other_unit` and the expected failure `test_correct_zero_gradient_is_kept` in `tests/learning/test_trainer_batches.py`.

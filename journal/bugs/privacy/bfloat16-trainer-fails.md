# A bfloat16 trainer was reported as not clipping

`bfloat16_trainer_fails`, found on real processes by an independent tester (a model). Its sites fell back to the default trainer and were not counted.

- **Cause.** The tolerance of 0.1% for a batch was applied to each example, and clipping in bfloat16 errs by 0.7%.
- **Fix.** One example may exceed the norm by 5%. Cerise clips it again, so privacy is unaffected.
- **Test.** `tests/learning/test_trainer.py::test_gradient_with_a_bfloat16_rounding_error_is_clipped_again`

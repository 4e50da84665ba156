# A confirmation stayed `pending` under a cap

Found by an independent tester (a model) as `confirmation_reads_pending_under_cap`. The direction was open, and nothing was being revoked.

- **Cause.** It compared the load with the limit, and not with what the cap tolerates.
- **Fix.** Its result and its listing share one function, which uses the threshold of [the definition](../../excess-definition.md) and omits later limits.
- **Cost.** None.
- **Test.** `tests/reservations/test_excess_model.py::test_every_user_of_the_excess_agrees_with_the_model`, and `test_confirmation_is_not_listed_as_pending_under_a_cap`

# A cap refused a smaller replacement

Found by an independent tester (a model) as `cap_refuses_smaller_replacement`. Under a cap of 250 MW, the only shift could not shrink from 300 to 100 MW.

- **Cause.** A replacement got no credit in an exceeded interval, so that it could not escape a curtailment. The kernel could not tell a cap from one.
- **Fix.** It loses the credit only where shifts have yet to be revoked, by [the definition](../../excess-definition.md).
- **Cost.** It needs cluster version 7.
- **Test.** `tests/reservations/test_excess_model.py::test_every_user_of_the_excess_agrees_with_the_model`

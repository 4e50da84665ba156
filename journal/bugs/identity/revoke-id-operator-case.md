# `token revoke --id` refused the issuer's name in another case

Found by a model, in a review of the fix for [another operator's ID](revoke-id-of-other-operator.md). It was never released.

- **Cause.** The check compared names as text, while every other command ignores their case.
- **Fix.** It compares operator indexes.
- **Cost and limits.** None.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_revocation_by_id_ignores_the_case_of_the_operator_name`

# A refused limit was applied when another token repeated it

Found by an independent tester (a model) as `refused_limit_is_applied_with_other_token`. The owner's second control token got `applied` for the same change and `change_id`.

- **Cause.** The gateway writes the token's holder into `actor`, which was part of a refusal's key. For the same reason, such a repetition of an applied change "named another change".
- **Fix.** No comparison includes `actor`, and a refusal's [tombstone](../../tombstones.md) omits `reason` too. An applied change with another reason is still an error: it may be a new change, and `applied` would hide that.
- **Cost.** None. For refusals it needs cluster version 7.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_refusal_holds_for_another_token_or_reason`, and `test_another_token_can_repeat_an_applied_change`

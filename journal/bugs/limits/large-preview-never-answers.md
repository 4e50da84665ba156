# The preview of a large curtailment never answered

`large_preview_never_answers`, found by an independent tester (a model). With 16 million shifts, each attempt outlasted the gateway's 4 s.

- **Cause.** One job counted every victim, and each retry started another.
- **Fix.** The count runs in steps, stops at 2 million victims, and is shared by retries ([design](../../curtailment-steps.md)). The case is now answered in 3 s.
- **Cost.** `shift_count` is then a lower bound, which `has_more_shifts` says. The preview of a limit above 0 still awaits the scan's first two passes.
- **Test.** `tests/reservations/test_curtailment_steps.py::test_repetitions_of_a_large_preview_share_one_limited_count`

# A transient fault suspended an honest operator

Superseded by [naming a faulty operator](../../round-attribution.md), from cluster version 6.

KT14, found by a review of the journal and documents (a model). After one or two failed sums, the search named an arbitrary operator and left it out of 12 rounds.

- **Cause.** Each later publication counted as evidence against the operators that were left out, although the fault had ended.
- **Fix.** The last suspect keeps contributing until three sums have failed, and a publication clears it. It needs cluster version 5.
- **Cost.** A steady fault can abort two more rounds, and is still named by the sixth.
- **Test.** `tests/rounds/simulation/test_faulty_operators.py`: `test_single_failure_blames_no_operator`, `test_two_failures_blame_no_other_operator` and `test_second_failure_in_any_round_blames_no_operator`.

## Given up: a fault that ends after three failures

No single contribution can be checked, so the search sees only which sums fail. Any operator that was in every failed sum could have caused the same outcomes. A certain verdict therefore needs each of the 13 others to be left out of a failed sum. A sum leaves out at most 4, so that takes four failures after the first. Only six sequences of outcomes in rounds two to six have four failures, and they cannot identify 14 operators. A search that names every steady fault by the sixth round, as promised, must be wrong for some intermittent one.

The operator misses 12 rounds, and never when a round needs it to reach ten. Expected failure: `test_three_failures_blame_no_other_operator`.

## Unchanged: a corrupt update aborts several rounds

For the same reason, the search cannot be shorter in the worst case. Leaving out each of 14 operators once takes four sums, so four rounds in a row can abort, and sites then fall back. Both are the promised responses, and [the manual](../../../docs/rounds.md#a-faulty-operator) states the bound, which `test_search_finds_any_operator_within_six_rounds` checks.

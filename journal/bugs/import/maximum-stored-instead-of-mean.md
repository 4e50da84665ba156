# The maximum was stored instead of the mean

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

`maximum_stored_instead_of_mean`, found by an independent tester (a model). Release 0.3.0 has it too. `Max Demand (kW)` was preferred to `Avg Power (kW)`.

- **Cause.** `demand` ranked first, and `max` was neutral.
- **Fix.** A maximum or minimum is left out beside a column that clearly has that load, and an estimate loses a tie.
- **Failed attempt.** Ranking them last, with tariff registers in kW, preferred `Net` or `Rate` to the consumption. Leaving them out beside any column with a unit or a mean stored `Avg PF`.
- **Cost.** None.
- **Test.** `tests/history/test_column_roles.py::test_mean_is_preferred_to_a_maximum_or_an_estimate`

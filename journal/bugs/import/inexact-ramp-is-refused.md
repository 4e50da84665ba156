# Two unequal daily ramps are refused as a register

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

`inexact_ramp_is_refused`, found by an independent tester (a model). A load that rises from 100 to 560 kWh on two days, with one value 0.1 kWh higher, needs `--allow-rising`. 0.3.0 stored it. The tester found no real load of that shape.

- **Cause.** [The fix for short registers](short-register-is-load.md) accepts such ramps only if the days are equal.
- **Why no fix is possible.** A register that resets at midnight has the same values, if its load takes 100 kWh in the first hour and about 20 kWh in the others. So the import refuses, and names the option.
- **Failed attempt.** With a tolerance of one typical rise between the days, 100 of 100 such registers passed as loads, instead of none.
- **Limit.** Exactly equal days are stored as a load, as in 0.3.0, even if they are such a register's.
- **Tests.** `tests/history/test_ambiguous_ramps.py`. Its `test_two_unequal_ramps_are_not_cumulative` is an expected failure.

# A price column was stored as a load

`price_column_stored_as_load`, found by an independent tester (a model). Release 0.3.0 has it too. The column `price_per_mwh` became a load of up to 149 MW.

- **Cause.** A trailing `kWh` or `MWh` was always the unit.
- **Fix.** After `per`, a slash or a word for a price, it is a denominator, and the column has no unit.
- **Cost.** A site whose name ends in `Price` or `Cost` needs `--series` and `--unit`.
- **Test.** `tests/history/test_column_roles.py::test_amount_per_energy_is_not_the_load`

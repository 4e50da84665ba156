# A price column was stored as a load

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

`price_column_stored_as_load`, found by an independent tester (a model). Release 0.3.0 has it too. The column `price_per_mwh` became a load of up to 149 MW.

- **Cause.** A trailing `kWh` or `MWh` was always the unit.
- **Fix.** After `per` or a word for a price, also with a currency such as `cents`, it is a denominator, and the column has no unit.
- **Failed attempt.** Counting any slash lost the unit of `Leistung / kW`, and any `pro` that of `Wallbox Pro [kW]`, as further testers found. One version lost the unit of `LMP ($/MWh)`.
- **Cost.** A site whose name ends in `Price` or `Cost` is listed as left out, and needs `--series` and `--unit` (`test_site_whose_name_ends_in_price_is_a_load`, an expected failure).
- **Test.** `tests/history/test_column_roles.py::test_amount_per_energy_is_not_the_load`

# German production, gas and total columns were stored as sites

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

`german_columns_stored_as_sites`, found by an independent tester (a model). Release 0.3.0 has it too. Their English equivalents were left out.

- **Cause.** The vocabulary lacked the words and their compounds.
- **Fix.** It has them. `Produktion` alone is refused as ambiguous.
- **Failed attempt.** Taking that word for generation left out `Verbrauch Produktion`.
- **Cost.** A hall named only `Produktion` needs `--series`. As in English, so do a total beside submeters that cover only part of it, and `Verbrauch ohne Photovoltaik`.
- **Test.** `tests/history/test_column_roles.py::test_production_gas_and_totals_are_not_sites`

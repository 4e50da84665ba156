# A site's name can be taken for a statistic, and the reverse

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

`numbered_site_minimum_is_second_site` and `consumption_without_photovoltaics_is_left_out`, found by independent testers (models).
`Meter 1 Min` and `Depot Max Demand` become second sites, as in 0.3.0. `Max Consumption` beside `Anna Consumption`, and `Verbrauch ohne Photovoltaik`, are listed as left out, unlike in 0.3.0.

- **Cause.** The importer has only the headers' words, and `15 min`, `Pulsar Max` and `Max` have the same forms.
- **Failed attempts.** [Two broader rules](maximum-stored-instead-of-mean.md) each misread other tables. `Max demand [kW]` also replaces a `Depot consumption` that has its unit only from `--unit`,
  as in 0.3.0. Preferring such a column stored `Load zone` or `Contract demand` as the load, and was undone.
- **Workaround.** `cerise data inspect` shows the choice, and `--series` overrides it.
- **Test.** `tests/history/test_column_roles.py::test_site_names_are_told_from_statistics_and_generation`, an expected failure.

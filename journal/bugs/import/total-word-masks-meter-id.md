# A unit before a meter's ID hid the ID, and other totals counted as IDs

Found by an independent tester (a model) as `total_word_masks_meter_id` and `title_total_refuses_next_export`, both regressions of [the stricter reading of numbers](numbered-title-merges-meters.md).
`Unit: kWh Meter: 60123456` and `Unit: kWh Meter: 60987654` became one series. The next file after `Verbrauch;1.234,5` or `Cost: £123.45` was refused.

- **Cause.** A total's pattern allowed any 20 characters between a word such as `kWh` and the number, and so covered the ID's label. A decimal could have only one separator and no currency sign, and a date after `site` was an ID.
- **Fix.** A total follows its label directly, or has a unit or currency. An integer without a unit also needs a label that is a whole cell, and at most four digits.
  The same mistake hid `Filiale;2014`, `Ladepunkt: 1.1`, `Serial: 20250117`, `Feeder Q1` and `Halle 1 Werte`, which now count as numbers of a name.
- **Cost.** An ambiguous number asks for `--name`: `Readings: 2880`, `Total;12345`, `Report, 2025`, `Report 20250602`, and `Q1` without a year.
- **Test.** `tests/history/test_unexplained_tables.py::test_number_that_may_be_an_id_is_not_masked` and `test_title_of_another_period_needs_no_option`

# A rating, an address or a device number was taken for a total or a date

Found by an independent tester (a model) as `rating_and_address_merge_meters`, with its opposite `power_statistic_refuses_next_export`. Both follow [the previous change to the masks](labelled-total-refuses-next-export.md).
Two files whose titles differed only in `Rated power: 22 kW`, `Usage for 2010 Main St`, `12 March Road`, `Asset tag: 101` or `Serial: 2024-01-123` became one series, with one privacy budget.
A changed `Demand in period: 512 kW` refused the same meter's next export.

- **Cause.** Each mask looked only at its own text. The rule for powers was in one of the three patterns that can mask an amount.
- **Fix.** `sections._may_name_meter` looks around every match, and keeps it in three cases: a power whose label names no statistic, a part of a longer code, and a short date beside a word that the importer does not know.
- **Only considered.** The tester proposed to check each date against the file's rows and each amount against its readings. That would end this series of fixes for totals.
  But titles are compared before the readings are parsed, a creation date can be any later day, and a total may be of another period or register. It was not built.
- **What remains.** The masks are a vocabulary. Two meters whose titles differ only in something that reads as a date or total, such as `Max power: 22 kW` or `Annual consumption: 3500 kWh`, still look like two exports of one meter, as two files without titles do.
- **Cost.** `Power: 512 kW`, and a day without a year before a name (`1 June Depot`), need `--name` when they change.
- **A related find.** Another tester (a model) had `export_2025_02.csv` in a title, which was refused every month with an error that did not name the title (`dated_title_refuses_every_export`). An underscore now separates a date's parts too, and the error names a word such as `export`.
- **Two regressions of these fixes,** found by a third tester (a model) within the hour. The underscore merged `Meter_2024_01` and `Meter_2024_02` (`underscore_number_merges_meters`), so such a date now needs a known word before it.
  And 41 of its 74 ordinary pairs were refused (`next_export_is_refused`), mostly for compounds such as `Monatshöchstleistung` and for `April interval data`. Statistics are now found inside words, and a month counts as a name only after a label.
- **Test.** `tests/history/test_unexplained_tables.py::test_title_of_another_meter_needs_a_name` and `test_labelled_total_is_masked`. 31 new cases failed without the fix.

# A clearly labelled total refuses the next export

Found by an independent tester (a model) as `labelled_total_refuses_next_export`, a regression of [a change to the masks](total-word-masks-meter-id.md).
The next file after `Peak load: 512 kW`, `Total for period: 512 kWh`, `Number of records: 2880` or `Summe Wirkarbeit;512,5` is refused until `--name` is passed.

- **Cause.** `sections._VARIABLE_PARTS` masks a total only directly after a listed word. Any other number may be a meter's ID.
- **Fix.** A number with a unit is masked after any label that names a quantity and no meter. So is a count of rows, and a number with a decimal comma after a label that starts with a word such as `Total`.
  The first version masked `Verbrauch Raum;1,01` too, which may name a room: wider masks have [merged meters silently](decimal-id-merges-meters.md).
  The second masked `120 W Main St` and `Charger power rating: 22 kW`, which merged two meters (`street_number_merges_meters`, found by another tester). A `W` before a word is now no unit, and a power after a long label needs a word such as `peak`.
- **Cost.** `Total energy used;512.5`, with a point and no unit, still needs `--name`, since it has the form of `Total of room;1.01`.
- **Test.** `tests/history/test_unexplained_tables.py::test_labelled_total_is_masked`, and `test_title_of_another_meter_needs_a_name` for the IDs.

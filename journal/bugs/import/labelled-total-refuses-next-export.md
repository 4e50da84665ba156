# A clearly labelled total refuses the next export (open)

Found by an independent tester (a model) as `labelled_total_refuses_next_export`, a regression of [a change to the masks](total-word-masks-meter-id.md).
The next file after `Peak load: 512 kW`, `Total for period: 512 kWh`, `Number of records: 2880` or `Summe Wirkarbeit;512,5` is refused until `--name` is passed.

- **Cause.** `sections._VARIABLE_PARTS` masks a total only directly after a listed word. Any other number may be a meter's ID.
- **Fix.** None was attempted: wider masks have [merged meters silently](decimal-id-merges-meters.md), whereas this refusal loses nothing.
  Only considered: mask a number with a unit after `:` if its cell starts with a word such as `Total`.
- **Test.** `tests/history/test_unexplained_tables.py::test_labelled_total_is_masked`, a strict expected failure.

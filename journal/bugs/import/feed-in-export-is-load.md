# A feed-in export was stored as a load

`feed_in_export_is_load`, found by an independent tester (a model). Its one column ended in `Einspeiser [kWh]`.

- **Cause.** A lone column was doubted only for a known word.
- **Fix.** A new load whose header has an unknown word and no word for consumption needs a decision. So does one whose title states a known other quantity. That first fix left `Retning: Eksport` above the header `kW` stored as a load, also when it was only added to an earlier title. Now a title needs a decision if it has a word that nothing accounts for: the vocabulary, a date or total, an ID, a customer's name, `--name` or a stored title. The error names the words. `--name` does not answer this question, since it says which meter a file has and not which direction.
- **What that missed.** A tester (a model) found `Energy to grid` and the register `1-1:2.5.0`, which have only neutral words and numbers (`to_grid_title_is_load`). Both are now phrases for an export.
- **What that missed in turn.** Another tester (a model) found `EnergyToGrid`, `Active energy (-)`, `1.0.2.8.0.255` and `Delivered to network` (`export_header_is_load`). Phrases were matched before camel case and hyphens were split, and signs and numbers were dropped unexplained.
  A load's header now needs a decision if it has `to`, a final minus sign or a dotted code, and no word for consumption. `Delivered` counts as such a word only if nothing else is unexplained, so `Hall A delivered` asks once. `test_header_that_may_state_a_direction_needs_a_decision` failed in its ten cases without that.
- **Cost.** A table such as `time,depot [kWh]` needs `--accept-mapping` or `--name` at its first import. A titled table whose header does not say consumption needs `--accept-mapping` once, also for a series that 0.5.0 stored.
- **Test.** `tests/history/test_unexplained_tables.py::test_unknown_word_of_a_new_load_needs_a_decision` and `test_unknown_word_in_a_title_needs_a_decision`

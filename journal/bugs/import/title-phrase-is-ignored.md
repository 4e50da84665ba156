# Feed-in or another unit was ignored beside other words of a title

Found by an independent tester (a model) as `title_phrase_is_ignored`. `Lastgang Einspeisung Depot Nord` was appended to a load, and `All values in MWh` was stored in a saved kWh.

- **Cause.** A title counted only if its whole value was a quantity or a unit, and any added word was accepted.
- **Fix.** Each word counts, except in `Generated on` and in a total such as `12 MWh`. A title that adds another quantity also contradicts the series' earlier titles.
- **Cost.** A title such as `Data export` or `Solar Street` asks once if the header does not say consumption.
- **Test.** `tests/history/test_unexplained_tables.py::test_title_that_contradicts_a_saved_mapping_needs_a_decision` and `test_first_title_with_another_quantity_among_other_words_needs_a_decision`

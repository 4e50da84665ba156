# A feed-in export was stored as a load

`feed_in_export_is_load`, found by an independent tester (a model). Its one column ended in `Einspeiser [kWh]`.

- **Cause.** A lone column was doubted only for a known word.
- **Fix.** A new load whose header has an unknown word and no word for consumption needs a decision. So does one whose title states a known other quantity. An unknown word in the first title of a series is still open, and has an expected failure.
- **Cost.** A table such as `time,depot [kWh]` needs `--accept-mapping` or `--name` at its first import.
- **Test.** `tests/history/test_unexplained_tables.py::test_unknown_word_of_a_new_load_needs_a_decision`

# A saved decimal mark stored a later export 1,000 times too large

`saved_decimal_multiplies_readings`, found by an independent tester (a model). An export changed from `12.345` to `12,345`.

- **Cause.** A saved option was passed on as if the user had stated it for this file. `date_order` had the same mistake.
- **Fix.** The file's own numbers decide. The saved mark settles only ambiguous numbers with the mark that it was stated for. A saved date order is refused if the separator changed, or if the other order gives a shorter period.
- **Cost.** A mapping of 0.5.0 for whole numbers with a thousands separator needs `--decimal` once more. A file of one day whose order changes with the same separator is not detected.
- **Test.** `tests/history/test_unexplained_tables.py::test_saved_decimal_applies_only_to_its_mark`

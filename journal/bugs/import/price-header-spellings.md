# One zone's price was refused under another spelling of its header

Found by an independent tester (a model). The region already had a price.

- **Cause.** Names were compared exactly, and SMARD's German names were not aliases of their zones.
- **Fix.** A region's price continues whatever the letter case and punctuation, and the German names are aliases.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_price_continues_under_another_spelling`

# Different corrupt pages of totals were never repaired

`storage/corrupt_totals_never_repaired`, found by an independent tester (a model). With one flipped bit in a different page of each replica's `totals-*` file, no replica was repaired and every summary failed.

- **Cause.** A repair discarded the whole file and asked one peer for its whole range. A peer failed if any page of a matching group was corrupt.
- **Fix.** A file is sorted by operator and interval, so the intact neighbours of a corrupt page bound its keys. A repair copies the intact pages and fetches only those ranges, and halves a range that no peer can serve. A read fails only if a corrupt page can match its selection. The messages are unchanged.
- **Cost and limits.** A repair writes several small files, which are merged later. One peer must be able to read each operator's interval, and the keys on both sides of a corrupt page count as unreadable.
- **Test.** `tests/reservations/simulation/test_repair.py::test_different_corrupt_pages_of_totals_are_repaired`

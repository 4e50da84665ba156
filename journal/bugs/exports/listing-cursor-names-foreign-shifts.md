# A listing's cursor was the key of another operator's shift

Case `clients/listing_cursor_names_foreign_shifts`, found on real processes by an independent tester (a model). A site read the IDs and site numbers of a competitor.

- **Cause:** A scan's step ends at the first key of the next stored group, whoever owns it, and that key was the cursor.
- **Fix:** A step's cursor is rounded to a key that names no shift. A call joins steps until it has a fixed number of rows, and ends at its own next row. The [options](../../scan-pages.md) have the numbers.
- **Wrong guess:** That rounding alone would do. The sizes of the pages still depended on the competitor's shifts. In a settlement, rounding must also stay above the last row that was counted, or that row is billed twice.
- **Limits:** A page that takes over 250 ms ends early, at a rounded cursor. So does a settlement with over 2,048 totals.
- **Test:** `tests/reservations/test_disclosure.py`.

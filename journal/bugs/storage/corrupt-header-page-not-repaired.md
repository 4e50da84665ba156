# A corrupt first page of a sealed file was never repaired

`storage/corrupt_header_page_not_repaired`, found by an independent tester (a model). After one flipped bit in a header page, every backup of that replica failed, and the replica reported no corruption.

- **Cause.** Background verification started at page 1, and opening a file checks only 16 bytes. A backup compares the whole file.
- **Fix.** Verification starts at page 0, and compares it with the constant header page. A mismatch starts the usual repair. It never makes a replica discard its data, because no lookup needs that page.
- **Cost.** One more page read for each verified file.
- **Test.** `tests/reservations/simulation/test_repair.py::test_corrupt_header_page_is_found_and_repaired`

# A flipped bit in the ledger granted a second budget

`training/ledger_bit_flip_refunds_budget`, found by an independent tester (a model). A site whose ID had changed on disk trained again, and the reported epsilon did not rise.

- **Cause.** The file had no checksum, and the next contribution overwrote the aggregators' intact copy.
- **Fix.** The file has a BLAKE3 checksum. On a mismatch the operator takes the aggregators' copy, and without one it sends only noise.
- **Cost and limits.** Release 0.3.0 ignores the field, so the format version stays 4. A file that it wrote is unprotected until the next round. Alliances of 0.1.0 have no copy, and get an error.
- **Tests.** `tests/learning/test_ledger_integrity.py::test_no_flipped_bit_changes_the_ledger`, `tests/rounds/simulation/test_site_ledger.py::test_corrupt_ledger_is_replaced_by_the_aggregators_copy`

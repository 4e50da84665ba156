# An attestation removed shifts from the export of an earlier time

`attestation_erases_past_export`, found by an independent tester (a model). `export --line --at` had 70,000 rows before an attestation, and 69,663 after it.

- **Cause.** If an attestation record was on another page than its shift, the revocation's time was used. All shifts of a millisecond can sort between the two.
- **Fix.** A line's page also reads the records of its first and last millisecond, from the same view.
- **Cost.** Up to two more reads of one millisecond's IDs, for a page with revoked shifts at its bounds.
- **Test.** `tests/reservations/test_attestation.py::test_every_page_has_the_attestation_times_of_its_shifts`

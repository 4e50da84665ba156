# `export --at` listed a shift on a line that it had left

`export_at_lists_attested_shift`, found by an independent tester (a model). After an attestation, the export had 500 MW on a 200 MW line.

- **Cause.** The fix of `export_at_omits_held_shifts` selected a shift until its last line was free.
- **Fix.** For the present and the future, a line's export omits the shifts that its owner has attested.
- **Cost and limits.** For a past time it still lists them until their last line was free, because rows do not store the time of each attestation.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_export_at_omits_a_shift_only_from_its_attested_line`

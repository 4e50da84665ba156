# `export --at` listed a shift on a line that it had left

`export_at_lists_attested_shift`, found by an independent tester (a model). After an attestation, the export had 500 MW on a 200 MW line.

- **Cause.** The fix of `export_at_omits_held_shifts` selected a shift until its last line was free.
- **Fix.** A line's page has the time of each attestation, from its record. Comparing with the caller's clock failed for `--at now` (`export_at_now_lists_attested_shift`).
- **Cost and limits.** At first it [missed records on another page](attestation-erases-past-export.md).
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_export_at_omits_a_shift_only_from_its_attested_line`

# `export --at` omitted held shifts

`control/export_at_omits_held_shifts`, found by an independent tester (a model). It listed 50 of 350 reserved MW.

- **Cause.** A shift counted until its revocation.
- **Fix.** It counts until it releases its last line.
- **Cost and limits.** A line that its owner has attested still lists the shift until then.
- **Test.** `tests/client/test_export.py::test_revoked_shift_is_reserved_until_its_release`

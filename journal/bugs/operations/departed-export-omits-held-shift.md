# `export --at` omitted a departed operator's held shift

Case `departed_export_at_omits_held_shift`, found by an independent tester (a model). It was never released.

- **Cause.** A departed operator's shifts were read only on their first line, whose owner had attested this one. It still held its second line.
- **Fix.** `--at` reads every line for such an operator, and writes each shift once.
- **Cost and limits.** That needs every region and every owner's token, also with `--from`.
- **Test.** `tests/cluster/test_departed_export.py::test_moment_includes_a_departed_shift_that_holds_only_its_second_line`

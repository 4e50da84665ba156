# A transit line counted a replacement twice

`history/replacement_counts_twice_after_attestation`, found by an independent tester (a model). After an attestation of the first line, a second replacement was added to its base on the next line.

- **Cause.** The source ended the pair when its own line was free, and admitted a replacement that the transit region could not pair.
- **Fix.** The source keeps the pair until every line is free, and refuses with `replacement_pending` meanwhile.
- **Cost and limits.** It needs cluster version 5.
- **Test.** `tests/reservations/test_attestation.py::test_replacement_is_pending_until_every_line_of_its_base_is_free`

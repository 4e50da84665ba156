# A row's revision wrapped around

`revision_wrap`, found by an independent tester (a model). After 32,768 refused replacements of one shift, an outdated copy of its row counted as the newest, and replicas could decide differently.

- **Cause.** Each attempt adds 2 to a 16-bit counter that orders the copies.
- **Fix.** From about 30,000 attempts on, the shift lends its capacity no more, so the counter stops.
- **Cost and limits.** Such a shift can only be cancelled, not replaced: the tester's script still sees `replacement_pending`, now as a stated limit. A wider counter would change the sealed files. It needs cluster version 5.
- **Test.** `tests/reservations/test_replacement.py::test_refused_replacements_do_not_wrap_the_revision_of_their_base`

# A repeated admission held another site's revocation

Case `repeated_admission_blocks_fleet`, found on real processes by an independent tester (a model). A data center's load came home after 57 and 64 s.

- **Cause:** The [quadratic admission](minimum-power-makes-admission-quadratic.md) was repeated on the fleet's event loop.
- **Fix:** It takes a few flows, and an admission on the event loop runs no mixed-integer program.
- **Cost:** A job that only the program can fit regains its admission at the next update.
- **Test:** `tests/site/test_solver_faults.py::test_limit_repeats_many_admissions_with_few_flows`.

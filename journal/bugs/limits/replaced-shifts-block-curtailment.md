# Unacknowledged replacements kept a curtailment from revoking anything

`replaced_shifts_block_curtailment`, found by an independent tester (a model). With 1.2 million replaced shifts, none of 100 victims was revoked in 60 s, and the region had 35 to 39 elections a minute.

- **Cause.** The scan built Python tuples of every paired open row before the first victim, holding the GIL beyond the election timeout.
- **Fix.** It pairs only the candidates in the tables, with arrays, and looks up their sealed partners ([design](../../curtailment-steps.md)). The case now revokes all 100 without an election.
- **Test.** `tests/reservations/test_curtailment_steps.py::test_scan_does_not_read_the_unacknowledged_replaced_shifts`

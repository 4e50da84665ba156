# A recovery turned a refused limit into an applied one

Found by an independent tester (a model) as `recovery_applies_refused_limit`. The repetition said `applied` after the region had lost its disks.

- **Cause.** No other region knew of a refusal.
- **Fix.** Its [tombstone](../../tombstones.md) goes to every region, and the reply awaits their receipts, as `applied` does. An invalid change's is sent too, but its error does not wait.
- **Cost.** A refusal takes a round trip to the other regions. While half of them are unreachable, it is an `UnavailableError` that names the cause. Previews, caps and curtailments answer as before. It needs cluster version 7. A recovery still forgets earlier refusals.
- **Test.** `tests/reservations/simulation/test_refused_changes.py`

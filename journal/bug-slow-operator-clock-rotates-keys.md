# One slow clock caused a key generation in every round

`tools/slow_operator_clock_rotates_keys`, found by an independent tester (a model). With one of 11 operators three periods behind, 12 to 15 epochs followed one rotation within 80 s.

- **Cause.** That holder refused each epoch's first round and so had no share, which made the next epoch due. The other ten finished, and a success cleared every holder's failure count.
- **Fix.** A holder that does not sign a successful attempt counts as failed, and gets the doubling exclusion of other failures.
- **Cost.** After its clock is corrected, the operator can wait up to an hour for a share. Until then it causes about one rotation an hour, and a few more after each change of leader.
- **Test.** `tests/rounds/keys/test_epochs.py::test_holder_with_a_slow_clock_does_not_cause_a_rotation_in_every_round`

# An operator with a slow clock forced key rotations

A lead from an independent tester (a model). In simulation, an operator that was three rounds behind caused a new key epoch in each of at least six consecutive rounds.

- **Cause.** It refused the epoch's first round as too far ahead, and dropped its share. The others certified the key, and the missing share made the next epoch due. The relay's backoff only made that rarer over time.
- **Fix.** It checks the key and stores its share, and withholds only its signature.
- **Cost.** None.
- **Test.** `tests/rounds/keys/test_epochs.py::test_holder_with_a_slow_clock_does_not_cause_a_rotation_in_every_round`

# A daemon cancels a begun shift instead of adopting it (open)

Case `adoption_cancels_started_shift`, found on real processes by an independent tester (a model). The job then ran at home.

- **Cause.** The [fix for a released running interval](bug-client-acknowledges-adopted-shift.md) covers every shift from an earlier interval. It stays, because that bug could overload a line.
- **Not attempted.** Limiting the rule to the clock tolerance around an interval's start.
- **Test.** `tests/site/test_adopted_shifts.py::test_adoption_replaces_a_begun_shift_in_the_middle_of_an_interval`, an expected failure.

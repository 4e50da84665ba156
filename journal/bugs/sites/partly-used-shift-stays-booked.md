# A shift stayed at full power for its last interval

`sites/partly_used_shift_stays_booked`, found by an independent tester (a model). 2,000 kW stayed booked for 45 minutes of 100 kW.

- **Cause.** A shift was shrunk to one rectangle around its load.
- **Fix.** A shift with under 98% of its energy in use keeps its decided or first power for as long as that is used. The daemon then plans again and requests the rest. Requesting the rest first would need the capacity twice.
- **Cost and limits.** Another site can take the rest between the two requests, and that load then runs at home.
- **Test.** `tests/site/test_confirmation.py::test_partly_used_shift_follows_the_load`

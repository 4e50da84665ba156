# A large curtailment delayed every other one in its region

`large_curtailment_delays_other_lines`, found by an independent tester (a model). Behind 3.4 million victims, a running 300 MW shift on another line stayed accepted for 67 to 117 s.

- **Cause.** The region had one queue of commands, and started no scan until it was empty.
- **Fix.** Each counter has its own scan and commands, and they take turns ([design](../../curtailment-steps.md)). The shift is now revoked before the command returns.
- **Cost.** Simultaneous curtailments and a resend share the 50,000 keys a second.
- **Test.** `tests/reservations/test_curtailment_steps.py::test_large_curtailment_delays_no_later_one`

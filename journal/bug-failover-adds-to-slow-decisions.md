# A silent leader makes slow decisions late

KR37, recorded by a developer (a model) in [earlier measurements](failover-budget.md). Open, and no fix was built.

- **Real run.** Real processes had two regions at 1,000 requests a second for 10 s, on four cores that other work also used. Two runs without the trigger had no late request of 10,000, and an acceptance p99 of 89 and 121 ms. With `--fault pause-machine` none was late either, and the slowest took 184 ms. The rated load was not run.
- **Cause.** A failover adds its election timeout and commits to whatever a decision takes. In the simulator, with the mean write at 15 ms, the slowest decision went from 184 to 218 ms. At 10 ms it went from 120 to 177.
- **Without the wait for the commit record,** writes of 12 ms give 134 and 191 ms, and those of 15 ms give 170 and 244 ms, in one simulated run each.
- **Why it stays.** Only silence shows the fault. A shorter timeout causes more [elections without one](bug-stalls.md).
- **Not tried.** A leader whose processor is slow still does not hand over, because it [looks like overload](starved-leader.md).
- **Test.** `tests/reservations/simulation/test_open_latency_bugs.py::test_decisions_with_slow_writes_are_timely`, an expected failure with the silent leader and writes of 15 ms.

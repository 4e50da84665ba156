# A new leader's long backlog refuses shifts that fit

Superseded by [deriving a lost decision](../../derived-decisions.md): the source now allows a new leader 1 s.

R22, found in the simulator by an independent tester (a model). It is open. With random syncs of 80 ms after an election, 11 to 22 of 300 seeds have `timeout` refusals.

- **Cause.** The source allows a new leader 450 ms, and several slow syncs can take longer.
- **Fix.** None. A longer allowance would delay refusals further beyond the deadline of 200 ms.
- **Cost and limits.** The shifts are refused, and can be requested again. An unrelated change moved the test's seed into this case, and it was first given fixed sync times. That was less strict, so the original is back.
- **Test.** `tests/reservations/simulation/test_participant_failover.py::test_new_leader_with_a_long_backlog_refuses_nothing`, an expected failure over 300 seeds, because any change of timing moves single seeds in or out.

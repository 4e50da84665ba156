# A failed call named the wrong cause

Found by CI. During a rebuild, `shift export` ended with "this replica is not the leader", although that replica led.

- **Cause.** A leader gave that error for every call until its first batch. It writes none while its time is unknown, which beside
  stopped regions takes at least 1 s, and can last until `node confirm-time`.
- **The same kind.** Four retry loops reported only their last error: the gateway's calls to its leader, the client's calls, calls to
  the round log and chunk uploads. A timeout, a closed connection or a follower's refusal replaced the error that explained the failure.
- **Fix.** Such a leader names the rebuild or the start, and the unconfirmed time. The loops also report earlier, different errors.
- **Failed attempt.** The test's `--timeout` was raised from 2 to 10 s, and CI failed with that. It is 2 s again.
- **Cost.** Longer error messages.
- **Tests.** `test_call_errors.py` in `tests/reservations/simulation`, `tests/gateway` and `tests/rounds`, and
  `tests/client/test_retries.py::test_last_attempt_of_a_call_does_not_hide_the_gateways_error`.

`node confirm-time` asked each member once, and reported any failure as "no leader", also during a change of leader. A developer
(a model) found that by reading. It now retries for 5 s and lists each member's error:
`tests/cluster/test_wrong_clocks.py::test_confirmation_follows_a_change_of_leader`.

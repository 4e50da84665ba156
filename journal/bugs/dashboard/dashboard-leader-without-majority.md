# The dashboard said that a region without followers decides

Dashboard finding 5, found by an independent tester (a model) in a browser. It did so for 3 to 4 s. With seven viewers, the cause then alternated with "no gateway that answers".

- **Cause.** It trusted the leader, which steps down only after a timeout. Calls that awaited a leader filled the operator's 8 call slots, which the status call shared.
- **Fix.** A region decides only while a majority of its replicas runs. The dashboard lists lines only from such a region, and the gateway counts status calls separately.
- **Cost.** An operator's role can have 8 status calls beside its 8 other calls.
- **Test.** `tests/dashboard/test_faults.py::test_leader_without_followers_is_an_outage_at_once`, and `test_health_is_readable_while_calls_await_a_leader`

# The dashboard opened for a revoked token while the cluster was stopped

Dashboard finding 7, found by an independent tester (a model) in a browser. It showed names and node states.

- **Cause.** The dashboard's directory lacked the revocation, and the cluster's refusal was forgotten.
- **Fix.** The server remembers the digest of a refused token until every region accepts it.
- **Limit.** The memory ends with the process. While no gateway answers, a token whose revocation the dashboard has neither seen nor got in its directory still opens the page.
- **Test.** `tests/dashboard/test_faults.py::test_refused_token_stays_refused_while_the_cluster_is_stopped`
- **Given up.** No fix is possible. Whether or not the stopped nodes hold a revocation, the server has the same files and gets the same connection errors. Without one, V7 and V8 promise that the token opens the page and sees the outage. The page shows no line or shift data then. Expected failure: `tests/dashboard/test_open_bugs.py::test_token_that_no_gateway_has_checked_reads_no_state`.

# The dashboard said "Healthy" beside a gateway that rejected everything

Dashboard finding 2, found by an independent tester (a model) in a browser. The gateway was cut off from its replicas.

- **Cause.** A gateway's probe was only a TLS handshake.
- **Fix.** Each gateway's view of the replicas is compared with the others'.
- **Failed attempt.** With the lines still read through the ordinary client, the test did not get its banner. The likely cause is that the client asked the gateway that was cut off. They are now read from a gateway that reaches the leader.
- **Test.** `tests/dashboard/test_faults.py::test_gateway_that_is_cut_off_from_its_replicas_is_named`

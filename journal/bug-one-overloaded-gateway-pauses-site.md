# One overloaded gateway has requests rejected although another is healthy

Recorded in the known issues without a test. It is given up. With a pause of 500 ms, 13 of 40 requests in 2 s ended as `overloaded`, each within its deadline.

- **Cause.** A pause covers the whole session, which moves to the other gateway only after it.
- **Why it stays.** A site cannot tell one overloaded gateway from two without sending to the second, and a rejection costs a gateway as much as a decision.
- **Failed attempt.** [Moving instead of pausing](overload.md#bursts-of-single-requests-and-careless-clients), before release 0.3.0. At the start of a burst, 51,000 requests a second missed the deadline instead of 4,000. Nothing was built since.
- **Test.** `tests/client/test_overload.py::test_one_overloaded_gateway_rejects_nothing_beside_a_healthy_one`, an expected failure.

# One overloaded gateway had requests rejected although another was healthy

With a pause of 500 ms, 13 of 40 requests in 2 s ended as `overloaded`.

- **Cause.** A pause covered the whole session, which moved to the other gateway only after it.
- **Failed attempt.** [Moving instead of pausing](../../overload.md#bursts-of-single-requests-and-careless-clients), before release 0.3.0. When both gateways were overloaded, each site was rejected twice, and 51,000 requests a second missed the deadline instead of 4,000.
- **Fix.** When a site changes gateways for overload, it sends CAPACITY to the new one, and its requests wait 25 ms. A gateway returns the frame only if it has not shed load for 0.5 s, has no socket delay and uses under half of its window. The pause then ends.
  An overloaded gateway pays one read in a kernel and no write, about once for each site and burst.
- **Only considered.** Announcing spare capacity with each idle PING, as in the initial plan. That is up to 10 s old, and so wrong exactly when a burst reaches both gateways.
- **Cost.** If both are overloaded, a site's first rejection arrives 25 ms later.
- **Tests.** `tests/client/test_overload.py::test_one_overloaded_gateway_rejects_nothing_beside_a_healthy_one` and the two after it.

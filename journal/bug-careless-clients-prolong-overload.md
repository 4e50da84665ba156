# Overload outlasts a burst if all clients ignore their pauses

KR40, found by a review of the journal and documents (a model). It is open, and no fix was built. It was not run again; [the measurements](overload.md) are from release 0.3.0.

- **Cause.** A rejection costs a gateway as much as a decision, so only the client can reduce the load. Clients before 0.3.0 repeat each rejection.
- **What a fix needs.** Refusing the connections of such clients, which ends their compatibility. Reading less from them made it worse.
- **Until then.** Requests are late or rejected. Upgrade the clients.
- **Test.** `tests/gateway/test_burst_recovery.py::test_most_decisions_are_timely_a_second_after_a_burst_of_old_clients`, an expected failure. It runs the real dispatcher behind a model of a saturated CPU. From 1 to 3 s after a burst, 91% of the requests are accepted in time if the clients obey their pauses, and none otherwise. On real processes: `cerise bench shifts --rate 85000 --burst 4 --careless-operators 14`.

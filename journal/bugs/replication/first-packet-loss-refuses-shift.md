# A lost packet makes a decision late, or refuses a shift that fits

KR38, recorded by a developer (a model) in [earlier measurements](../../packet-loss.md). Open, and no fix was built.

- **Real run.** Real processes had two regions at 1,000 requests a second for 10 s, on four cores that other work also used. Two runs without the trigger had no late request of 10,000, and an acceptance p99 of 89 and 121 ms. With 1% of all TCP packets dropped, on Linux 7.3, one was late (207 ms), none timed out, and the p99 was 155 ms. That is too few to judge the target of 0.01%. The proxies that add the delay end each connection, so retransmissions were faster than between real regions.
- **Cause.** A stream has one connection until it has lost two packets. Before Linux 6.15, a retransmission takes at least 200 ms, which exceeds the time for a vote. The simulator refuses that shift with `timeout`, and accepts it with the 20 ms of later kernels.
- **Why it stays.** On those kernels no socket option shortens the wait. Sending every frame twice from the start would double the traffic between regions, and add handshakes to each failover.
- **Test.** `tests/reservations/simulation/test_open_latency_bugs.py::test_first_lost_packet_of_a_stream_refuses_no_fitting_shift`, an expected failure at 200 ms. It models the retransmission as a delay, and does not show the shrinking congestion window of a busy stream.

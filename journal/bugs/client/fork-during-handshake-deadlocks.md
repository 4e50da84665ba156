# A fork during a handshake blocked the child

Case `clients/fork_during_handshake_deadlocks`, found on real processes by an independent tester (a model). A worker never returned from its first call.

- **Cause:** The child inherited a lock of OpenSSL or of an import from the client's thread.
- **Fix:** A fork waits until each client's event loop is waiting for events, and no client is being created.
- **Cost:** One lock release and acquisition in each iteration of the loop.
- **Test:** `tests/client/test_blocking_client.py::test_fork_waits_for_the_event_loop`.

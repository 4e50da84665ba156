# `member activate` gave up on a busy node

Found by a run of the tests on two cores that other work shared. The command reported two operators as silent, and advised replacing them. Their logs were not kept, so [starvation](rounds-starve-on-busy-machine.md) is the likely cause, not a proven one.

- **Cause.** Each node had 5 s for its TLS handshake.
- **Fix.** The activation waits for 30 s.
- **Cost.** A machine that is really silent is reported 25 s later.
- **Test.** `tests/compatibility/test_activation.py::test_activation_awaits_a_node_that_stalls`

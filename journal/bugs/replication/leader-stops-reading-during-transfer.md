# A leader stopped reading its gateways and peers after it had offered a snapshot

`benchmarks/promotion.py` showed a gap of 2.1 to 3.5 s in five runs of five, whenever empty replicas returned. It concerns every leader, not only a standby. Fixed, at no cost.

- **Cause.** A save waits until 2 s after the last transfer, and for up to 120 s during one. Meanwhile `needs_control` stayed set, so every step ended in Python.
  The engine took `is_input_paused` only from a step that its kernel had finished. If the last such step had paused the input, it stayed paused, while the member
  believed it resumed and did not read it either. The loop also ran without sleeping.
- **Evidence.** `ss` showed unread bytes on the leader's five input connections, while it answered `/status` and committed its periodic entries.
- **Wrong guesses.** The delay proxy, a reused endpoint index, and a stalled disk.
- **Fix.** The engine takes the flag from every step, and neither a waiting save nor a member that catches up asks for the control phase.
- **What remains.** The loop of a candidate, or of a member whose `Rejoin` is not committed, still does not sleep.
- **Tests.** `tests/transport/test_engine.py::test_step_that_always_needs_python_resumes_the_input`, `tests/raft/test_transfer.py::test_save_that_awaits_a_transfer_leaves_the_steps_to_the_kernels`.

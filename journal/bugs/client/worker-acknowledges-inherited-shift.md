# A worker's replacement acknowledged a shift of the program's earlier run

Case `connectors5/worker_acknowledges_inherited_shift`, found on real processes by an independent tester (a model). Another operator got 300 MW while the parent's callback was still stopping them. Release 0.3.0 has it, and the [fix of second replacements](worker-second-replacement-refused.md) brought it back.

- **Cause:** A process that replaced a shift waited only for processes that had requested it. Without one, it ignored the subscribers with the fewest forks, which own the shift.
- **Fix:** Such an owner records its acknowledgement. A replacing process that is no owner needs that record, or a requester's record that its callback has returned.
- **Cost:** One table entry for each such shift. The worker's next replacement waits for the owner's callback, up to the timeout. Listings and `close()` no longer wait for another process, because no record follows if the shift was acknowledged before the owner connected.
- **Test:** `tests/client/test_blocking_client.py::test_replacement_of_an_inherited_shift_waits_for_the_parents_callback`.

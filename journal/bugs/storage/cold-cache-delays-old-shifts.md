# A cold cache makes requests about old shifts late

KR44, recorded by a developer (a model) in [earlier measurements](../../cold-shifts.md). Superseded by [the prefetch of replaced shifts](../../cold-shifts.md#later-kernels-and-threads-without-the-gil), which fixes it once cluster version 6 is active.

- **Real run.** Real processes had two regions at 1,000 requests a second for 10 s, on four cores that other work also used. Two runs without the trigger had no late request of 10,000, and an acceptance p99 of 89 and 121 ms. With `--stored 200000 --cold-cache`, 12 were late, all waiting for a release, and the p99 was 145 ms. No acceptance was late. The host withheld 1.8 cores.
- **Cause.** The source reads a sealed shift, and only then do the other regions read theirs. In the simulator, with reads of 90 ms, a replacement took 222 ms, and was timely with the pages in memory. New shifts do not wait for those reads.
- **Why it stays.** A region needs its own row to release capacity exactly once, and the rows do not fit in memory ([options](../../cold-shifts.md#later-the-loop-reads-and-slow-messages-are-deferred)).
- **Not tried.** Mass curtailment, training on the same machines, and lookups among 200 million shifts.
- **Test.** `tests/reservations/simulation/test_cold_shifts.py::test_replacement_of_a_sealed_shift_is_timely_on_slow_disks`

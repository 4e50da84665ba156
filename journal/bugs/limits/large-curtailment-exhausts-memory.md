# A large curtailment exhausted the leader's memory

`large_curtailment_exhausts_memory`, found by an independent tester (a model). With 16.8 million victims the leader grew to 5.5 GB, and revoked nothing for 16 to 19 s.

- **Cause.** The scan and the count each collected every victim before they returned.
- **Fix.** The victims are read page by page ([design and failed attempts](../../curtailment-steps.md)). In two runs on a busy machine, the case now saw its first 1,000 revocations after 0.5 and 1.1 s, and peaks of 979 and 1,042 MiB.
- **Cost.** A limit above 0 reads its victims up to three times. The count of millions is a lower bound.
- **Test.** `tests/reservations/test_curtailment_steps.py::test_no_step_reads_more_than_a_few_pages`

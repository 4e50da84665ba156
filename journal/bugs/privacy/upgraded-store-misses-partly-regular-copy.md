# A partly regular load that 0.3.0 had imported could be copied

`upgraded_store_misses_partly_regular_copy`, found by an independent tester (a model). After the upgrade, a scaled copy of 8 regular days was stored.

- **Cause.** Only rows without windows were recomputed, and the load's irregular days had given it some.
- **Fix.** The first chunk with repeated days in a period recomputes all rows of that period. The new table `reindexed` records it in the same transaction.
- **Cost.** One pass over the period's loads, repeated if the transaction is refused; the time was not measured. Two partly regular copies that 0.3.0 stored can be refused further readings in those 28 days.
- **Limits.** A partly regular chunk that 0.3.0 writes after that pass, following a downgrade, is indexed only when it next changes.
- **Test.** `tests/history/test_regular_copies.py::test_copy_of_a_partly_regular_load_from_the_previous_release_is_refused`

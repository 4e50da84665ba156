# A regular load that 0.3.0 had imported could be copied

`upgraded_store_misses_regular_copy`, found by an independent tester (a model). A scaled copy was stored after the upgrade.

- **Cause.** Release 0.3.0 stored no windows for such a load, and nothing recomputed them.
- **Fix.** Storing a chunk with repeated days recomputes the empty rows of its period.
- **Cost.** Idle loads are read again in each such transaction; the time was not measured. Two regular copies that 0.3.0 stored are both refused further readings in those 28 days.
- **Limits.** A stored chunk that is only partly regular has windows, and needed [another fix](upgraded-store-misses-partly-regular-copy.md).
- **Test.** `tests/history/test_regular_copies.py::test_copy_of_a_load_from_the_previous_release_is_refused`

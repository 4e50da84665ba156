# A refused limit applied after 10,000 other refusals

Found by an independent tester (a model) as `refused_limit_is_forgotten`. The repetition said `applied`.

- **Cause.** `RefusedLimits` dropped its oldest entry without a trace. It also kept whole changes for ever, for each of 65,535 sink numbers.
- **Fix.** A refusal or an invalid change is a [tombstone](../../tombstones.md). Invalid acknowledgements and offers share one table, and displace nothing else.
- **Cost.** 20 bytes for each refusal. It needs cluster version 7.
- **Test.** `tests/reservations/test_tombstones.py::test_repetition_returns_its_first_result_or_an_error_and_changes_nothing`

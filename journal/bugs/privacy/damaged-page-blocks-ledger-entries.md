# One damaged page keeps an operator's new meters out of the ledger

Superseded by [declared privacy IDs](../../privacy-ids.md).

`damaged_page_stops_training`, found on real processes by an independent tester (a model). With one zeroed page of recent readings, none of 30 imported meters got a budget, and the operator uploaded in no round.

- **Cause.** [The comparison at the ledger entry](late-file-hides-copy.md) reads every meter, and its `StorageError` ends the round. That fix was kept, because a second budget is worse.
- **Not tried.** Making only the unreadable meter unconfirmed.
- **Test.** `tests/learning/test_repeated_imports.py::test_unreadable_meter_keeps_no_other_out_of_the_ledger`, an expected failure. It injects the error.

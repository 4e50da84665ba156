# A withdrawal that no peer had stored was reported as recorded

Found by an independent tester (a model) as `recovery_forgets_withdrawal`. North was cut off, and `line load` of a withdrawn document exited as if it was recorded. After north's recovery, revision 1 loaded again and raised 50 MW to 900 MW.

- **Cause.** A withdrawal is an invalid change, which took no version and was answered at its commit.
- **Fix.** From cluster version 7 it takes a version and awaits receipts, as a refusal does. So does a repetition, which `check_not_invalid` would have answered at once; it adds no log entry.
- **Cost.** One round trip to the peers for each direction and document. While too few peers store it, `line load` exits with 4.
- **Test.** `tests/reservations/simulation/test_withdrawn_documents.py::test_withdrawal_and_its_repetition_are_unavailable_until_a_peer_stores_it`

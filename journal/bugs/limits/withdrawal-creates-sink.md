# Withdrawing a misspelled sink said `applied`

An independent tester (a model) found it by reading, and a test then reproduced it. It created an empty sink and used one of the operator's 32 names, while the intended sink kept its shifts.

- **Cause.** Any first offer created its sink.
- **Fix.** A first offer of 0 kW is an error.
- **Cost.** A program cannot reserve a name with 0 kW.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_withdrawals_of_unknown_sinks_create_none_and_share_one_table`

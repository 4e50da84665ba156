# A recovered round log reported a published round as aborted

`tools/recovered_log_reports_published_round_aborted`, found by an independent tester (a model). The survivor had stopped while a round was open. That round and the next were published, and after the recovery `round list` showed the first as aborted.

- **Cause.** The log finished the open round, at its deadline or when operators reported the newer model, although its outcome was unknown.
- **Fix.** `RestoreModel` proves that entries were lost. It deletes the record of the last earlier round unless that is published.
- **Cost and limits.** That round may really have aborted, and loses its record too. The wrong record can show until the operators report, which they do every 5 s. Under cluster version 4 it stays.
- **Test.** `tests/rounds/test_log.py::test_round_whose_outcome_a_recovery_lost_is_not_reported_as_aborted`

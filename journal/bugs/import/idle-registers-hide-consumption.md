# The proposal added up two registers of zeros, and ignored the readings

Found by an independent tester (a model). They were under `Verbrauch Einheitstarif`.

- **Cause.** Known headers outranked an unknown one, whatever the cells held.
- **Fix.** If the first rows of all proposed loads are zero, a consumption column with readings is proposed too, and needs a decision.
- **Cost.** None.
- **Test.** `tests/history/test_unexplained_tables.py::test_proposal_omits_no_consumption_beside_idle_registers`

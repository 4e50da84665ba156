# A budget test read a metric too early

Found by CI, once: `test_meter_keeps_its_entry` still saw one unconfirmed meter after `data confirm`.

- **Cause (inferred from the run's files).** The test waited for a round number two higher in the ledger. A slow round made the log skip two numbers, so the first charge after the confirmation
  ended that wait, 24 to 107 ms before the round set its metrics. The confirmation itself was stored.
- **Fix.** The test waits for two charges, which implies the old condition. A second developer (a model) confirmed that it is as strict. The failure was not reproduced.
- **Test.** `tests/rounds/test_process_budgets.py`

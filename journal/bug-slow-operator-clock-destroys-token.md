# An operator's slow clock destroyed a site's token

Case `access/slow_operator_clock_destroys_token`, found by an independent tester (a model).

- **Symptom:** The site replaced its valid token with one that had expired 200 days before.
- **Cause:** It stored any authentic successor.
- **Fix:** It refuses a successor that expires before its current token, and tries again. The case waits for the bad token to be stored, so it was rerun with a wait for the first renewal attempt instead.
- **Cost:** None.
- **Test:** `tests/site/test_token_successor.py`.

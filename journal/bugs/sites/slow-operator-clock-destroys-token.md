# An operator's slow clock destroyed a site's token

Case `access/slow_operator_clock_destroys_token`, found by an independent tester (a model).

- **Symptom:** The site replaced its valid token with one that had expired 200 days before.
- **Cause:** It stored any authentic successor.
- **Fix:** It refuses a successor that expires before its current token, and tries again.
- **Cost:** None.
- **Test:** `tests/site/test_token_successor.py`.
- **Case:** It waited for the bad token to be stored. Its replacement waits until the site has stored that token or rejected it for its expiry, and requires a renewed, working token at the end. Release 0.3.0 moves the expiry back by 200 days and gets 401; now the site keeps its token, renews it and gets 200.

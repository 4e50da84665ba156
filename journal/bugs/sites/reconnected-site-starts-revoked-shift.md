# A reconnected site started load under a revoked shift

`sites/reconnected_site_starts_revoked_shift`, found by an independent tester (a model). The operator had acknowledged the revocation of a site that was cut off. The site reconnected and started 2 MW on a line with a limit of 0.

- **Cause.** An acknowledged revocation is not pushed. The daemon did not list on reconnection, and a failed listing counted as a confirmation.
- **Fix.** Every plan first lists or looks up its shifts. A shift without an answer carries no load until it is confirmed. The daemon lists on reconnection, on a disconnection before decided remote load has started, and every 5 to 10 s while a shift is unconfirmed. After a failed listing it requests nothing (part of KT31).
- **Cost and limits.** One lookup for each shift in each decision. A site that reaches no gateway brings its load home, although its shifts stay booked and are settled.
- **Test.** `tests/site/test_confirmation.py`

# Repeated revocations of a site filled the operator's table

Case `repeated_site_revocation_fills_table`, found on real processes by an independent tester (a model). Each repetition of `token revoke --site` after exit code 4 stored another entry. At 2,000, no token of the operator could be revoked for 910 days.

- **Cause.** Each command takes a higher generation, and the earlier entries still counted.
- **Fix.** In a full table, a site's entry makes room if another of that site has a generation and an expiry that are no lower.
- **Only considered.** Reusing the site's latest entry would miss a token that another directory has issued since. Always dropping implied entries would make nodes of release 0.5.0 send them again without end.
- **Test.** `tests/identity/test_tokens.py::test_repeated_revocations_of_a_site_leave_room_for_others`.
- **Cost.** None measured. Once tables are full, nodes may keep different implied entries, as they do with expired ones.

# `CET` in a header did not have to agree with `--timezone`

`header_zone_ignored`, found by an independent tester (a model). Release 0.3.0 has it too. With `--timezone UTC`, the readings were stored an hour late.

- **Cause.** Only `UTC` and `GMT` were recognized.
- **Fix.** An unambiguous abbreviation must match the option's standard or summer offset. `EST`, `CST`, `PST` and `BST` each have several meanings, and are not compared.
- **Cost.** None.
- **Test.** `tests/history/test_column_roles.py::test_abbreviated_zone_must_agree_with_the_option`

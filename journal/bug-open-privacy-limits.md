# Four privacy bugs that stay open

Found by a review of the journal and documents (a model). No fix was built. Each has a test that is expected to fail, in
`tests/learning/test_open_privacy_bugs.py` or, for KT9, `tests/rounds/simulation/test_site_ledger.py`.

| ID | Symptom and cause | Why it is open |
| --- | --- | --- |
| KT6 | A scaled or rounded copy of a regular load is not detected, and both names train if imported before the first round | Two different meters on one timer have the same readings as such a copy. A stricter test would refuse them, and a confirmation of every first import would stop all training by default |
| KT7 | One site can keep others unconfirmed, and their late start shows in the noised count | Any rule that holds back a possible duplicate depends on the meter that it may duplicate. Without the rule, that meter spends two budgets |
| KT9 | If every current copy of its ledger is lost, an operator sends only noise for good | Any name could have spent its budget. A way out needs a new command that charges all stored meters from the old ledger's round |
| KT11 | The refusal of a copy tells a site that another meter has readings that it already knows | The site API documents the refusal. Accepting the copy silently would hide a misconfigured site, and needs a way to hold back a name that already trains |

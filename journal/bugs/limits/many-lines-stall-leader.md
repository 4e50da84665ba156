# With 127 lines and 32 operators, an idle region kept changing its leader

`many_lines_stall_leader`, found by an independent tester (a model). There were four new terms in 20 s, with one request at a time.

- **Cause.** Every 100 ms, one tick encoded the hints of all counters. With site shares, it also read 4 KiB for each site and direction.
- **Fix.** Each tick encodes a group of about a millisecond. Above 2,048 site rows, each such tick also reads the peaks of 2,048 rows, and the hints skip sites by those. The case now has no election.
- **A wrong guess.** The peaks alone left a direction with 9,000 small sites at 10 ms: each site passed the filter, and only its used intervals counted toward the limit on measuring. Reading a row now counts too.
- **Option only considered.** Encoding only changed counters needs a mark in every kernel that books, and gains nothing under load.
- **Cost.** With 127 lines and 32 operators, a hint is renewed about every 0.2 s. With 36,000 site rows, a site's exhausted share can take about 0.4 s to appear in one. Both are by calculation.
- **Tests.** `tests/reservations/simulation/test_step_costs.py` and `tests/reservations/test_step_costs.py`

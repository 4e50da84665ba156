# During an overload on shared cores, merges cut the timely decisions to a quarter

A developer (a model) found it with `benchmarks/overload.py`. **It is open.**

- **How it showed:** 100 s into an overload of 30 servers on 8 cores, timely decisions fell to 20,000 a second, from a peak of 85,000. No answer was wrong.
- **Cause:** The replicas merge their first 16 files of accepted shifts, which takes over a core. The loops wait longer, decisions come close to the deadline, and the gateways reject more. With the merges skipped, there is no fall.
- **Failed attempt:** Pausing the merges while the loop waits for a core postponed the fall by a minute. [Sustained overload](../../sustained-overload.md#merges-and-cancellations) has every run.
- **Wrong guess:** that the merges were the only cause. With cancellations, timely decisions vary between 31,000 and 85,000 before any merge.
- **Test:** `test_overloaded_region_keeps_deciding_when_its_servers_start_to_wait_for_cores` in `tests/gateway/test_overload_bugs.py`, an expected failure. It simulates the longer waits, not the merges.

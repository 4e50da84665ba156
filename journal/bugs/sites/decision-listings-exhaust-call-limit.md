# The listings before a decision exhausted the operator's call limit

Superseded by [site-shift-events.md](../../site-shift-events.md): gateways report such changes.

Case `connectors6/decision_listings_exhaust_call_limit`, found on real processes by an independent tester (a model). With 650 daemons and no fault, 341 and 681 listings failed around one decision.

- **Cause:** A regression. Every daemon listed in the same second, and a gateway serves 8 calls of an operator at once. Each also looked up its running shifts every second.
- **Fix:** That listing is removed. The lookup runs every 10 s at a random phase, so 9,000 running shifts cause 900 lookups a second, 3.6% of the rated requests.
- **Result:** In one run of the case, no listing failed, and all 650 had decided 6 s ahead. From the decision on, the replicas used 42% to 52% of a core and the gateways about 14%. The tester measured 60% to 77% and 18% to 22% before, and 19% and 10% with 0.3.0.
- **Remaining load:** The lookups cause most of it. With 650 clients that made a daemon's calls, the region's replicas used 9% of a core idle, 29% with lookups, and 11% with listings or with time reads. 1,500 clients with all three took 50%, and every call succeeded within 0.09 s. At 900 lookups a second, they used 69% and none failed. Each figure is from one 20 s run on a loaded machine.
- **Cost:** [A decision omits another program's recent shift](decision-omits-recent-shift.md) again. Load runs up to 10 s under a shift that another program has cancelled.
- **Test:** `tests/site/test_external_changes.py::test_decision_books_without_a_listing` and `test_running_shift_is_not_looked_up_every_second`.

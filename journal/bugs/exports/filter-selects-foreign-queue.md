# A caller could fill another operator's queue of queries

Found by reading, by an independent tester (a model). It has no case.

- **Cause:** The leader took the caller from the filter's `operator_index` and `site_key`, which the owner of a line or sink chooses freely. A settlement that selected a foreign site also showed by `has_more` whether that site used sinks.
- **Fix:** The gateway always sets `caller_index`, and the queue is that operator's, or the line's. A settlement cannot select another operator or site.
- **Cost:** None.
- **Test:** `tests/reservations/test_disclosure.py`.

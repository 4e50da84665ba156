# A site that started just before an interval lost its setpoints again

Found by the [fleet check](../../fleet-check.md) with 1,000 depots on a busy machine: nine sites had gaps, of up to 12 s.

- **Cause:** A site without setpoints called its equipment for the rest of the running interval, and again for the next one. On a busy worker, the second call ended after that interval had begun.
- **Fix:** If the next decision is already due, the first plan's call is deferred, and the decision's call covers both intervals.
- **Only considered:** One plan for both intervals. It would skip the decision, with its report of expired jobs.
- **Cost:** Such a site gets its first setpoints one plan later. In three runs, 390, 365 and 190 sites had setpoints when the interval began, instead of 431, 406 and 190. The start took as long as before. A site that has not started still has no setpoints.
- **Test:** `test_first_call_covers_an_interval_that_is_about_to_begin` and `test_deferred_call_is_made_if_no_decision_follows` in `tests/site/test_daemon_limits.py`.

An old and a new worker, each on one core, started 1,000 depots with 20 vehicles 35 s before an interval:

| Run | Sites whose setpoints ended before the second call: old, new | Also counting first calls that ended after their setpoints |
| --- | --- | --- |
| 1 | Not recorded | 40, 18 |
| 2 | 12, 0 | 38, 0 |
| 3, with a busy loop on each core | 18, 0 | 35, 0 |

The 18 of the first run were not traced. By reading, the end of the deferred setpoints starts a call while the decision is still running, so those sites had no setpoints before the interval either.

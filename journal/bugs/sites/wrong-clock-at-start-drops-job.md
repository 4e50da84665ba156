# Without training, one wrong clock stopped an admitted job

Case `wrong_clock_at_start_drops_job`, found on real processes by an independent tester (a model). After a start two hours ahead, the site kept that time although its operator and region ran.

- **Cause:** Only model announcements had the operator's time.
- **Fix:** Every operator node serves `GET /v1/time`. A site without a model source reads it whenever its clocks disagree.
- **Cost:** One connection every 15 to 60 s while clocks disagree. An operator node of 0.5.0 lacks the route, so the site then behaves as before.
- **Test:** `tests/site/test_token_renewal.py::test_operator_and_region_outvote_a_wrong_clock_without_training`.

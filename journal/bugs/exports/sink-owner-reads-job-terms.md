# A sink's owner read the terms of a competitor's job

Case `control/sink_owner_reads_job_terms`, found on real processes by an independent tester (a model). Its events had the requested power, the minimum and the latest start.

- **Cause:** Rows were filtered by reader, but every page got all fields of its rows.
- **Fix:** `redact_jobs` clears the terms, overlaps, revision and hint flag of other operators' rows in every scan and event page of a sink. The owner also gets no refusals of others, which have the requested power.
- **Cost:** One copy of a sink's page.
- **Test:** `tests/reservations/test_disclosure.py::test_sink_owner_reads_nothing_of_a_job` compares the pages of a flexible and a plain request with the same grant.

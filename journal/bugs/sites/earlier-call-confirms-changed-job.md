# An earlier apply_command confirmed a changed job's admission

Case `connectors6/earlier_call_confirms_changed_job`, found on real processes by an independent tester (a model). The job was reported as admitted, and got 11.4 of 15 kWh.

- **Cause:** Any call with the job's ID ended its provisional admission, even one that began before the change.
- **Fix:** Only a call that began after the job was planned, or that has the present setpoints, ends it. The delay of an earlier call still counts.
- **Cost:** The API's response may wait for two calls.
- **Test:** `tests/site/test_daemon_faults.py::test_earlier_call_does_not_confirm_a_changed_job`.

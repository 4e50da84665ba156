# An unchanged total power hid a slow apply_command

Case `connectors8/equal_power_hides_slow_call`, found on real processes by an independent tester (a model). An urgent job displaced another at the power cap. It stayed admitted and got 9.5 of 15 kWh.

- **Cause:** A call counted as late only if the site's total energy differed from the decided one, so neither the admission nor the plan was repeated.
- **Fix:** Each job's energy is compared too.
- **Cost:** Such a call causes up to two revisions, as other late calls do.
- **Test:** `tests/site/test_daemon_faults.py::test_slow_call_counts_although_the_total_power_is_unchanged`.

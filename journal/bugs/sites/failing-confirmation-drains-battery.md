# A failing confirmation discharged a battery again in each interval

Case `failing_confirmation_drains_battery`, found on real processes by an independent tester (a model). A command applied the setpoints and exited with 1. They took a bank with `min_kwh = 80` to 61.7 kWh.

- **Cause:** A failed call counted as not applied, so each decision sold the same energy.
- **Fix:** [The site stores each attempt](../../site-unknown-outcomes.md). A bank is idle until the next success, and then keeps its bounds for both outcomes.
- **Cost:** The bank's usable range shrinks by the uncertain energy until `stored_kwh` is reported.
- **Test:** `tests/site/test_unknown_outcomes.py::test_bank_stays_within_its_bounds_for_every_outcome`.

# The fleet check could not find a late decision

Found by an independent reviewer (a model), by reading it.

- **Cause:** It excused all time without a setpoint, and every call that outlived its daemon. It skipped sites with failing equipment, and jobs that lost their admission. An acknowledgement could take 120 s.
- **Fix:** `setpoint_missing` reports any gap outside a fault of that fleet and the 20 s after it. `shortfall_unreported` compares every job with the `missed_kwh` of its last decision.
  Limits count at all sites until they lose their state, and an acknowledgement may take 15 s outside faults.
- **Test:** `python -m benchmarks.fleet_check plant` found all 14 planted violations, among them decisions that are 2 s late. The first run found [one bug](lost-state-publishes-no-setpoints.md). After its fix, the same seed had no violation in 46 faults and 180 jobs, with more cores.
- **Still unchecked:** Idle capacity before the end of a run, and a last decision that a fault kept from being printed.

# Regular `stored_kwh` reports switched a healthy bank off and on

Case `reports_idle_bank`, found by an independent tester (a model) in the fix that restricts a bank's setpoints before each call. A report 0.05 kWh below the account dropped the bank from 900 kW to 0,
eight times in 170 s, far from its bound.

**Cause.** The restriction also considered a change at the very end of a commitment. There the running setpoints had passed the bound by that 0.05 kWh, so the only permitted share was 0, although no power can matter by then.

**Fix.** Only earlier times of the change count. **Test:** `test_slightly_lower_measurement_only_reduces_a_running_discharge`.

**Cost,** by reading: if a measurement makes the running setpoints unsafe and the next call is slow, the bank continues at the reduced power instead of 0. It passes its bound by no more than the running setpoints would have.

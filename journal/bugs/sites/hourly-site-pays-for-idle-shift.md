# An hourly site booked a whole hour for a job of 10 minutes

Case `hourly_site_pays_for_idle_shift`, found on real processes by an independent tester (a model). It booked 1,999 kWh for 333.

- **Cause:** Shifts were requested and counted in the site's intervals.
- **Fix:** A request covers only the steps of 5 minutes that have remote load, and the planner counts a shift for the periods that it covers.
- **Second cause:** A setpoint had to lie inside one shift. So a shift had the peak of its interval's remote load, and shrank only by whole intervals: 2,000 kWh were booked for 417.
- **Second fix:** Setpoints are split where a shift starts or ends. Requesting and keeping both use the peak of each step of 5 minutes, and the rest of a running interval can be booked.
  When a decided hour no longer fills its shift, the setpoints first leave the idle part. The shift is replaced once the equipment has confirmed them, and the remaining load is then requested again.
- **Only considered:** Stacked shifts, one for each level of power, need no split, but a job's minimum power may exceed a layer. Replacing the shift at once would leave the equipment with remote load that has no booking.
- **Cost:** An hour may have twelve shifts. The capacity between a replacement and the next request can be lost to another site, and that load then runs at home.
- **Test:** `test_hourly_site_books_only_the_five_minutes_with_load` and the three tests after it in `tests/site/test_bookings_time.py`.

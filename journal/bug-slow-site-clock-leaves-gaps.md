# A slow site clock left gaps between setpoints

Case `connectors2/slow_site_clock_leaves_gaps`, found on real processes by an independent tester (a model). With a clock 50 s behind, each setpoint arrived 35 s late, and the job was credited for that time. No release had the bug.

- **Cause:** Since [the fix for an operator's clock step](bug-operator-clock-step-stops-site.md), the site consulted its operator's clock only after a step of its own.
- **Fix:** `SchedulingClock` adds the operator's lead if that exceeds 10 s, unless it saw the operator's clock step. A lead of over 300 s must first last for 600 s.
- **Cost and limits:** Two clocks cannot show which is wrong. A site that starts while its operator's clock is ahead [follows it](bug-fast-operator-clock-stops-load.md), as in 0.3.0, until that is corrected. A site that is over 300 s behind is late for its first 600 s.
- **Test:** `tests/site/test_clock.py`.

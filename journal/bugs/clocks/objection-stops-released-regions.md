# An objection to slow clocks stopped the regions on 0.3.0

Case `objection_stops_released_regions`, found by an independent tester (a model). A half-upgraded alliance restarted with one slow region, and none got the time. It was never released.

- **Cause.** The objection travelled as a negative running clock, which 0.3.0 read as contradicting every time.
- **Fix.** It has its own field of the stream frame, which 0.3.0 ignores.
- **Cost and limits.** A region on 0.3.0 hears no objection.
- **Test.** `tests/reservations/simulation/test_wrong_clocks.py::test_release_0_3_0_reads_no_objection_as_a_running_clock`

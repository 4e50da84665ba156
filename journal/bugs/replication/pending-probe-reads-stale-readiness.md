# A probe that waited through a pause read a fenced member as ready

Case `pending_probe_reports_fenced_member_ready`, found by an independent tester (a model) in [the first fix](resumed-member-is-ready-while-fenced.md).

- **Cause.** The probe was answered before the Raft loop had read its clock.
- **Fix.** Readiness reads the clock itself.
- **Cost and limits.** None.
- **Test.** `tests/raft/test_fencing.py::test_member_is_not_ready_before_its_loop_has_noticed_a_stall`

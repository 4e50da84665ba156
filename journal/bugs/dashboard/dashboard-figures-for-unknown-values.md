# The dashboard showed figures where it had none

Dashboard finding 8, found by an independent tester (a model) in a browser. A time outside the horizon gave the free capacity at another time, and a stopped alliance had totals of 0.

- **Cause.** The time was clamped, and unknown rates were added as 0.
- **Fix.** Such a time gets a message and no figure. A total without a known term is a dash.
- **Test.** `tests/dashboard/test_captions.py::test_time_outside_the_horizon_gets_a_message_instead_of_figures`, and `tests/dashboard/test_faults.py::test_stopped_cluster_has_every_node_named_and_no_totals`

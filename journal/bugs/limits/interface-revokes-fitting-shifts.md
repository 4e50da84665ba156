# Curtailing a line and its interface revoked another line's shifts that fitted

Case `interface_revokes_fitting_shifts`, found by an independent tester (a model) in the first version of [curtailment in steps](../../curtailment-steps.md). Release 0.5.0 did not have it.
One file set a line to 0 and lowered its interface. About 12,000 of the other line's 30,000 shifts were revoked, although all fitted.

**Cause.** The interface's scan counted the line's victims as kept load, and the two counters' commands alternated. With one queue, the line's had gone first.

**Fix.** An interface waits for the curtailments of the lines and earlier interfaces with which it may share shifts. Its intervals with a limit of 0 do not wait, since their victims are certain.
A counter whose scan found no victim blocks nothing. Lines never wait. Considered only: one scan for all overlapping counters.

**The first fix waited too often,** which a second tester (a model) found as `interface_waits_for_unrelated_curtailment`: an interval with ten shifts waited 10.8 s for a line that had none in it.
Now only the intervals in which the other counter has load wait.

**Tests.** `test_interface_waits_for_no_line_that_is_empty_in_its_interval`, `test_interface_keeps_what_fits_once_the_victims_of_its_line_are_gone` and `test_interface_at_zero_waits_for_no_line`. The first passed without the fix at first, because its line finished before the interface's scan did.

**Cost.** An interface's limit above 0 applies in those intervals only after the other curtailments, even if they are for other hours, at about 50,000 shifts a second.

# One failed link between aggregators aborted the round

Case: `training/one_failed_link_aborts_round`. Found by an independent tester (a model).

**Symptom.** Every operator repeated "not every chunk is stored on 2 aggregators" until the deadline.

**Cause.** Operators counted a copy that the leader could not reach, and so uploaded no other.

**Fix.** When the leader does not find enough copies, the operator adds one, up to the size of a minority of
the aggregators.

That alone failed: the round then aborted because the model's copies have the same problem. So a certified
model also gets another copy for about every 3 s in which it stays unpublished.

**Cost.** More uploads in such a round.

**Test.**
`tests/rounds/simulation/test_round_liveness.py::test_failed_link_between_two_aggregators_does_not_abort_the_round`.

# Dishonest aggregators got two certified models for one round

A documented limit for the addition of four or more operators. A reviewer (a model) found by reading that an unchanged alliance of 16 has it too.

- **How it showed.** In the simulator, two round logs shared four deviating operators and divided the honest ones. Both certified different models for rounds 1 to 3:
  with 16 and 18 operators, while 14 grew to 16, 19 and 32, and while 32 shrank to 28. It was not run on real processes.
- **Cause.** The endorsement quorum was counted among a key's members, so the quorums of two keys did not have to intersect.
- **Fix.** From cluster version 7, endorsers must also be [a quorum of the rosters](../../roster-quorums.md), which has the options and the cost.
- **Wrong guess.** The limit blamed large additions. Two added operators suffice, or none.
- **A test that depended on luck.** The longer round made `test_clock_correction.py` restart the aggregators while a frame was in flight, which gave the new
  processes the old leader's clock. Its helper now waits 0.1 s between the stop and the start, within the same 8 s.
- **Test.** `tests/rounds/simulation/test_unique_models.py`

# After some operators' clocks were ahead, training stopped and no status said why

Case `partial_clock_error_stops_training`, found by an independent tester (a model). The clocks of the aggregators and of five of 14 operators ran a day ahead, and were corrected.
Every round then aborted with nine contributions, and no node had an `action`.

**Cause.** The five had contributed to a future round, and an operator never contributes to a round before its latest. That round had no manifest, so the aggregators
discarded it, and only a sealed round made them name the `round_offset_days` that resumes training.

**Fix.** An operator's own status names the offset while its `contributed_round` is ahead of its clock. That also covers up to four such operators, which stayed out silently.

Only considered:
- An action of the aggregators, from the attestations. Those are renewed only when an operator restarts, and a dishonest one could choose the offset.
- Resuming without an offset. The signing record would have to go back, and it alone prevents a second encryption when that round comes.

**Test.** `test_operators_that_contributed_to_an_unsealed_future_round_name_the_offset`, which also follows the action until those five contribute again.

**Cost.** None. Training still waits for the command, as it does after a sealed future round.

# Aggregator clocks that were ahead stop training

KT22, found by a review of the journal and documents (a model). It is open, and no fix was built. The aggregators restarted a day ahead, and then with right clocks. No model followed.

- **Cause.** They opened a round of the next day, and round numbers never go back.
- **What a fix needs.** Opening a round only when a quorum of operators' clocks has reached it, which changes the round log's rules.
- **Until then.** Nothing is published until that time, and sites fall back to their local policy.
- **Test.** `tests/rounds/simulation/test_open_bugs.py::test_training_resumes_after_the_aggregators_clocks_are_corrected`, an expected failure.

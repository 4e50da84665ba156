# An early decision started a cancelled shift

Case `connectors2/early_decision_starts_cancelled_shift`, found on real processes by an independent tester (a model). 2 MW started under a shift that staff had cancelled 42 s earlier.

- **Cause:** A cancellation is not pushed, and only the decision confirmed the shifts. It can be 135 s ahead.
- **Fix:** The daemon also looks up its shifts 15 s before each decided setpoint with remote load starts.
- **Cost and limits:** One more lookup for each shift then. A cancellation by another program after that lookup is still noticed only at the next listing or decision.
- **Test:** `tests/site/test_confirmation.py::test_early_decision_is_confirmed_again_before_its_start`.

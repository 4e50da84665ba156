# A site under 8 days old used a degraded model unchecked

Part of KT13, recorded in `model-recovery.md`. Its blend was the model alone.

- **Cause.** A scored window needs a week of context.
- **Fix.** Such a site scores the model and the rule on partial windows in the later half of its readings. It uses the rule unless the model's loss is lower. Under 2 days it uses the rule, because on one day of readings a random network won the comparison. The test that expected the unchecked model now expects the rule.
- **Cost and limits.** The comparison on a few days is noisy, so a new site may use the rule although the model is better. That loss was not measured. Nothing here identifies the operator that degraded the model.
- **Test.** `tests/learning/test_forecast.py::test_site_under_8_days_old_rejects_a_ruined_model`

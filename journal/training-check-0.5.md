# An independent check of training, sites and fleets

The tester was a model that had written none of the product's code. `benchmarks/training_check` and `benchmarks/fleet_check` are its checks.

## Findings

| Finding | Reproduction | State |
| --- | --- | --- |
| Admitted jobs with a minimum power missed their deadlines, by up to 60% of their energy, while the API still listed them as admitted | `fleet_check` seed 48301 on 5ac8aeeb: 14 of 240 admitted jobs. `test_revision_keeps_the_decided_runs_after_a_plan_from_a_later_start` | [Fixed](equipment-constraints.md#what-went-wrong) |

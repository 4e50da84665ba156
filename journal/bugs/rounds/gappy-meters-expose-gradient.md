# Meters with gaps filled the gradient quorum

`gappy_meters_expose_gradient`, found by an independent tester (a model). Nine operators' meters had readings for 11 hours of each day. 27 of 30 published sums held only the tenth operator's gradient.

- **Cause.** An operator counted each sampled site with any reading. But a window has no weight if over half of the week before it is missing, so these sites' gradients were exactly zero.
- **Fix.** Windows are drawn only among those with a weight, and a site counts only if it has one. So the count needs no trainer in a withheld round, and is still exact.
  A meter whose readings are all equal does not count either, since anybody can compute its gradient. The operator logs such meters once. This needs no activation.
- **Only considered.** Counting the drawn windows' weights would have made the count of a withheld round depend on further random draws.
- **Cost.** None for complete meters, whose windows are unchanged. Meters with gaps waste no window. A meter without any window is still charged, and `cerise_has_training_data` still tests only the span.
- **Tests.** `test_site_is_counted_exactly_if_it_has_a_gradient` and `test_constant_meter_is_not_counted` in `tests/learning/test_update.py`.

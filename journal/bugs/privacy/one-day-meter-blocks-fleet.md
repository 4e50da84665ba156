# A meter with one day of readings made most of an import unconfirmed

Superseded by [declared privacy IDs](../../privacy-ids.md).

`one_day_meter_blocks_fleet`, found on real processes by an independent tester (a model). 124 of 225 meters were unconfirmed.

- **Cause.** That meter was accepted first, and each other one needed 5 opposite changes among 23 comparisons with it.
- **Fix.** Loads with far fewer comparisons than the median are accepted last, and an idle load is ranked by the end of its activity.
- **Cost.** The short meter itself may need `data confirm`.
- **Separate imports.** A one-day meter from an earlier import still excluded others. A stored load that is too short to train has no budget, so it is now reviewed again with the new names,
  if that leaves fewer unconfirmed. After each of three such meters, an import of 377 buildings left 3 names unconfirmed, instead of 9 to 32. One that `data confirm` has settled keeps its precedence.
- **Tests.** `test_first_meter_of_an_import_does_not_exclude_the_others` and `test_one_day_meter_does_not_exclude_a_later_import` in `tests/learning/test_distinct_meters.py`

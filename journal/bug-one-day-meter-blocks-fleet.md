# A meter with one day of readings made most of an import unconfirmed

`one_day_meter_blocks_fleet`, found on real processes by an independent tester (a model). 124 of 225 meters were unconfirmed.

- **Cause.** That meter was accepted first, and each other one needed 5 opposite changes among 23 comparisons with it.
- **Fix.** Loads with far fewer comparisons than the median are accepted last, and an idle load is ranked by the end of its activity.
- **Cost.** The short meter itself may need `data confirm`.
- **Open.** A one-day meter that an earlier import accepted still excludes others. Comparing the order of all pairs of hours could tell more of them apart; that was not attempted.
  `tests/learning/test_distinct_meters.py::test_one_day_meter_does_not_exclude_a_later_import` is an expected failure.
- **Test.** `tests/learning/test_distinct_meters.py::test_first_meter_of_an_import_does_not_exclude_the_others`

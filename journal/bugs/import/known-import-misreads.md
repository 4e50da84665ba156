# A daily register, hour 25 and a production column were misread

Superseded by [column mappings](../../column-mappings.md), for what this entry says about headers and open cases.

- Case: `reports/known_import_misreads`, found by an independent tester (a model).
- Symptom: A register that resets daily was stored as interval energy, a repeated hour numbered 25 as the last hour, and `Tuotanto` as a site.
- Cause: A reset had to exceed all rises; numbers were assumed to be in time order; any unknown header is the name of a site.
- Fix: Energy that falls at most once a day, to about one rise, is a register. Hour 25 is refused unless it is listed beside hour 24. The words for production in more European languages are known.
- Cost: Still open: production in any other language, because `Vartojimas,Gamyba` has the form of `depot,mill`, and refusing both would refuse every table with a column for each site. A repeated hour 25 that is sorted last cannot be told from the last hour.
- Test: `test_daily_register_is_not_interval_energy`, `test_hour_25_may_be_the_repeated_hour` and `test_known_production_header_is_left_out` in `tests/history/test_misreads.py`.
- Given up: `test_unknown_production_header_is_not_a_site` is an expected failure. Two sites with those names give the same bytes, and must import as two series. More words in the list would only move the test to another language.

# A rolled-back region refused an accepted shift whose ID was ahead

`halted_region_refuses_accepted_id`, found by an independent tester (a model). An accepted ID that was 55 s ahead got a final refusal, and read `accepted` again after the forced recovery.

- **Cause.** The leader took every ID after the detection as new, but the lost log admitted IDs up to `admission_window_seconds` ahead.
- **Fix.** It rejects every ID up to that ceiling with `rebuilding`.
- **Cost.** New requests of the first 60 s after the detection or a change of leader also get `rebuilding` instead of a refusal. The region cannot tell them from repetitions of lost requests that were ahead. The rollback tests now expect that rejection, and the refusal for an ID above the ceiling.
- **Test.** `tests/reservations/simulation/test_rollback.py::test_rolled_back_region_refuses_no_accepted_id_that_is_ahead`

# A preview listed nothing, or described another change

`preview_without_curtail_lists_nothing`, found by an independent tester (a model). The manual's `--preview` listed no shift without `--curtail`. With a used `change_id`, it described the earlier change (`preview_evaluates_earlier_change`).

- **Cause.** Victims were listed only for the status `pending`, and the evaluation looked the ID up.
- **Fix.** A preview has an ID of its own, and lists the victims of any excess.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_preview_lists_shifts_without_curtail_and_with_a_used_id`

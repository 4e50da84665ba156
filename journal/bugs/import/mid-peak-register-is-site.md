# A mid-peak register became a second site

`mid_peak_register_left_out_of_sum`, found by an independent tester (a model). Release 0.3.0 has it too. The sum was 0 in every mid-peak hour.

- **Cause.** The vocabulary lacked the word, and any named consumption counted as a site.
- **Fix.** The usual further tariffs are added. Other named consumption beside a tariff register is refused as ambiguous.
- **Cost.** Such a table needs `--series`.
- **Test.** `tests/history/test_column_roles.py::test_further_tariff_register_is_added`

# The operator kept one meter's load as the site's total

`sites/operator_keeps_partial_meter_total`, found by an independent tester (a model). While one meter was silent, the site forwarded the other alone. When that time became a gap, the operator kept the value.

- **Cause.** A missing value never erased a stored one.
- **Fix.** The site marks an interval that only some meters cover with a particular NaN, and the operator erases it. Erasing at every NaN would let a site's restored disk delete the operator's history. Release 0.3.0 reads the mark as missing, so it needs no activation.
- **Cost and limits.** A silent meter cannot be told from a removed one, so the partial total stands until it resumes. A period without any complete total is uploaded in every exchange.
- **Test.** `tests/site/test_readings.py::test_operator_erases_a_partial_total_but_not_what_the_site_lacks`

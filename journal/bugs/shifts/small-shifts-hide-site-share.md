# Barely used site shares hid an exhausted one from the hints

`small_shifts_hide_site_share`, found by an independent tester (a model). After 505 sites had booked 1 kW each, another site's flexible request was refused although a later start fitted.

- **Cause.** [The scan's budget](../replication/site-hints-stall-leader.md) went to the lowest site keys, whatever they held. Also, a full array of ranges halved the ceiling, which dropped shares that were up to half used.
- **Fix.** After the budget, a site is still measured wherever it holds 1/256 of the line's peak usage. The ceiling falls in steps of 1/16.
- **Cost.** A hint for a full line took 2.6 to 2.8 ms with 500 sites, and 2.9 to 3.7 ms with 8,000. [The limit of 512 ranges](hints-omit-site-share.md) remains.
- **Test.** `tests/reservations/test_site_hints.py::test_small_shifts_hide_no_larger_use_of_a_site_share`

# An ENTSO-E time such as 14.30 was read as 14:00

Found by a review (a model). The platform does not write such times, but an edited document could have them.

- **Cause.** `datetime.fromisoformat` takes any fraction for one of a second.
- **Fix.** A fraction is refused unless it follows the seconds.
- **Test.** `tests/history/test_publishers.py::test_entsoe_fraction_of_an_hour_or_minute_is_refused`

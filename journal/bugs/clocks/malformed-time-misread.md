# `14.30` was read as 14:00

Case `clients/malformed_time_misread`, found on real processes by an independent tester (a model). The shift was booked for another window.

- **Cause:** `datetime.fromisoformat` reads a fraction after any field as one of a second.
- **Fix:** A pattern checks the text first. It also refuses other separators, week dates, and offsets with seconds or over 59 minutes.
- **Test:** `tests/config/test_units.py::test_time_that_would_be_misread_is_refused`.

# Refusals disclosed a sink that was offered to others

Case `control/private_sink_discloses_offer`, found on real processes by an independent tester (a model). `free_kw` gave the offer's window and power, and a competitor's booking.

- **Cause:** The vote tested the sink's free power before the operator's quota of 0. The interval of the refusal and the excluded starts of a flexible request depended on the load too.
- **Fix:** From cluster version 7, such a sink is refused like one that does not exist, before any cell is read.
- **Considered:** Testing the quota first in each interval. The excluded starts would have needed a second rule.
- **Cost:** None.
- **Test:** `tests/reservations/test_disclosure.py`.

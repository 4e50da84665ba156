# A new interface closed a working line, at any time after an overlapping loss

Case `new_interface_closes_confirmed_line`, found on real processes by an independent tester (a model). Two regions had been recovered together, and every direction was confirmed.
After `member apply` had added an interface, every shift on its line was refused with `line_unconfirmed`. A new line was unconfirmed too.

- **Cause.** Each counter needs a confirmation of the region's last inexact recovery, and a new one had none.
- **Fix.** From cluster version 7, a counter is confirmed when it enters the log, if the log's previous revision already had the region's present epoch. A recovery's own revision lists every counter of the lost log,
  so one that a rolled-back copy lacks arrives with the new epoch, and stays unconfirmed.
- **An interface** also needs its lines to be confirmed, since they may carry shifts that no region knows. For another region's line it reads that region's stored settings, and waits for its own lines too, because that copy may predate the recovery.
- **Not changed.** A counter that was added under version 6 needs `cerise line confirm`. So does a new sink, since no manifest tells it from a lost one.
- **Cost.** None in formats: the confirmation is an ordinary step, with the lowest version.
- **Test.** `tests/reservations/test_added_counters.py`. In 120 random sequences of additions, confirmations and recoveries from any earlier snapshot, exactly the expected counters were unconfirmed. The simulators add no counter while they run.

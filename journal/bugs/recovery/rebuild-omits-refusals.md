# A forced recovery lost refusals that another region had received

Suspected from the code by a developer (a model), and reproduced on scripted state machines. It broke O16. A refused shift became `revoked` and held its lines if the backup had its hold, or if one region had missed the ABORT. Otherwise the ID was unknown and could be decided again.

- **Cause.** Participants resent every record except refusals.
- **Fix, from cluster version 5.** They send `REPORT_REFUSAL`. The source refuses an unknown ID, or an undecided shift with the same booking. An acceptance, an ending or a hold with another booking still outranks the refusal, because an earlier recovery may have decided the ID again.
- **Cost.** A resend also scans and sends the retained refusals, by default those of an hour. The region rejects every request meanwhile. An independent tester (a model) measured a rebuild with 1,000,000 refusals on real processes (`rebuild_time_with_refusals`): 24.6 s and 29.6 s, against 1.7 s without refusals, and 0.6 s and 0.4 s for 0.3.0. With 855,000 on heavily overloaded cores it took 289 s. By extrapolation, it exceeds the 120 s of R20 at 4 to 5 million. One client created the million in 27 s.
- **Limits.** A restored refusal names no limiting line, and has the time at which its ABORT arrived. No other region stores a refusal on the route's first line.
- **Tests.** `tests/reservations/test_rebuilt_refusals.py`.

# An attestation on a transit line was `applied` without a revoked shift

Found by an independent tester (a model), on real processes: `transit_attestation_omits_revoked_shift`. The source was cut off and had revoked the shift. The line stayed held, even after a repetition (L8).

- **Cause.** The line's region answered from its own rows. A repetition then took the revocation for a later one, by the time of its arrival.
- **Fix.** An attestation first awaits the messages of the reachable regions, for at most a second. It is `pending` while a source that lags since before the first call has an accepted or undecided shift of the site on the line. A repetition also compares the source's time of the revocation.
- **Cost.** Each call waits for an exchange of frames with the other regions, and scans the site's shifts of a lagging source. The time was not measured.
- **Limit.** The two times are from different regions. A revocation within their difference of the first call can fall on the wrong side of it.
- **Tests.** `tests/reservations/simulation/test_late_revocations.py`.

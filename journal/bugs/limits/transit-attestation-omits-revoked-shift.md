# An attestation on a transit line was `applied` without a revoked shift

Found by an independent tester (a model), on real processes: `transit_attestation_omits_revoked_shift`. The source was cut off and had revoked the shift. The line stayed held, even after a repetition (L8).

- **Cause.** The line's region answered from its own rows. A repetition then took the revocation for a later one, by the time of its arrival.
- **Fix.** An attestation first awaits the messages of the reachable regions, for at most 0.45 s. It is `pending` while a source that lags since before the first call has an accepted or undecided shift of the site on the line.
- **Cost.** Each call waits for an exchange of frames with the other regions, and scans the site's shifts of a lagging source. The time was not measured.
- **A failed attempt.** A repetition also compared the source's time of the revocation with this region's time of the first call. An independent tester (a model) set the source's clocks 5 s behind: the repetition freed a shift that was revoked after the first call, and 700 MW could flow on a 400 MW line. That is worse than a held line, so the comparison was removed. A margin of 60 s was only considered: it would miss recent revocations, and still trust the source's clock.
- **Another failed attempt.** A wait of 1 s [made a curtailment fail](attestations-delay-curtailment.md) behind 24 attestations.
- **Still open.** Once the source is back, a repetition is `applied` without the revocations that arrived after the first call. The line stays held until an attestation with a new `change_id`. Expected failure: `test_attestation_covers_an_earlier_revocation_of_a_cut_off_source`.
- **Tests.** `tests/reservations/simulation/test_late_revocations.py`.

# A recovery turned a final refusal into an acceptance

Case `recovery_accepts_refused_shift`, found by an independent tester (a model).

- **How it showed.** A request was refused with `capacity`. After its source's recovery, its repetition was accepted and billed.
- **Cause.** No peer stores a refusal by the source's own line, and the new group decided any unseen ID of the last 60 s.
- **Fix.** From cluster version 7, the end of a rebuild raises the admission floor, so the repetition is `refused` with `expired`. [The decision](../../final-answers.md) has the options, costs and limits.
- **Wrong guess.** The simulator's checker first required a lookup to find that refusal. An expired ID has no record, so it is `not_found`.
- **Test.** `lose_refusal` in `tests/reservations/simulation/region_loss/scripts.py`, and the random scenario beside it.

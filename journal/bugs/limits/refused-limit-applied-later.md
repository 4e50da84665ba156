# A refused limit was applied later

`history/refused_limit_applied_later`, found by an independent tester (a model). A paused gateway forwarded its copy of a refused limit after the owner's next change, and overrode it.

- **Cause.** Nothing recorded a refusal.
- **Fix.** Every replica remembers the refusals that it applies, and the leader answers a copy from them. A copy that arrives before the first is applied must be repeated. No replicated rule changes, so it needs no activation.
- **Cost and limits.** Snapshots have a trailing element. A direction remembers 10,000 refusals; a snapshot of 0.3.0 or a forced recovery loses them. An invalid change is remembered likewise, so its error waits for a commit, and a repetition gets a general one. The random simulator still sends only curtailing limits.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_late_copy_of_a_refused_limit_is_refused`

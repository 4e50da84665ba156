# A rebuild pushed the revocation of a cancelled shift

Recorded as an expected failure by a developer (a model). A site cancelled a shift while its replacement was undecided. During the source's rebuild it was told that the shift was `replaced`.

- **Cause.** A restored replacement ends its base at once, although another region may still report the earlier cancellation.
- **Fix, from cluster version 5.** Until the rebuild ends, an unacknowledged `replaced` ending is not pushed or listed, and a lookup gets `rebuilding`. The leader then sends every gateway its revocations again. No replicated state changes.
- **Cost.** A site that missed the acceptance of its replacement gets the old shift's revocation only after the rebuild. The old shift holds its lines meanwhile.
- **Tests.** `tests/reservations/test_restored_times.py::test_rebuild_pushes_no_revocation_of_a_cancelled_shift` and `tests/reservations/simulation/test_withheld_revocations.py`.

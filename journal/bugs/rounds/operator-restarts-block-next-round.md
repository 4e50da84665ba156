# Restarting every operator during a round was said to block training for 120 s

KT19, found by a review of the journal and documents (a model). It delays no later round, and nothing was changed.

- **Concern.** Restarted operators endorse no earlier round, which would abort only at its completion timeout.
- **Why it does not occur.** Since before release 0.3.0, a round with too few operators that have not restarted ends with its period (`rounds/log/deadlines.py`). That round still aborts.
- **Test.** `tests/rounds/simulation/test_faulty_operators.py::test_restart_during_a_round_does_not_delay_the_next`

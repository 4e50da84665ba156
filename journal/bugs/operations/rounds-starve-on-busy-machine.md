# Rounds starved on a busy machine

KT23, found by a review of the journal and documents (a model). Fault seed 1105 published nothing for 120 s at a load average of 195. That run was not reproduced.

- **Likely cause.** Niceness, and not the cores that all training processes share. Three busy loops stood in for training, beside 24 others on four cores, for one run of 3 s each. At niceness 10, each got 1.7% of a core, whether all three were confined to one core or not. Confined at niceness 0, each got 11%.
- **Fix.** A training process lowers its priority only if the manifest puts a replica or gateway on its host, since the priority exists only to protect shifts.
- **Limit.** On such a shared host, other busy processes can still starve a round. An unprivileged process cannot raise its priority again while it starves.
- **Test.** `tests/cluster/test_training_priority.py`. It shows the likely cause, and runs no round.

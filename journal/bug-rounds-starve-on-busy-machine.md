# Rounds starved on a busy machine

KT23, found by a review of the journal and documents (a model). It is open, and no fix was built. Fault seed 1105 published nothing for 120 s at a load average of 195. That run was not reproduced.

- **Likely cause.** Niceness, and not the cores that all training processes share. Three busy loops stood in for training, beside 24 others on four cores, for one run of 3 s each. At niceness 10, each got 1.7% of a core, whether all three were confined to one core or not. Confined at niceness 0, each got 11%.
- **What a fix needs.** Normal priority for training, whose CPU time shifts would lose on that machine. An unprivileged process cannot lower its niceness only while it starves.
- **Until then.** Rounds abort and sites fall back to their local policy. Give operators their own machines.
- **Test.** `tests/cluster/test_training_priority.py`, an expected failure. It shows the likely cause, and runs no round.

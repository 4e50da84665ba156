# Rounds starved on a busy machine

KT23, found by a review of the journal and documents (a model). It is open, and no fix was built. Fault seed 1105 published nothing for 120 s at a load average of 195. That was not reproduced.

- **Cause.** Unproved. Training runs at niceness 10, and all its processes choose the same quarter of a busy machine's cores. On two cores the affinity excludes nothing, so it cannot explain the two-core demo.
- **What a fix needs.** A reserved share of CPU time for training, which shifts would lose on that machine.
- **Until then.** Rounds abort and sites fall back to their local policy. Give operators their own machines.
- **Test.** None, because the cause is unconfirmed and the symptom needs a saturated machine.

# A handover cost more than a crash

Found by an independent tester (a model) on 18 machines at the rated load, and without a case script. Two handovers from leaders whose hosts withheld their cores made 2,600 and 3,900 decisions late.
Two failovers made 71 and 92, and a third, which elected a starved survivor, 5,400.

- **Causes.** A starved leader stayed too long and made its followers wait. A stall or a further entry during the handover made the election fail. And elections ignored stalls.
- **Fix, failed attempts and cost.** [What a handover costs](../../handover-cost.md) has each rule with its figures.
- **Not confirmed.** The repetition on separate machines was too disturbed to compare the versions.
- **Tests.** `tests/raft/test_handover.py`

# Training after every clock was ahead

## Problem
If most aggregators and ten operators are ahead together, they certify a model of a future round. Versions must not go back, so after the correction training
[waited until that time](bugs/rounds/aggregator-clocks-ahead-stop-training.md).

## Options
| Option | Outcome |
| --- | --- |
| Delete the future rounds | Considered. A site may have used that model, and its operators have signed for those rounds |
| Number rounds by a counter instead of the clock | Considered. Sites and the privacy schedule rely on the clock, so that aggregators cannot speed rounds up |
| The aggregators choose an offset | Considered. They are not trusted with that either |
| An offset of any number of rounds, in the manifest | Considered. Repeated skips could make every round a daily common round, and so spend a year's budget in a day |
| **An offset of whole days, in the manifest, which never falls** | Built |

**Privacy.** A skip is a multiple of the daily interval, so every period keeps its phase. A site's rounds only get sparser with their number, so no real year has more
eligible rounds than without the skip. The rounds that are skipped still count as spent. Operators refuse them, and the round in which they adopt the offset,
since aggregators could otherwise [run them or repeat one](independent-checks-0.5.md).

## Limits
- A running site loses about two models, since it remembers the announced time that it read by the old numbering.
- A site daemon of 0.4.0 ignores the offset. By reading, it still ages models by the announced round, but renews its token early by the offset.
- `round list` dates the older rounds that it rebuilds from certificates by the new numbering.

# Participants that apply an ending without a search

Not shipped. The code is in `experiments/blind_endings`.

## The idea
Most of the busiest leader's searches are for shifts of other regions. The source is the only authority on a shift, streams deliver exactly once,
and a `RELEASE` already carries the booking and the source's times. So a participant might free the capacity and write the ended row without reading the old one.

## The model
`model.py` explores every run of one shift, its source and one participant, with votes, cancellations, curtailment and two recoveries: about 100 states.
Each rule adds a condition to the one above it.

| Rule: write blindly | Shortest counterexample |
| --- | --- |
| Always; or for a first ending | The participant votes no while the site cancels. It frees capacity that it never held |
| If this participant confirmed the booking in the current epochs | It has begun to curtail the shift while the site cancels. The curtailed power stays counted, so later curtailments revoke too little |
| If its row is not open | The row loses the participant's own timestamp of the acceptance |
| If that timestamp is also kept | None |

The second rule was the initial plan's. It fails because curtailment is local, and the source cannot know of one whose `REVOKE` is in flight.

## The simulator
`simulate.py` overwrites the participant's row with what the message implies, just before the message is applied. The scenarios' checks then compare ledgers
with a recount, and totals with rows. Failed seeds:

| Rule | `flexible`, of 60 | `lost-votes`, of 40 | `region-loss`, of 24 | Failures |
| --- | --- | --- | --- | --- |
| Never (today) | 0 | 0 | 0 | |
| Always | 60 | 40 | 23 | Overloaded lines in 32 seeds |
| Confirmed | 60 | 39 | 21 | Overloaded lines in 9, and 3 ledgers that differ from a recount |
| Not open | 60 | 39 | 20 | Totals that differ from the rows |
| Not open, timestamp kept | 0 | 0 | 0 | |

The simulator found a case that the model lacks. Under *confirmed*, 212 of 5,946 blind rows were paired with a replacement, and 164 were being curtailed.
Paired shifts count for the larger of the two, so the blind release freed too much.

## Why the safe rule does not pay
The last rule is safe in these runs, but the experiment copies two facts from the real row, and a real implementation has to get them elsewhere.

- **Whether the row is open.** Open rows are in memory only up to 8,192. Beyond that, as after a large curtailment, the participant must search again.
- **The timestamp of the acceptance.** It places the acceptance in the line's event feed, and tells totals and exports at which moment it counts. The source never
  learns it. Keeping it means that the newest copy of a shift no longer wins: every scan, merge, repair, lookup and resend would have to combine a partial row with an older one,
  also where a zone map has skipped the older. That is a new file format, and it changes what a rebuild reads from participants.
- Replicas seal at different times, so the leader would have to decide for each message and log that.

Only 26 to 39% of the endings in these fault-heavy runs qualified. Without faults most would, except the bases of replacements in transit regions.
The gain is then at most a participant's searches: 5,300 a second at 7 to 28 µs since [the index](row-search.md), of which the event loop does at most a tenth of a core's worth.
By the initial plan's trace they had taken 39% of the loop. It would be worth trying again if a disk cannot supply five reads for each ending.

Sending the participant's timestamp back to the source, to be returned with the ending, was considered only. It costs a message for each commit,
which is more than the search that it would spare.

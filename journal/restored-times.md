# Settlement after a forced recovery

Superseded in part by [derived decisions](derived-decisions.md) and [protected outcomes](protected-outcomes.md), with which a recovery keeps the answers.

## Problem
A review restored a region from a backup and compared exports. A running 360 MW shift fell from 81.92
to 79.14 MWh, and one that was accepted and cancelled in the lost log (2.03 MWh) was missing. The
export read a row's two stamps, which a restored row got at the rebuild. No message carried a time.

The simulator checked statuses and ledgers only. It now records each source's export before the loss,
requires every transition that a surviving region had, and requires all regions to export equal rows.
Half of the recovery seeds then lose a second region. The old code fails 200 of 200 recovery seeds:
98 with another acceptance time, 46 with a missing shift, 11 with another ending, and 45 only because
regions differ.

## Options
Stamps are event cursors, so a restored row needs new ones, and a row needs four times in all. Only
the last option was built.

| Option | Assessment |
| --- | --- |
| Restore the old stamps | A subscriber whose cursor is later never sees the shift, and stamps from two sources can collide in a transit region |
| Report the participant's own times | Wrong by a transit, which has no bound in a partition, and the error adds up over recoveries |
| Rows of 96 bytes and messages of 56 | 20% more disk for every shift, and all sealed files rewritten |
| One time in each of two messages | Between them the row is booked although it ended, or ended without an acceptance, which after an hour counts as forgotten |
| Two 32-bit offsets from the ID's time, in unused fields | Chosen. Exact, and no record grows. It limits `admission_window_seconds` to a week |

An accepted row does not use `free_kw`, and uses `limiting_interval` only where the source curtailed
it, in which case its stamp has the time. A message has `tag` and `gateway_index` free, and its window
fits 24 bits. Replicas resolve the offsets before rows leave them, so the export's code is unchanged.

## Times were not enough
| Other difference in the export | Fix |
| --- | --- |
| A shift that was undecided in the backup, or in the first report, was revoked although another region knew of its acceptance | It stays in doubt until every peer has reported |
| Participants learned of a revocation only at its acknowledgement, which a cut-off site can delay for hours | The source tells them at once, and they keep the capacity |
| A recovered participant dropped the release of a shift that it had lost, so the source's next recovery lost the shift | A release carries the whole record |
| A cancellation repeated during the rebuild hid the lost one | The earlier ending wins. One merge serves source and participants |
| `curtailed` came back as `region_recovered` | A report carries the reason |
| An export during the rebuild was silently incomplete | It is unavailable |

## Acknowledgements
A recovered region lets an acknowledgement end an accepted shift, in case its revocation was lost.
- The bound on the ID's time admitted shifts from the next 60 s. The stamp at the end of the rebuild
  is exact, since no new shift is decided before it.
- A second recovery replaced the first one's range. One widened range would cover every shift between
  the two, so the region keeps eight.
- A finished shift can still be marked revoked: its site may have been told so, and excluding such
  shifts failed in `lost-limits.md`. Its energy does not change. Peers could narrow this by reporting
  how far they had heard, but an idle stream carries no time. Considered only.

## Upgrade
A replica replays its log after an upgrade, and the peers have hashed the messages that those entries
sent. Sending times for them would halt every stream, so entries of version 1 send the old bytes.
Keeping the old rebuild as well would double that code for a few seconds of log, so it is refused.

## Speed
`benchmarks/state_machine.py`. The first version made a batch of one request 2 to 4 µs slower in each
region, over seven alternating runs on a quiet machine. Reading and writing the registers by index,
instead of through a NumPy structured scalar, removed that. Medians and quartiles of 120 short
alternating runs on a busy machine:

| Time for each request | Before | After |
| --- | --- | --- |
| Accepted, batches of 1, source | 50 µs (46-53) | 45 µs (42-51) |
| Accepted, batches of 1,000, source | 442 ns (397-477) | 434 ns (398-492) |
| The same, transit | 302 ns (277-324) | 290 ns (267-324) |
| Refused, batches of 1,000 | 149 ns (136-162) | 150 ns (139-171) |

Medians and ranges of the seven quiet runs, in batches of 8,000:

| Time for each operation | Before | After |
| --- | --- | --- |
| Lookup in a sealed file, with the search now shared with the prefetcher | 154 ns (140-186) | 156 ns (148-209) |
| Cancellation, source | 92 ns (77-112) | 100 ns (97-113) |
| Release, transit | 78 ns (72-90) | 87 ns (84-103) |

## A wrong guess
A test assumed that a participant's log time of a transition follows the source's. In both archives of
version 1 a release precedes its cancellation, by 5 and 6 ms on one machine, because log time lags the
clock.

## What remains
- A transition that no other region had heard of is lost, as are refusals and the line that a
  revocation named.
- Shifts that a participant stored in version 1 are restored with its own times.

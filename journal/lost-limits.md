# Limits lost in a forced recovery

Superseded by `line-settings.md`, except after overlapping losses.

## Problem
A forced recovery restarts a region from an old disk. Bookings come back from the other regions, but
limits, closures and quotas are only in the region's own log. After losing a lowered limit, the region
booked against the older one. The procedure told control rooms to repeat their changes at once, but
sites book as soon as the rebuild ends.

A review found this, not the simulator, which changed no limits in seeds with a forced recovery. It
now does, and a lost limit stays in force for its checker. With the confirmation below disabled, 24
of 300 such seeds overload a line.

## Options
Only the last was built. The others were considered.

| Option | Assessment |
| --- | --- |
| Copy each change to the neighbour in the background, and restore from it | The last change can be lost before it is sent, and the region cannot tell. It narrows the window only |
| Report a change as applied only once the neighbour has it | Needs no person after a recovery. But a limit could not be lowered while the neighbour is cut off, which is when a line is likely to be in trouble |
| Close the lines with an ordinary closure | `line open` would also erase the planned closures that survived, and repeating a lost `open` would reopen the line early |
| Reopen a direction at its next `set-limit` | The first of several repeated changes would reopen it, before a lower limit for a later window |
| Refuse new shifts until the owner confirms the direction | Chosen. It costs the region's outgoing capacity until the owners act, in an event that already needs people |

## Design
- A direction is confirmed if its audit trail has a confirmation for the region's epoch. Snapshots
  therefore need no new field, and a retried confirmation cannot reopen a line after a second
  recovery. The command line reads the epoch when it runs.
- The same rule covers a line that was added and lowered in the lost log, and returns with a later
  manifest. The region cannot tell it from a new line, so new lines need a confirmation too.
- The mark is a second bit in the cell's `closed` field, which every request already tests.

`benchmarks/state_machine.py`, in the source region, five alternating runs on an overloaded machine.
Any difference is below the noise.

| Time for each request | Before: median (range) | After |
| --- | --- | --- |
| Accepted, batches of 1 | 30 µs (26-35) | 29 µs (26-51) |
| Accepted, batches of 1,000 | 373 ns (265-448) | 338 ns (265-352) |
| Refused, batches of 1,000 | 78 ns (70-185) | 72 ns (70-90) |

## Other bugs found
| Bug | Found by | Fix |
| --- | --- | --- |
| A limit repeated during the rebuild was `applied`, although bookings yet to be restored exceeded it | Reading | Changes are unavailable until the rebuild ends |
| A lost revocation was rebuilt as a cancellation that the site never made | Seed 19 | It is rebuilt as a revocation |
| A site acknowledged a lost revocation, and its stopped load stayed booked | 3 of 600 recovery seeds | In a recovered region, an acknowledgement ends an accepted shift. Elsewhere it still does nothing |
| A node with a backup's manifest would not wait for the records of a newer region | Reading | `force-recover` fetches the manifest |

After these, 1,500 recovery seeds passed. A review then noted that a site could acknowledge any finished
shift out of its history, and excluded finished shifts. That failed 34 of 100,800 seeds, and none of the
100 recovery seeds run with it: a site was told `revoked`, acknowledged after the window, and read
`accepted`. Now the region records which shifts the lost entries could have named, and an
acknowledgement ends only those. A site can still disown one of them, because only the site knows of a
lost revocation. The review's test demanded the opposite for exactly such a shift. It now uses one that
finished before the loss, and one that was booked after it.

## What remains
- If a raised limit is lost, the shifts above the older one are curtailed. Suspending curtailment
  until the confirmation would avoid that, but would also stop one that is needed.
- If every disk of a region is rolled back without `cerise node restore`, as by machine snapshots, no
  forced recovery takes place. Only lost stream messages reveal that, and limits are not among them.
- A second review reproduced two edges. A shift booked within 60 s after a recovery can also be
  disowned, since IDs may be that far ahead. And a lost revocation stays lost if it is still
  unacknowledged after its window and a second forced recovery. Keeping the first recovery's interval
  would fix that, but let sites disown every shift between the two. Neither can overload a line.
  Both were fixed later (`restored-times.md`).

# Export and settlement

**When a shift counts.** A shift may start in the current interval, and capacity may be cancelled and
rebooked within one. Counting from the window's start would bill the same minutes twice, and "what
was reserved at 14:05" could add up to more than the limit. A shift therefore counts from the later
of its start and its acceptance, until the earlier of its end and its cancellation or revocation.

**Speed.** Pages stay fixed-width records up to the command, which converts them with NumPy and
Arrow. The first CSV export of 3 million shifts took 23 s against 8 s for Parquet. CPU time for each
row, on a shared machine:

| Step | µs |
| --- | --- |
| Select, and compute energy | 0.03 |
| Build the Arrow table | 0.13 |
| Write Parquet | 0.19 |
| Write CSV, with Arrow formatting zoned timestamps | 3.48 |
| Write CSV, formatting each distinct timestamp once (chosen) | 0.34 |

Turning off Parquet's dictionary for the ID column gained 0.02 µs and was left out.

What remains is the replicas' scan. An export for all 14 operators uses 14 tokens and scans 14 times,
and takes 30 s for 10 million shifts against 9 s for the same rows through one line's owner. A token
that reads every operator would remove that, and was rejected because the operators are competitors.
Sending several tokens in one call was only considered, since one directory holds them all only in a
local cluster.

## Later: totals
The summary added up rows, so 30 days of 100 MWh gave 800 MWh and exit code 0. It now reads totals by
operator, route and interval, and [the files](sealed-files.md) no longer scan other operators' rows.

| Where to add them up | Verdict |
| --- | --- |
| In each transition | Only considered. It costs the request path a hash lookup for each interval or step |
| When a table is sealed, from the stamps that its rows got since the previous one | Built: 0.09 µs a row, in the background. An upgrade runs the same kernel over all rows |

Replicas seal at different times, but each event has one stamp, so their sums agree. The simulator checks that
on every replica against a plain loop over its rows. Two cases need more than the final row:

- A forced recovery can replace an ending by an earlier one. The replaced row is kept until the table is
  sealed, and its ending is subtracted if it was counted.
- A peer can resend a shift that this region has forgotten, and so has counted. Such a row is marked.

After a forced recovery, peers resend only retained rows, so they also send their totals. Overwriting the
region's own would depend on the order of rows and totals, which differs between replicas' files. The two
are stored apart instead, and the one that covers more events wins.

A replaced shift adds no cancelled energy: its row does not know how much its replacement kept, and counting
all of it would charge for an extension. A site can therefore give up capacity unnoticed by replacing a shift
with a tiny one.

## Details for maintainers

**Totals that wrap.** A settlement total with bit 7 of its reason set estimates cancelled or replaced energy in units of 4,096 kW ms, which tells how often the exact
64-bit sum has wrapped around.

**After a recovery.** Of shifts that are past retention in another region, only the totals are restored, and their IDs
are `forgotten`. A region that was cut off beyond retention may get a shift's termination only in those totals. Its lines then serve that period only with `--summary`.

**When an export is unavailable.** The export of a line exits with 4 while a source that is cut off or rebuilding may have accepted, ended or released a matching shift.
The `--summary` of a period that ended a minute before the outage stays available, until the line's region changes its leader
or the source is recovered. So do its rows, if their shifts had ended by then too.
A period's last 5-minute interval must have no undecided shift. Any export first awaits the votes on shifts that have begun, and exits with 4 while it would show an ending that
only its source has.

An export writes all of its rows or none. Without `--output`, it collects them in `TMPDIR` first.

Without `--line`, the export covers every operator whose token the directory holds. The shifts of one that has left are read
with the line owners' `control` tokens. If one is missing, or with `--include-refused`, the export exits with 5; pass `--operator`.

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

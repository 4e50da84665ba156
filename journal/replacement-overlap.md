# Settling the overlap of a shift and its replacement

**Problem.** Until a replaced shift is released, its full power counts as `held_mwh`, and its replacement's as `energy_mwh`. The line holds only the larger, so the
sum overstated its use: two shifts of 300 kW for 5 minutes gave 0.05 MWh on a line that held 0.025. [Two attempts](bugs/exports/held-energy-includes-replacement.md) to
change `held_mwh` failed, so `overlap_mwh` is a further column. It needs a power (31 bits) and a window (19 bits), and rows and messages were full.

| Option | Result |
| --- | --- |
| Join the two rows in the export | Only considered. Totals outlive the rows, and are computed from one row at a time when a table is sealed |
| Each region derives it when it learns of the replacement | Only considered. A rebuild restores shifts in ID order, so the old shift's ending may be counted first. Correcting that repeats the ending in the event feed, for every replaced shift |
| A further message before or after the ending | Only considered. After it, a table can be sealed between the two. Before it, the row may not exist, and deferral knows one prefix message only |
| Wider rows and messages | Only considered. Every request would pay for it |
| **Store it in the old shift's row, and send it with the ending** | Built |

- **Row.** No request waits for a revoked shift, so `tag` has the power. `limiting_interval` has the window. A stored row of an earlier release has 0 there, or a time offset near 2^31,
  so a value below 578² marks an overlap, and no file is converted. The displaced offset tells when a participant asked to curtail the shift. Without it, a repeated
  attestation covers the shift only from its replacement, which errs toward holding the line.
- **Message.** The TERMS message has two start intervals of 32 bits. As distances from the granted start they need 19 bits, which with five unused flags leaves room for the overlap.
  Only the ending of a replaced shift is packed like that, so a plain request pays one comparison for each message.
- **Totals.** A further reason, counted like the held energy. Files, merges and the import after a recovery are unchanged.
- **Recovery.** A merge keeps the overlap of either side. If no region has the ending, the source computes it from the replacement, or broadcasts the replacement's booking.

**Differing routes.** One value must serve the source and every line. It is 0 unless the replacement uses every line of the old route. So `held_mwh - overlap_mwh` never
omits power that only the old shift held on some line at the acceptance. Counting it for any route was considered, and would understate the lines that the replacement leaves.

**A replacement that ends first** leaves the overlap as it is. Ending it then would need a further time and timestamp in the old row, and a message to its route.
The difference then understates what the old shift held alone. `held_mwh` itself, and the replacement's `cancelled_mwh`, still show it.

**Recoveries of earlier replacements.** The first version measured an overlap for every restored pair, and so changed the settled figure of a replacement from before
cluster version 6: in 28 of 48 scripted recoveries, 4 of them after the acknowledgement. Now only a region that lacks the ending measures it. A peer reports a base before its
replacement, so the source can tell that from a peer on the old route. After any other peer's report it broadcasts the booking, and has an overlap of 0 until the route answers.
Merging equal endings to the smaller overlap was only considered: one ending without its overlap would erase it everywhere.

A second gap was suspected, where the backup has the old shift undecided and the replacement is reported first. It did not occur in 24 orders, because each region of the old
route reports the replacement after the old shift.

**Checked** against the two rows in each region after 400 seeds of random recoveries, in those without overlapping losses.
`test_random_settlement.py` compares all five energies with a model of the requests and responses.

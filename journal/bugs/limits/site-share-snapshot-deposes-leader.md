# Under a site share, snapshots deposed a leader

Found by a developer (a model) with `benchmarks.stored_shifts`, beside the rated load. With about 27,000 pairs of a site and a direction, every replica stalled for 25 to 64 ms twice in each snapshot. A minute had one election without a fault, and 2,300 late decisions.

- **Cause:** The snapshot is encoded in parts, but the site rows are in a tuple, which was one call for 110 MB with the GIL held. With over 256 KiB of open shifts, the result was not compressed either.
  Twice, the loop's own copy took 44 and 68 ms, with 11,000 and 20,000 page faults.
- **Fix:** The rows are encoded in parts and compressed. A thread touches the pages of the copy's buffer beforehand.
- **Left:** The loop still copies all rows, in 10 ms. Copying a row at its first change after a snapshot was only considered.
- **Cost:** Another 4 kB of memory for each row, and 0.5 s of a background thread for each such snapshot.
- **Test:** `tests/reservations/test_step_costs.py`.

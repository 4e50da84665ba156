# A lookup of an old shift wrote it to a file again

**Found by** an independent tester (a model), who read the code and left it as a lead.

**How it showed.** In the simulator, one lookup or repeated request of a sealed shift raised each replica's count of sealed rows from 1 to 2.
A site could so add 1,000 rows a second to every replica's `overlay` files, outside its budget. In the default traffic, by calculation, a sixth of a source region's `overlay` rows were such copies.

**Cause.** An entry copies an old row into the live table, where it can change. Sealing wrote every row of the table, whether it had changed or not.

**Fix.** The table keeps a digest of each row that it copies from a frozen table or a file. Sealing omits a settled row that still has that digest. Which files hold a row is local to a replica, so this needs no new cluster version.
Comparing timestamps and `revision` instead was only considered: a change that advanced neither would then be lost.

**Test.** `test_request_that_changes_nothing_seals_no_row` in `tests/reservations/simulation/test_cold_shifts.py`.

**Cost.** 8 bytes for each row of a table, and two digests of 144 bytes for each copied row.

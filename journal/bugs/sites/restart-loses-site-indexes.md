# After a restart, each site's listing searched every file

Found by a developer (a model) with `benchmarks.stored_shifts`. With 200 million shifts, a daemon's listing took 60 ms of CPU time instead of 3.3, for about a minute after each start.

- **Cause:** The lists of each file's sites were only in memory, and were rebuilt for 17 million rows after each snapshot.
- **Fix:** Those of files with over 262,144 rows are saved. Until the first snapshot has indexed the others, that listing takes 11 ms.
- **Cost:** About 100 kB for each such file with unfinished shifts. A replica that has downloaded its store still rebuilds them.
- **Test:** `tests/reservations/test_site_index.py`.

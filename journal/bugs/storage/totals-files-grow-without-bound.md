# Settlement totals stopped merging

Case `totals_files_grow_without_bound`, found by an independent tester (a model). With over 524,288 keys in a region's horizon, each snapshot added a permanent file of 9 MB: 150 GB a day.

- **Cause.** A full file was never merged. That suits shifts, whose files have different keys, but totals files repeat each other's.
- **Fix.** Four full files that share an interval are merged, by ranges of intervals, into files with disjoint ranges. That never adds a file to any interval, so each ends in at most three full ones.
  Each snapshot starts one such merge, which also works off the files of earlier releases.
- **Only considered.** Files for fixed ranges of intervals: an ordinary store would get about five permanent files a day, instead of one in weeks.
- **Cost.** Such a region rewrites its horizon's totals at every third snapshot.
- **Tests.** `tests/reservations/test_totals_growth.py`

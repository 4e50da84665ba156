# An I/O error read as an empty directory

An independent tester (a model) found three cases by failing single system calls.

| Case | Effect |
| --- | --- |
| `listing_error_discards_intact_log` | A replica whose listing of `data/raft/log` failed once started with an empty log. It wrote frame 0 behind the old segments, so the next start quarantined the new ones |
| `listing_error_omits_log_from_backup` | The backup had no segment, succeeded and verified |
| `fleet_hides_unreadable_site` | A site whose directory belonged to another user neither ran nor counted as stopped |

**Cause.** `Path.glob` hides PermissionError on Python 3.11, and every OSError from 3.12. `Path.exists`, `is_dir` and `is_file` hide every OSError from 3.14.
So one failed `stat` could also empty a signing record, a privacy ledger or a site's state.

**Fix.** `paths.py` has the four functions, and takes only ENOENT and ENOTDIR for absence. A script replaced every call in the package, except in the benchmarks,
the demo's monitors and the kernel cache. A fleet lists an unreadable site, whose start then reports the error. A machine directory's `lost+found` is skipped by name.

Considered only: replacing just the calls that decide about stored state. That is a judgement for each of about 100 calls, and for each future one. A rule without exceptions can be tested.
Also considered: a ruff rule, which cannot ban a method, since it does not know the receiver's type.

**Tests.** `tests/test_paths.py` fails for any use of the hiding functions in the source, and injects errors into a start, a backup and a fleet's listing. Five of its tests failed before the fix.
They ran on Python 3.11 only, so the behavior on 3.14 follows from the functions' use of `stat`.

**Cost.** None measured. A command now fails on an unreadable directory that it used to skip.

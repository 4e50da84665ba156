# Changed settings stopped a fleet's sites for a minute

Case `fleet_settings_apply_late`, found on real processes by an independent tester (a model). 17 s after a lower cap for 1,000 depots, 809 were above it and 761 did not run.

- **Cause:** All sites stopped at once, and were started 40 ms apart.
- **Fix:** A site keeps running until its turn, and restarts at once. The settings are read every second.
- **Second cause:** 1,000 restarts still took 26 s on one core of a loaded machine (one run), and the sites' polls took half of that core.
- **Second fix:** A running site takes new settings at a revision, unless its components or pending credits are built on them. A full worker polls each site once a second instead of four times, and a request wakes it.
- **Still open:** On a quiet machine, with the script on the worker's core, the last site took 19, 19 and 21 s (f0497337), and 33, 28 and 27 s with restarts (3861da67).
  Since then, solves wait during such a change, a changed file is confirmed after 0.25 s, and the garbage collector runs less often. No quiet machine has measured that. It took 36 and 40 s at a load average of 150, and after two more small savings 17 s at one of 50, which the case tolerates (one run).
  The profile is flat, and its largest part is the four durable writes of a revision, at 20%. `test_lower_cap_takes_two_durable_writes` is an expected failure.
- **Two writes, tried and not kept:** The case then took 23 s, and five more changes 16 to 22 s, at load averages of 19 to 38. Samples of wall time gave the writes 39 and 53% of the event loop.
  With the writes after the plan and after the call deleted, three changes took 11.4 to 12.5 s, at load averages of 14 to 17. That is an upper bound of the gain, and no fix: a crash could lose a reported admission, and would make a bank's energy uncertain.
  Merging only the first two writes would save about a tenth. What remains to try is to write on a thread, with each response and call waiting for its write.
- **Failed attempt:** With one restart in each iteration of the event loop, they took 118 s, because 1,000 polling sites make each iteration long. It is now 32.
- **Cost:** In a full worker, a changed `jobs.toml` is noticed after up to 2 s instead of 0.5 s.
- **Test:** `tests/site/test_daemon_limits.py::test_changed_site_restarts_without_a_turn_of_the_host`, and the tests after it.

# Hanging commands stalled a fleet's healthy sites

Case `hung_equipment_stalls_fleet`, found on real processes by an independent tester (a model). With 500 hanging sites, a healthy site's limits took up to 37 s.

- **Cause:** Each failed call read all of `/proc` twice on the event loop.
- **Fix:** A call's process group is killed at once. One thread reads `/proc`, and all sites that ask during one scan share the next.
- **Cost:** None measured.
- **Test:** `tests/site/test_apply_command.py::test_failed_calls_share_scans_off_the_event_loop`.

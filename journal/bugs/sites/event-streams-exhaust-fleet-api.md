# 128 event streams made a fleet's API reset every other request

Case `event_streams_exhaust_fleet_api`, found on real processes by an independent tester (a model). Of 200 depots, 128 got a stream, and no limit could be posted.

- **Cause:** The fleet's servers had the connection limit of an admin port.
- **Fix:** They allow two more connections for each site that a fleet can have.
- **Cost:** None measured.
- **Test:** `tests/site/test_daemon_limits.py::test_fleet_serves_more_event_streams_than_an_admin_port`.

# A client beside the site daemon acknowledged the daemon's shift

Case `connectors5/client_acknowledges_daemon_shift`, found on real processes by an independent tester (a model). A limit of 0 MW was in force while 2 MW still ran. Release 0.3.0 has it.

- **Cause:** Gateways push a revocation to every client of the site, and each acknowledged after its own callback. Replacing the daemon's shift acknowledged it too.
- **Fix:** Only the daemon's client acknowledges an ID with the daemon's mark automatically. Other clients still call `on_revocation`, as promised for every revoked shift. `create_shift_id` never returns a marked ID.
- **Cost:** While the daemon is down, its revoked shifts hold capacity until it returns or someone acknowledges them explicitly.
- **Limits:** Clients of 0.3.0 keep the bug. Unmarked shifts were [fixed later](second-program-frees-running-shift.md).
- **Test:** `tests/client/test_daemon_shifts.py`.

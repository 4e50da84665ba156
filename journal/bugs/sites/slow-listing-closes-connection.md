# A slow listing closed its connection

Found by a developer (a model) with `benchmarks.stored_shifts`, as a part of [the listings that kept failing](listing-storm.md).

- **Cause:** A call without a result after half of its timeout counted as a silent gateway. The next connection reported a gap, so the daemon listed again.
- **Fix:** The client sends a PING meanwhile, and closes the connection only if that does not return either. Otherwise it also sends the call to its other gateway, and takes the first reply.
- **Considered:** No second copy. A gateway that is cut off from its leader returns PINGs for another second, so a daemon's listing would fail.
- **Cost:** None was measured. A slow call still runs twice.
- **Test:** `test_slow_listing_causes_no_gap` in `tests/site/test_shift_changes.py`.

# Load stayed remote after another program had cancelled its shift

KT31, found by a review of the journal and documents (a model). 2 MW ran without a booking until the daemon's next listing or decision.

- **Cause:** The servers push no cancellation.
- **Fix:** Every 10 s, the daemon looks up the shifts whose load runs or starts within 15 s. A lookup without an answer changes nothing, so an overloaded gateway moves no load.
- **Cost:** One lookup in 10 s for each such shift. One a second was [too many](decision-listings-exhaust-call-limit.md).
- **Limit:** The load still runs for up to 10 s and one `apply_command`, and longer while lookups fail. A push would not close that gap: a cancellation with the site's token is the site's statement that the load has stopped, and the servers cannot tell which program sent it.
- **Test:** `tests/site/test_external_changes.py::test_running_load_comes_home_when_another_program_cancels_its_shift`, and the two tests after it.

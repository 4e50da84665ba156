# A rejected cancellation was not repeated while the overload lasted

A run on 30 servers had a final answer after 152 s. A developer (a model) found this cause by reading; that run was not traced.

- **Cause:** A repeat waited for the end of the session's pause. New cancellations are sent during a pause, and each rejected one extended it. So a busy site never repeated the earlier ones, and they ended at their timeout.
  The load generator then submitted an uncertain one again, without a timeout.
- **Fix:** An urgent repeat waits for one pause, of at most 1 s.
- **Also:** Each open request was repeated in a frame of its own, about three times a second, which explains the repeats after a power loss of every server. Repeats beyond the retry budget now share a time, and frames of up to 64.
  In a simulated outage of 4 s, a site with 15 requests sent 32 frames instead of 168, and one with 300 sent 389 instead of 3,295. The number of repeated requests is about the same. It was not measured on real processes.
- **Considered:** Repeating one request as a probe. `rebuilding` can apply to some IDs only, which would then hold up the others.
- **Cost:** None measured.
- **Tests:** The last two in `tests/client/test_overload.py`.

# A leader's crash during a large curtailment made decisions late

Found by a developer (a model) with `outage-kill-leader` of `benchmarks.stored_shifts`: 41,000 to 66,000 late decisions at the rated load, nearly all first `rejected`.

**The trace.** Every 0.7 s it sampled each event loop's CPU time, the gateways' socket delay and the leader's commit time, with 200 million shifts on a quiet 32-core machine.
The leader stayed at 55 to 65% of a core, and committed in 1 to 2 ms. The gateways rejected the requests themselves, 8 to 11 s after the crash.

| A gateway's event loop, % of a core | As it was | With the replay at an eighth of its pace |
| --- | --- | --- |
| The rated load and 50,000 new revocations a second | 60 to 72 | 62 to 69 |
| With the new leader's replay of the open revocations | 80 to 90 | 63 to 79 |
| 8 to 11 s after the crash | 78 to 100, with up to 64 ms of socket delay | 77 to 100, with up to 18 ms |
| Late decisions | 19,257; 9,743 with a later restart of the killed replica | 21, none rejected |

**Cause.** A revocation costs a gateway about 4 µs of Python, whether it is new or replayed. The curtailment and the replay each had their own 51,000 a second, which left no reserve.
The further load at 8 s came at the same point of the curtailment in all three runs. It is probably the notices to the connected sites, but that was not traced.

**Wrong guesses.** That the late decisions followed the election directly, that the new leader's cache was cold, and that the restarted replica's catch-up delayed the leader.

**Fix.** After its latest 131,072 rows, the replay that starts with a term yields to the growth of the open revocations, down to 64 rows in a tick instead of 512.
Its gateways have the older rows already. The replay to a gateway that connects keeps its pace.

With it, three runs had no late decision. They had two floods of listings before the curtailment, which the runs above lacked.

| Other option | Result |
| --- | --- |
| Update a replayed record in place, and skip the HTTP cursors if there are none | 3.6 µs instead of 4.4 for a replayed record, and no gain for a new one. Dropped |
| The curtailment yields (considered) | The line stays overloaded for longer |
| The gateway's set in a kernel (considered) | It would remove the cost, but replaces the whole registry |

**Test.** `tests/reservations/test_replay_pace.py`.

**Cost.** During such a curtailment, the replay takes up to eight times as long. Until its end, a scan of `GET /v1/revocations` returns the known revocations but cannot finish.
A gateway that was still loading its set when the leader crashed gets the older revocations at that pace too.

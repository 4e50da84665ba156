# A region that had detected its rollback booked another line above a lost limit

`rollback_halts_one_stream`, found by an independent tester (a model). North lowered north-south to 100 MW while south was down, and was rolled back. East revealed that, but 300 MW to south were accepted.

- **Cause.** Only that peer's stream halted, although its positions proved that this region's own log had lost entries.
- **Fix, from cluster version 5.** All streams halt, also those of regions added later. Only the region's own forced recovery restarts them.
- **Cost.** Every shift through the region stops until then. A compromised replica of another region can cause that with a false position.
- **Test.** `tests/reservations/test_rebuilding.py::test_rollback_that_one_peer_reveals_stops_shifts_on_every_line`

## A change that no peer has

If no peer had received the change or seen a later term, every disk and process equals that of a plain restart without the change. That must accept the shift, so no rule can refuse it after the rollback. Only the earlier answer can change.

- **Fix, from cluster version 5.** A limit, closure or quota is `applied` only once the reachable peers, and at least one, have committed its marker. After 0.45 s one is enough. Without any by then, or once none is reachable, the answer is `pending` with no intervals.
- **A wrong guess.** We had assumed that a cut-off region could then apply no limit. But only the answer waits: the change commits, refuses shifts and curtails at once.
- **A regression.** The first version waited 2 s even if no peer was reachable. An independent tester (a model) closed 24 intervals at once in a cut-off region: 20 calls failed, and 4 closures never took effect. Waiting calls filled the operator's 8 slots in the gateway, and the client closed the link when an attempt timed out. The wait now ends with the last reachable peer, and before a client's shortest attempt (0.7 s by default).
- **Options only considered.** An error instead of `pending` would stop a command before its second direction. Waiting for every region would withhold `applied` everywhere while any one is down.
- **Cost.** The answer waits for a commit in the other regions and their next frame: 30 changes on a local cluster of two regions, on a loaded machine, took 38 ms at the median and at most 55 ms. A region that is cut off from all others answers at once, but never `applied`.
- **Tests.** `tests/reservations/simulation/test_change_receipts.py`.
- **Still open.** A rollback loses a change that was answered `pending`, which `line show` lists like any other (`test_rollback_of_a_change_that_reached_no_peer_stops_shifts`). It loses an `applied` one undetected while every peer that has it is unreachable, and one that missed it is back (`test_rollback_of_a_change_that_only_an_unreachable_peer_has_stops_shifts`). Both are expected failures in `tests/reservations/test_rebuilding.py`. The second state also equals a plain restart, in which R18 requires the other routes to work.
- **Also open.** A command line of 0.3.0 explains that `pending` as a curtailment, even for a closure, which revokes nothing. An independent tester (a model) saw it. No fix was tried: that release knows no other status, and `applied` would bring back the undetected loss. Expected failure: `test_closure_does_not_read_as_a_curtailment_in_release_0_3_0`.

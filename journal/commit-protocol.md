# Commit protocol between regions

## Problem
A shift must be on disk at a majority in its source and its destination, must hold every line of its
route or none, and must get a final answer in 200 ms when a region is cut off.

## Options
The first three were considered on paper only, and their drawbacks come from the initial plan.

| Option | Verdict |
| --- | --- |
| One global log | One leader or one region's outage stops everybody |
| One log per region pair | Elections cross the wide-area network; transit needs a second protocol |
| Escrow | Refuses requests that fit |
| Prepare before the hold commits | Measured in `early-prepare.md`: 1 to 2 ms faster, and unsafe |
| **One log per region, two-phase commit coordinated by the source's state machine** | Built |

## Decisions inside the chosen design
- **One function moves capacity.** `set_status` subtracts a row's old share of the ledger and adds
  its new share. No transition releases capacity itself, so a repeated or late message cannot
  release twice: it finds a row whose share is already 0.
- **Hints enter the log as one byte per request.** The initial plan has the leader write remote free
  capacity into the entry. That is 4 KiB for each direction ten times a second, on every disk. The
  leader instead writes a bit for each candidate route that appears to have room, and apply combines
  it with the exact state of the first line.
- **A hint never refuses.** Refusing at the source on a hint would answer transit refusals in one
  commit instead of a round trip. But a site that cancels and rebooks at once would get `capacity`
  from a hint up to 100 ms old, and `capacity` promises confirmed bookings. Considered only.
- **The leader nominates, apply decides.** Timeouts, curtailment and resends need an iteration over
  shifts. Replicas seal at different moments, so their tables have different orders, and iterating
  inside apply would diverge. The leader puts keys in the log, and apply re-checks each.
- **One waiter for each shift.** A row has room for one gateway tag. A second asker takes it over
  and the first is told to repeat. A list of waiters would need allocation in the kernel, and
  broadcasting answers to all gateways would multiply their work by their number.
- **A no vote stores nothing.** Streams deliver exactly once, so the participant needs no record.
- **Regression is checked in the log.** A deposed leader can see a peer's acknowledgement that is
  ahead of its own stale state, and would raise a false alarm. It cannot commit, so the checks on
  sequence numbers and the running hash run in apply.
- **Followers get coalesced copies.** Sending each chunk to three replicas triples the TLS writes on
  the latency path. The peer's leader gets it at once, and followers once in each 10 ms tick, and not
  at all above 100,000 messages a second, where a new leader asks again instead. Later the copies
  were [limited to a silent leader](replica-loop.md).

## Forced recovery
After a majority of disks is lost, the region may have forgotten decisions that sites have heard.
Both sides of each stream resend their records. Three cases were found by reasoning while writing
it, and each has a test in `tests/reservations/test_rebuilding.py`:

1. Refusing new requests with `line_closed` during the rebuild records a refusal for an ID that may
   have been accepted in the lost log. They are `rejected` instead, which records nothing.
2. A shift that is undecided everywhere may have been answered `accepted` just before the loss.
   Timing it out would free capacity that its site is using. It is revoked and stays booked until
   the site acknowledges.
3. The source may already have counted a vote that the recovered region lost. It could then accept on
   the remaining vote after it had resent the shift as a prepare, and the booking would be missing.
   Resending a prepare therefore clears that region's vote.

Superseded by [protected outcomes](protected-outcomes.md) for timeouts and cancellations, which now await another region.

# When a site may use a model

Superseded in part by [a site's time from two of three clocks](site-time.md).

## The problem

A site must never use a model more than 3 rounds old, nor a lower version than before. It may be cut off, suspended, restarted from an old disk, or have its clock set back, in any combination. The initial plan's rule: take the highest round that the wall clock, the boot-time clock and signed announcements imply, and after a start wait for a confirmation over a nonce. The options below were reasoned through, not measured; the chosen one runs under 30 seeds of random faults in `tests/site/test_freshness.py`.

## The nonce alone does not keep the order

A site uses version 9, restarts from a disk that holds version 8, and gets a confirmation of round 10. Version 8 is fresh, and lower. So the announcement also signs the latest version, and the first one after a start sets a floor. An operator that has itself just started announces no version until it has read one from the aggregators, and that confirms nothing.

The first version trusted the operator's view. If a site with an old disk and its operator both restarted, and the operator read from a deposed aggregator leader, the floor was too low. A test now reproduces that. The options were reasoned through:

| Option | Flaw |
| --- | --- |
| A linearizable first read | Stops a deposed leader, but aggregators are untrusted and can present any older certified model |
| The operator stores the highest version that it served | Its disk can be old too |
| Ten operators attest their latest version | No site starts while five operators are down |
| **Announce no version until a model is as recent as the operator's start round** | Relies on the operator's clock. A site that starts soon after its operator, in a round that has no model yet, uses its local policy until the next one |

No model exists before its round, so nothing served before the start can be higher. The linearizable read is kept as well: a lower version now takes an old disk at the site, a restart of the operator with a clock in an earlier round, and a dishonest aggregator, all at once.

Later, other operators' [restart attestations](round-protocol.md) got the highest round whose model their signer may have certified: its record's, or its own start round, since its disk may be old too.
A certificate's signers include an honest one of any nine others, so the ninth lowest value bounds every earlier model, and the operator announces a model of that round at once.
The rule above remained as an alternative, until it [confirmed a lower version](bugs/sites/slow-clocks-confirm-lower-version.md).

## How long to remember a high time

| Option | Flaw |
| --- | --- |
| Remember nothing | A stale model returns when the clocks are set back |
| Remember the highest time for ever | One bad time step puts the site on its local policy until somebody restarts it; at the operator, all 643 sites. A fast oscillator does the same in months |
| Forget at each new model | A site that was cut off accepts a stale download if both clocks went back meanwhile |
| **Keep the maximum since the previous model but one** | A clock that was far ahead costs two models |

All three sources become one number, Unix time less boot time, so there is one maximum.

## Delay

Counting the signed time from when the answer arrives lets a delayed answer make a model look younger. Counting from when the nonce was sent errs on the safe side. But a request that waits in a paused operator's socket then overestimates by the whole pause, and the maximum remembers it. So the operator signs how long it held the request, and the site discards an answer whose remaining transit time exceeds a quarter of a round.

## Shifts have the same old-disk problem

A stored acceptance may have been revoked and acknowledged since, and is then not pushed again. After a start, every stored shift runs at home until a lookup confirms it. A request is saved as abandoned before it is sent, so a crash or a lost answer ends in a cancellation instead of a booking that nobody uses.

The first draft fixed an interval's load and then asked for shifts. After a refusal, load that had been placed there for a cheap remote price would have run at an expensive home price. The site now negotiates first, and decides 15 s early to leave time for it.

## Details for maintainers

**A model's age.** It is at most 3 rounds by the latest of the three clocks. It may be at most one round ahead. After a restart, the operator must first
  confirm the current round.

# The load generator's cost

## Problem
A generator cost about as much as a gateway, so it saturated first, and its queueing counted as latency.
The aim was half of a gateway's cost. In a profile, half of the time was in the interpreter, 30% in Linux
and 11% in OpenSSL.

## Options
**No figure here is from a quiet machine.** The load average was 50 to 100 on 32 cores, which slows
every process and makes a starved one batch its work. The variants ran at the same time, against a
stand-in gateway that answers after 30 ms, with 6,000 single requests a second from 1,500 sites.

| Variant | µs of CPU for each request, three runs |
| --- | --- |
| Before: a wake-up for each send and each answer, everything through `SiteSession` | 117, 101, 92 |
| Polling every 0.5 ms and timers in slots of 1 ms, with every request passed through the new driver to its session | 138, 104, 98 |
| The same, and the usual request bypasses its session (chosen) | 106, 90, 85 |

- Polling showed no gain alone. A starved process already wakes rarely, so this needs a quiet machine.
- In the chosen variant, `send`, `recv` and the two TLS calls had 57% of the samples, and no other function
  over 6%. On loopback, `send` also runs the receiver's TCP code. That bounds any further gain in Python.
- Batches of 500 cost 1.36 µs a request against 1.42 before, and 0.79 in a later run of the new code alone.
- The first version handed every request to its session after 80 ms. On a real cluster with a median of
  116 ms it gained nothing (131 µs against 129). Receipts now defer the handover, for up to 0.5 s. The
  next pair of runs gave 89 against 94 µs, while the gateways of 107a49e used 175.
- Huge pages for the heap gave 58 against 62 µs in one run, which is within the noise. Not adopted.
- A Numba kernel for each poll was only considered. A poll has two to six single requests, and each needs
  its socket calls from Python anyway. Frames of several answers use NumPy.

## Why the rules still exist once
`SiteSession.get_direct_link` says where a request may go without the session. `adopt_frames` takes over
a request as soon as a rule could apply to it: its answer is no decision, its connection may be silent, or
the session prefers another. A copy of the rules over arrays, only considered, would drift from the client.

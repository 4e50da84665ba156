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

## Under overload
In a burst of single requests the generators fell seconds behind and never recovered, so the runs said nothing about the servers.
These runs had two regions, 3,000 sites and four generators on ten cores of a busy machine, whose speed varied by a factor of two.
Each is one run, and shows only large effects. "32 cores" is the default topology on a machine that ran nothing else.

| Cause | Change | Timely a second in the burst, and after it; lag p99 |
| --- | --- | --- |
| A paused site sent everything through its Python session, and one rejection handed over all of its requests | Kernels apply the session's pause and encode the frames. Only the rejected request is handed over | 160,000 from 40,000: 5,400 and 1,200, 5.8 s before; 41,900 and 37,800, 81 ms after |
| A generator paid one write for each request. It could offer no more than the servers took, so nothing was rejected, no site paused, and the backlog grew | The overdue frames of a site share a write, as they would in a real site's socket | Before, with three generators at 175,000: 2,900 and 250, 4 s. After, with four at 140,000: 61,400 and 33,800, 207 ms. The loads differ; [overload.md](overload.md) has 32 cores |
| 300,000 a second started 36 generators for 13 cores | At most one for each core | Not measured alone |
| The schedule replaces shifts that were rejected. With one `unknown` copy, no answer to such a request is final | It ends once its shift can no longer be recorded | Runs with elections no longer wait 60 s, and check their line totals |

**Wrong guess:** the first cause seemed to be the only one. With it removed, 32 cores still gave 9,000 a second of 400,000.

`generator_lag_p99_ms` read 35 to 500 ms in healthy runs because it was computed a second time after the untimed lookups,
which the client library's process sends late. It now covers timed requests only, and read 1.6 ms at 25,000 a second.

**The aim of half of a gateway's cost is missed.** At 200,000 a second on 32 cores, the generators used 7.6 cores and the gateways 8.1.
Both make the same system and TLS calls for each request, and those are most of the cost. A generator in C (considered) would make them too.
[Single requests](single-requests.md#roofline) has their limit.

## Where the client's rules are
`SiteSession.get_direct_link` says where a request may go without the session, and its `Throttle` until when it is paused.
The session takes over a request as soon as another rule could apply: its answer is no decision, its connection may be silent, or
the session prefers another. Only the comparison with the pause exists twice, and a test runs both on the same cases. A copy of all
rules over arrays, only considered, would drift from the client. The backoff of `--careless-operators` exists only in the kernels.

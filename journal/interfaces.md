# The time of the clients, HTTP and the commands

**Problem.** The gateway, the client's session and the importer changed after release 0.2.0, and no
benchmark covered a listing, a lookup or a command with a large result.

**Method.** Two 8-core AMD EPYC virtual machines with Python 3.11, each holding a whole cluster and
its client. Versions alternate, and each value is one run. The hosts withheld CPU time, and the same
code varied by up to a factor of 1.8 between runs, so small differences mean nothing.

## Against release 0.2.0

`python benchmarks/interface_times.py`: three regions, random powers and windows, routes of one or
two lines. Every request was accepted, and the row counts were equal in all runs. Times are in ms.

| Call | 0.2.0 | ca2a520 |
| --- | --- | --- |
| `Client`, one request | 4.2, 6.8, 6.9 | 5.1, 4.5, 6.1 |
| `Client`, batch of 100 | 6.9, 9.9, 9.6 | 8.0, 6.5, 8.3 |
| `Client`, batch of 10,000 | 106, 146, 145 | 161, 156, 183 |
| `Client`, batch of 100,000 | 1,087, 1,327, 1,433 | 1,772, 1,607, 1,755 |
| `AsyncClient`, batch of 100,000 | 860, 1,305, 1,252 | 1,572, 1,641, 1,629 |
| `AsyncClient`, 1,000 concurrent single requests | 39, 81, 90 | 90, 84, 106 |
| The same, 10,000 | 891, 1,564, 1,567 | 1,273, 1,696, 1,632 |
| `list_shifts` of 133,200 | 808, 842, 935 | 957, 901, 830 |
| HTTP, one request | 4.4, 7.3, 6.0 | 5.0, 6.1, 5.9 |
| HTTP, batch of 1,000 | 19, 22, 23 | 20, 20, 24 |
| HTTP, lookup | 2.1, 2.2, 2.5 | 2.1, 2.3, 2.3 |
| HTTP, all pages of 133,200 shifts | 1,680, 1,891, 2,044 | 1,409, 2,150, 2,128 |
| `cerise --version` | 108, 163, 150 | 113, 153, 139 |
| `cerise shift request` | 174, 196, 221 | 196, 221, 217 |
| `cerise line list` | 181, 200, 222 | 146, 206, 225 |
| `cerise shift list` of 133,200 | 4,142, 5,494, 5,642 | 1,954, 2,873, 2,680 |
| The same as JSON | 2,908, 3,237, 3,237 | 1,355, 1,505, 1,648 |
| `cerise events`, 50,000 | 2,422, 2,715, 2,650 | 691, 1,305, 1,243 |
| `cerise shift export` of 370,000 as CSV | 1,453, 1,615, 1,678 | 1,460, 1,802, 1,852 |

## The header search of the importer

A CSV file with a column for each site took twice as long as in 0.2.0. The header search tries four
separators. With a wrong one each line is a single cell, which passes for a title, so a profile showed
8,085 calls of `mask_title` on whole lines. Rows of one cell cannot be the header, and are now skipped
before any masking.

| `benchmarks/history_import.py --layout wide.csv`, s | 0.2.0 | Before | After |
| --- | --- | --- | --- |
| 100 sites | 2.1, 2.5, 2.0 | 4.3, 4.2, 4.8 | 2.6, 2.4, 2.8 |
| 1,000 sites | 14.3, 16.4, 14.6 | 28.9, 35.2, 33.9 | 13.2, 12.8, 17.0 |
| 5,000 sites, on the other machine | 102 | | 102 |

At 100 sites and before the change, Parquet and NEM12 were level with 0.2.0. CSV with a row for each
reading took 4.5, 4.6 and 4.0 s against 4.0, 3.7 and 3.7, and was not measured again.

## Large listings on the command line

`cerise shift list` took six times as long as the call behind it, in both versions.

- When `asyncio.run` of Python 3.11 restores the SIGINT handler, it builds the `repr` of its task, and
  so of the whole listing. The result now leaves the task through a list.
- Text rows formatted the same few times again and again. `format_moment` now has a cache.

| Command, s | Before | No `repr` | Cache | Both |
| --- | --- | --- | --- | --- |
| `shift list`, 100,000 | 5.0, 4.0, 4.5 | 3.6, 3.1, 3.5 | 3.6, 3.3, 3.2 | 1.9, 2.2, 2.3 |
| The same as JSON | 2.2, 2.5, 2.5 | 1.5, 1.2, 1.3 | 2.8, 2.6, 2.7 | 1.3, 1.4, 1.4 |
| `events`, 50,000 | 2.2, 3.5, 2.2 | 2.1, 2.2, 1.5 | 2.5, 2.4, 1.9 | 1.5, 1.2, 1.4 |

The rows were identical in all four. A first comparison showed no gain from the first change: it ran
as a background job, which ignores SIGINT, and asyncio then installs no handler.

## Concurrent single requests

10,000 concurrent calls of `request_shift` cost twice as much each as 1,000, and ten times as much as a
batch. `gc.callbacks` put two thirds of the client's time in garbage collection: each call in progress held
the closures, lists and tables that split a batch. A single request now goes straight to its channel.

| Alternating runs on four cores of a loaded machine, s | Before | After |
| --- | --- | --- |
| 1,000 concurrent | 0.17, 0.22, 0.18 | 0.10, 0.09, 0.09 |
| 10,000 concurrent | 2.33, 2.87, 1.91 | 0.98, 1.25, 1.08 |
| Garbage collection in those | 1.50, 1.86, 1.24 | 0.33, 0.46, 0.38 |

Joining concurrent requests in one frame was only considered: they would share a timeout and an admission.

## Not fixed

- **Large batches take about 30% longer than in 0.2.0.** The guess was the new session, and it was
  wrong: on the same servers the old and new clients were level in eight pairs, and no request was
  sent twice. For 100,000 requests the nine replicas use 4.4 to 5.7 CPU seconds, against 2.8 to 4.7
  (six calls each), and the gateway less than before. The replicas were not profiled.
- **HTTP throughput** (`cerise bench http`, before these changes). Single requests a second were
  11,100, 11,100 and 12,600 against 15,600, 12,700 and 12,400 for 0.2.0. On the other machine they were
  11,700, 11,000, 11,000 and 10,400 against 10,300, 11,800, 10,100 and 12,400, so a loss is not
  established. The profile is flat. Batches of 500 gave 80,000, 73,000 and 79,000 against 79,000,
  75,000 and 75,000.
- **HTTP on the site protocol's listener,** which reads and decrypts in a kernel, gave 8,840, 8,290 and 8,720
  requests for a second of the gateway's CPU time, against 8,770, 9,040 and 9,000 (four cores of a loaded
  machine). Responses were still written in Python. A profile has 46% in the interpreter, with no function
  above 6%, 20% in the kernel and 18% in TLS.
- **A client's batch** takes 14 µs of its own CPU time for each request, most of it to encode and
  decode. On four loaded cores, 100,000 took 2.0 s with 0.2.0 and with 4e65400 (one run each).
- **An export** imports NumPy and Arrow, which makes the smallest one take 0.5 s. Where pandas is
  installed, as in these runs, Arrow imports it too.

## With the engine
One run of `benchmarks/interface_times.py` on four cores of a busy machine. Most calls were level with the table above or faster: one request took 3.2 ms,
a batch of 100,000 took 0.8 s, and 10,000 concurrent requests 0.5 s. The worst was HTTP's list of 133,200 shifts, at 5.5 s against 0.5 s for the client.

**Each HTTP page of 1,000 shifts fetched a leader's whole page,** of up to 98,304 rows, and dropped the rest. `ListShifts` now has a `limit`.
Four lists took 6.8, 6.4, 8.8 and 7.0 s before, and 3.3, 3.1, 3.2 and 3.3 s after. The leader still selects and sorts all of the site's unsealed shifts for each page.
Keeping the rest of a page in the gateway was only considered: the next page could then show a shift that its caller has since cancelled.

| CPU time of a single request, µs | 1 at a time | 32 | 1,000 |
| --- | --- | --- | --- |
| `AsyncClient` | 490, 550 | 81, 87 | 48, 43 |
| `Client`, on as many threads | 590 to 1,150 | 220 to 310 | |

So a lone request costs wake-ups and cache misses, and the client's own code takes under 50 µs. Its profile is flat, and `send` is the largest entry.

**Not kept: a lighter handoff to `Client`'s thread.** With a bare lock instead of a future, 32 threads took 188, 201 and 233 µs against 220, 239 and 295, alternately.
With one wake-up for all waiting calls too, they took 163, 184 and 196. A lone call gained nothing measurable. The prototype ignored cancellation, and a signal
between queuing a call and waking the loop would have stopped every caller. A program that needs more has `request_shifts`.

A command's 280 ms are 220 ms of imports, of which the largest is `cryptography.x509` (33 ms), for the gateway's key proof.

# Design review

A review by a model, not an audit. The packages were written in parallel, so I expected repeated logic, leftovers and uneven names. I
read `reservations/`, the gateway's and the client's request path and the manual in full. For the
other packages I read an outline of every module, and the functions that looked alike. A detector of
repeated lines found 95 pairs, 89 of them by shape alone (option lists and struct fields); the real
repetitions below came from the outline. Vulture found two unused members in `src`.

## Bugs
| Bug | How it was found | Fix |
| --- | --- | --- |
| Every replica crashed at its first write under conda-forge's Python 3.14, which is built for an old C library and has neither `os.RWF_DSYNC` nor flags in `pwritev` | `make demo` in a fresh clone | The ring uses the kernel's constant. The thread calls `fdatasync` where the flag is missing |
| `make test` stopped in mypy, for one cause on 3.11 and another on 3.14 | Fresh clones | Annotations |
| Cached kernels survived a change to `codes.py`, `records.py` or `config/topology.py`. Numba freezes constants into machine code, so an upgrade could have run with old limits | Reading `jit.py` | The stamp covers the modules that kernel files import directly. `tests/test_jit.py` |
| A site daemon without `apply_command` acknowledged a revocation once it had written a file, so the line counted as free while the load could still run | A caveat in the manual | A site with movable load must have the command |
| At 10,000 line changes within a week a control room could no longer lower a limit. Five directions rated every 5 minutes reach that | Reading `validation.py` | Above 5,000, changes that have decided no interval for 21 hours are dropped |
| The interruption tests hung when `make test` ran as a background job, which inherits an ignored SIGINT | The run on two cores | `conftest.py` restores the handler |

One failure on 3.14 looked like a gateway bug: a bystander's connection was reset when a client that
never reads was dropped. The socket was still established. Python had left `0x80000068` (ECONNRESET)
in the thread's OpenSSL error queue and reported it on the next socket, and clearing the queue made
the read succeed. The test now floods from its own thread, with the same assertions. Servers and the
client use memory buffers, which put no system error in that queue. The load generator uses
`SSLSocket`, so on 3.14 it may count a spurious disconnect after a real one; I have not observed it.

## Logic that stood twice
| Was | Is |
| --- | --- |
| Two plain HTTP listeners, each cast to a TLS stream, and two classes named `TlsStream` | `transport/streams.py` states the contract, and `http/plain.py` serves both |
| Rejections built by the leader and by the gateway | `records.create_answers` |
| Two readers of versioned JSON, the shared one inside `config/alliance.py` | `versioning.py` |
| Cancel-and-wait in four functions, and asyncio helpers inside `rounds` that four other packages imported | `concurrency.py` |
| Two vectorized UUID formatters | `export.format_shift_ids` |
| Two coroutine polling helpers, and two runners of shell examples, in tests | `tests/support` |
| Two tables of token roles that disagreed, and two of the training guarantees | One each |

## Left as it is
- `bench/faults` has its own record layouts, site connection and disk reader. A checker that shares
  the servers' code would share their mistakes.
- The two TLS streams stay. One serves tens of thousands of small connections from its own poller,
  the other large frames between nodes (`gateway-event-loop.md`, `transport.md`).
- Privacy noise and the ciphertext samplers each wrap AES-CTR in two lines. `learning` and `crypto`
  must not import each other.
- The rule for when a rejection settles a resent request stands in the gateway for arrays and in the
  client for one answer. Change them together.
- Three benchmarks each poll for a first model, with different conditions.

## Caveats that remain
- A forced recovery loses the limit changes in the lost part of the log, and the region books against
  the older limits until they are repeated. The procedure now has that step. Closing every line of
  the region until its owner reopens it would be safer; I only considered it. It was built later
  (`lost-limits.md`).
- Sites trust a replaced gateway's certificate until it expires, because they check the authority
  and the name, not the manifest's key.

## The manual
Every `sh` and `python` block runs as a test, except on the measurement, demo and dashboard pages,
whose commands and options are only checked to exist. Links, anchors and the pages that code comments
name are checked too.

## Runs from fresh clones
On a shared 32-core machine whose load average was 30 to 255, so the times are upper bounds.

| Run | Result |
| --- | --- |
| `make demo`, Python 3.11 and 3.14 | Five promises held. 197 s with the installation, and 90 s without |
| `make test`, 3.11, two cores | 26.6 min, against a goal of 10. Only link checks failed, for pages not yet written. The examples that start all 49 nodes took 4.3 min, and the fault runs 3.2 |
| `make test`, 3.14, five processes | 6.3 min, with one failure |

In that failure, `test_round_publishes_after_an_operator_is_killed[store]`, the round published and an
operator then exited without a traceback while the test restarted the others. Probably it reached the
step at which it kills itself after `restore_nodes` had found it alive. The test now waits for
that operator to be dead before it restores the nodes. The cause was inferred and not reproduced.

## Second review
It covered the changes since the first, which had had no review: the catch-up window, earlier
timeouts and `cancelling` answers, unconfirmed lines, key revocation (which removes the second caveat
above), confidential prices and the detection of copied meters. I also read the request path and the
largest files again.

### Bugs
Each was found by reading, and has a test that failed before the fix.

| Bug | Fix |
| --- | --- |
| `force-recover --confirm` stopped with an authorization error if a replica of another region had been replaced since the backup. The step that fetches a newer manifest failed on the key that only the newer manifest lists | That replica is skipped |
| For ever after a forced recovery, a site could turn its finished shifts into revoked ones by acknowledging them. Cancelling a finished shift is refused | An acknowledgement ends only a shift whose window has not passed |
| `data remove` never deleted a meter's name and shape windows, although the manual limits that to 56 days. Old readings were then refused as a copy of a series that no longer existed | They are deleted with the fingerprints |

### Changed tests
| Test | As strict as before? |
| --- | --- |
| The dispatcher's `cancelling` test | Stricter. It bounds the answer to 140-160 ms, and still covers one that is stored until the deadline |
| `SIMULATION_OPTIONS` | No. Its window of 2,048 bytes cut snapshot downloads from four chunks to one, while aggregators still use four. In the 84 Raft seeds no chunk waited for an earlier one. Now 36 of them use the aggregators' window, and a chunk waits in 28 steps |
| The recovery seeds | Yes. The checks of answers are unchanged, and limits are checked too. In 30 seeds, shifts ended accepted / cancelled / revoked 1,009 / 540 / 19 times before, and 867 / 735 / 516 times after |

### Design
The detector of repeated lines found 83 pairs in `src`, 78 by shape alone. The identical ones that I
opened are signatures and option lists. Vulture's findings are callbacks, serialized fields and
documented functions. A search for parameters that no caller passes found three; two in `bench` are
removed, and `quorum` of `Roster.verify_certificate` remains.

| Declined | Reason |
| --- | --- |
| Lift the catch-up window while the follower is needed for a majority | The region then commits nothing until the transfer ends, so the window protects no request and prolongs the outage. Only considered: it needs a measurement on separate machines |
| Let an acknowledgement end only shifts from before the recovery | The state does not hold the recovery's log time, and the site may cancel such a shift anyway |
| Check whether a gateway knows the MANIFEST frame | No released gateway lacks it |
| One queue for the dispatcher's two deadlines | The earlier one would need an index into a deque, which is no simpler |
| One class for `AllianceView` and `ManifestTracker` | The first is shared by a process's sites and imports `rounds` and `learning`. The second belongs to one client. They share about four lines |
| Call `get_record_size` in `take_records` | It would add a call for each entry sent or applied |

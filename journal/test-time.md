# The time of `make test` on two cores

The goal was about 10 minutes, without removing a test or changing a fault test's settings. It was
missed: a fresh clone went from 28 to under 15 minutes.

Every figure is from two pinned cores of a 32-core virtual machine whose other work was not kept off
them (load average mostly 45 to 90). Each is one run unless a range is given. CPU time is the sum
over the run's processes, sampled five times a second, and is steadier than wall time.

| `make test` in a fresh clone, Python 3.11 | Before pytest | pytest | CPU time | Result |
| --- | --- | --- | --- | --- |
| Before | 146 s | 1,528 s | 2,430 s | The README's example failed with `refused (timeout)` |
| After, in one test process | 93 s | 1,275 s | 1,756 s | Passed. Its last third ran at a load average above 100 |
| After, in two | 96 s | 785 s | 1,434 s | Passed |
| The same with 58 newer tests | 91 s | 929 s | 1,720 s | Passed, partly under that load |

## Where the time went

The guess was clusters started once per test, but most were already shared. A replica spent 1.35 s
on imports and on loading cached kernels, and the suite starts about 250 replicas and more other
nodes. Nodes that are up then take CPU time from those that are still starting. The documentation's
examples start the default alliance five times, and took 432 s.

## Kept

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| No garbage collection during imports | CPU time to load a replica | 1.34 to 1.39 s | 1.13 s |
| Cached kernels load without Numba's compiler | The same | 1.13 s | 0.83 s |
| Both | `cerise cluster start`, 49 nodes, three runs in rotating order | 97 to 134 s | 64 to 73 s |
| Forking each role's nodes from one process | The same | 64 to 73 s | 18 to 28 s |
| That process also imports the trainer | The demo's test | 36 s | 30 s |
| All four | The documentation's examples | 432 s | 135 s |
| Lock files, and bytecode compiled in parallel | Installation | 82 s | 55 to 67 s |
| Lint beside kernel compilation, which runs without garbage collection | From installation to pytest | 64 s | 29 to 38 s |
| A second worker for the tests without a cluster | See the first table, which overstates the gain | | |

Skipping Numba's `refresh` gained little at first. A cached kernel names the module of each function
that it used, and `numba.np.arraymath` imports SciPy's BLAS. One `np.any` and one `sum` became
loops, and a test now keeps that import out. The new sum was bit-identical on 1,000 random arrays.

Nodes are forked only when there are more than two for each core, so the default alliance on 32
cores starts as it did when it was measured. A single restarted node is never forked, and neither
are the fault runner's, whose hooks read each interpreter's arguments. The first launcher crashed
after forking, and the clusters worked anyway: uvloop made the shared standard input non-blocking,
and the launcher's read failed. Two tests that read the logs found it.

## Not kept

| Trial | Result |
| --- | --- |
| Lowering a training node's priority after its imports instead of before | Cluster start 54 to 45 s without forking, but the short fault run 96 to 107 s |
| `cerise init` writing `heartbeat_ms = 100` on few cores | The idle alliance still used 1.5 cores, so Raft's heartbeats are not the main idle cost |
| Keeping structlog from importing `rich` | 0.05 s a process, but only by falsifying `sys.modules` |

## What remains

An idle leader takes about 9% of a core, and a follower or gateway 3%. The untested suspects are the
20 ms heartbeats between regions, the 5 and 10 ms ticks and each connection's keepalive. They set
failover times, so they were left alone. While they stay, the README's example nearly fills two
cores, and its request can still time out there. The two fault runs take 150 s.

## A second attempt: 5%

Fresh clones on the same two cores, at a load average of 20 to 32. The goal is still missed.

| `make test` | Tests | Total | pytest | Result |
| --- | --- | --- | --- | --- |
| Before | 1,793 | 866 s | 794 s | Passed |
| After | 1,834 | 820 s | 728 s | The README's example failed with `refused (timeout)` |
| After, again | 1,834 | 821 s | 737 s | Passed |

The first run left 200 of 1,700 core-seconds idle, mostly after the second worker had finished, so
no order of the tests could have gone below 750 s. These were kept, and measured only together:

- Cluster tests that mostly wait run first, beside the second worker.
- Gateway tests with their own cluster run before the package's shared one starts.
- Three modules share one training cluster, and the site examples share one alliance (55 to 36 s).
- The workers and the training nodes' fork server call `gc.freeze`.

Starting the training nodes before the replicas was not kept. It took `cluster start` from 19.5 and
13.6 s to 17.7 and 12.9 s, and made load shifts wait for training.

The idle default alliance uses 1.5 cores: 0.58 in six leaders, 0.48 in followers, 0.28 in gateways
and 0.2 in training nodes. Profiles of the tests without a cluster show no single large cost.

Profiles of idle nodes are flat too; the largest item, the gateways' tick, is about 0.1 cores. On two
cores of a quiet machine, 107 requests in the 4 s after six starts were all accepted, in 8 to 94 ms, so
the README's refusal needs other load. Training at nice 19 instead of 10 gave 11 to 162 ms.

## Python 3.15

- The pinned NumPy and SciPy had no wheels, and pip was still compiling after five minutes. The
  locks now have newer versions from Python 3.12 on.
- `dm-tree` has no wheel either. `dp-accounting` requires it but imports it only in a test. A
  constraints file cannot omit a dependency, so the Makefile installs lock files with `--no-deps`.
- NumPy 2.5's types failed mypy on one line, and SciPy 1.18's `kstest` failed with `args`.
- Hypothesis drew other examples and found a bug: with a value of 3e289 and a norm bound of 1e-30,
  the clipping factor passed through a subnormal number, and the update ended one step over its bound.

## Tests that depended on chance

A release was refused because a planted bug went unnoticed once in CI. The tests that use processes,
sockets or the real clock were then searched for sleeps and timeouts, and most were read. They were
also run while a script stopped all of their processes, or one, for 0.3 to 3 s about every 6 to 15 s,
on three cores shared with other work (load average up to 71). Each ran once, after the changes below,
so most rows come from reading and have no failure rate.

| Dependence | How it was found | Change |
| --- | --- | --- |
| Many tests expected `accepted` within the default 150 ms | The README's and the command line's examples had failed | Test topologies and the examples' `cerise init` get a 9 s prepare timeout and a 10 s deadline |
| A node's status is empty after 1 s, and tests index it | Reading | 8 s in the test process |
| Planted bugs showed only if the load, the fault and a timer lined up | CI, and one local failure | Marker files switch each bug on, or report that it was reached. The test waits for the shifts that it needs |
| Two 4 s runs had to overlap | Reading | One run spans the other |
| The client's retries had timeouts of 0.1 to 0.7 s, and the listener's test one of 0.3 s | Reading | Their clock advances only while the event loop is idle |
| The site's tests had 2 s for each answer | Reading | 30 s, except in the tests of outages |
| The rolling upgrade's window could move 36 hours when an interval ended | Reading | It takes the second window |
| An export after a forced recovery could still show `cancelling` | Failed twice with the long timeouts | The test waits for the release |
| The demo could end before a site had used a model | Failed under the pauses | The demo waits for that, up to 60 s |

The long deadline had a cost that was not foreseen. A leader notices a silent follower after 24
heartbeats, which became 6 s, and the test of a restart beside a silent replica failed under the pauses:
the leader stopped without fencing it, and could not rejoin. That test keeps the default timers, as do
the test of crashes under load and the client's. The suite's time was not measured again.

Only considered: retrying a refused request in each test, which would hide a wrong refusal.

The benchmark's sites forgot their acknowledgements only after a forced recovery had ended, but a new
leader pushes each open revocation when it starts. They now forget them before it starts. This too
comes from reading. One run with four forced recoveries then had no violation, but the old order was
not shown to fail.

The three tests of planted bugs also passed with pauses of 5 to 10 s: that of the attestations twice,
and the others once.

Hypothesis is derandomized everywhere, and ports come from one locked cursor. These limits remain:

| Test | Fails after a stall of about |
| --- | --- |
| Token renewal, with a lifetime of 6 s | 3 s |
| `site run` in a subprocess, `--timeout 2s`, and the upgrade from a release | 1.5 to 2 s, during one request |
| Commands and clients with the default timeout | 4 to 5 s, during one request |
| The benchmark's shards | 15 s for both to start |

## The boundary of an interval
The battery test of the site API allowed for one decided interval. In the last 15 s of an interval there are two, so it failed in one run of twenty.
It now counts them, and passed on both sides of a real boundary. The other tests of the site daemon, and most of the gateway's, were then started under
`libfaketime` 6 s and 19 s before midnight. Only one failed, which compares the clock with a file's time that was not shifted. This finds only what
happens early in a file.

## What the long deadline broke
- Two fuzz tests waited for it, and took 330 s each instead of 1 s.
- A key revocation test asks a random gateway, one of which is stopped. That wait now outlasted a connection, and 4 of 9 runs failed.
  With the default deadline, 25 of 25 passed.

The test of falling back required a decision in the one round with age 3, but a decision can take longer than its 2 s round. It now checks the age at
every fallback instead.

On two cores of a busy machine the suite took 41 minutes, 11 of them in those fuzz tests, and only the key revocation test failed.

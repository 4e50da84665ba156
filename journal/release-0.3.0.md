# Checking release 0.3.0 as a user

A model that wrote none of the code upgraded both earlier releases, installed this one, and compared the
changed tests with those of 0.2.0. The machine had 32 cores and a load average of 40 to 70, so no time here is a
performance figure.

## Upgrades

`tests/compatibility/test_upgrade.py` has two regions, insecure encryption and no site, revocation or backup.
These trials added them. Releases 0.1.0 (a90dcbf) and 0.2.0 (107a49e) were each installed in an environment of their own.
The six-region clusters had secure encryption, a small model, 15 s rounds and slow Raft timers.

| Trial | Result |
| --- | --- |
| Each release writes 49 nodes, with accepted, cancelled and unacknowledged revoked shifts, a closure, a quota, a meter and models. Then the steps of `docs/upgrading.md` | Shifts, lines, exports, summaries, events and series are equal, through the old and the new command line. The exception is that 0.1.0 showed revoked power as booked, which 0.2.0 fixed. No JSON field is missing, training goes on, and the spent budget continues |
| A token that the old release revoked | Still refused |
| The old site daemon books from the new servers, and is then upgraded | It keeps its shift and its job, and takes a new token and secret without a restart |
| The examples in the old manual's user pages, with the old and with the new package, without `policy evaluate` | All run, but for the old `policy budget`: it reads the operator's converted ledger, and says to upgrade |
| Options of every command, members of `cerise.client`, metric names and labels | Since 0.2.0, only `cerise_stream_backlog_count` is gone, as the changelog says |
| Going back to the copy | Both releases start, and publish a model |
| The deployment of 0.2.0 on 16 loopback hosts with default settings, upgraded, then `member apply` | All 23 nodes are `current`, and the manifest has the new timers |
| There, each old client books 1,200 shifts, and a limit revokes 1,000 | Each acknowledges all 1,000 |
| There, a region loses every disk, and is recovered from a backup that 0.2.0 wrote | The summary has all 2,402 shifts |
| `token revoke --site` for a token of 0.2.0 | The token is refused |

The first, fourth and fifth trials were repeated after the large rename (cb1631a). No test would have noticed a renamed
name of an earlier manual, so `test_documented_names.py` now imports them. The PyTorch example was not run: it is
the same file as in 0.2.0, and that test checks its imports.

Two statements were wrong. The upgrade steps told every existing alliance to run `cerise policy opt-in`, which
refuses one that 0.1.0 created; that one has a budget for each block and needs none. The example in `docs/rounds.md`
imports `safetensors`, which `make install` does not install.

## Installation

| Trial | Result |
| --- | --- |
| `make demo` in a fresh clone, on two cores that other processes also used | All five promises held, in 283 s. The p99 was 15 s |
| The demo with compiled kernels, on two other shared cores | 184 s, and a p99 of 1.8 s for acceptances. Four promises held. The fifth was not exercised, because models were over 3 rounds apart and no site used one |
| The demo from a wheel, and from a `git+file://` URL, outside the checkout on four cores | All five promises held, in 212 s and 185 s |
| The README's quick start on two shared cores | **The first run's request was refused with `timeout`.** In three more starts, 12 of 12 requests were accepted, as with 0.2.0 in alternation. The cause was not established |

Compilation took 107 s where the demo announced half a minute, so the message was changed. The quick start left
private keys in `grid/`, which Git did not ignore. `make test` was not run in this check.

## Tests changed since 0.2.0

| Change | Judgement |
| --- | --- |
| The admission test reported 60,000 decisions instead of 20,000 | **Weaker.** The rate is now measured over twice the target latency, so the equivalent is 40,000. That is restored; 38,000 fails |
| A planted acceptance without votes could also be caught by a settlement message | **Weaker,** and no longer needed. The earlier pattern is restored |
| Both cases of the lost meter's test expect one ledger entry | Stricter for privacy, but **it had lost its control case.** It now confirms the meter and expects a second entry |
| `cancelling` waits until the deadline | As strict, for a deliberate change: no response at 180 ms, and all at 190 ms |
| The test of unreleased cancellations has a fixed job delay | As strict. It fails with a limit of 1, 3 or 2,048, and without the wait for releases |
| The token renewal test compares the next interval's setpoint with that interval's shifts | Right: it had compared two different intervals. It no longer checks the running interval |
| The stored history's summary has two more columns | Stricter |
| The letter case test uses three meters in one month | Stricter: with different months, another rule would have flagged the name |
| The slow election's disks take 35 ms instead of 30 | As strict. It still requires a response later than the deadline, and no refusal |
| Three planted bugs are found by scripts instead of random seeds | As strict for the invariants. They no longer show that the random runs reach those states |
| The exit threads' test is deleted | So is their code |
| A planned stop may take until 1 s of silence, not 0.1 s | A looser limit, for a [deliberate change](healthy-majority.md) that the changelog names |
| The feed and replacement checks excuse an acceptance that a forced recovery lost | Looser, but only for the loss that 0.2.0 already documented: in the recovered source, at most 1 s before the fault, and stored without its acceptance |
| Two final checks are reordered | Both still run |
| The planted lost writes also let exports ignore inherited holds | As strict, by reading: that only lifts the refusal of an export. A real run that loses votes for good fails after 900 s with a timeout, and names no violation |
| In `bench faults`, `retry-storm` and `mass-curtailment` exclude each other | **Less coverage,** and left: they could overlap in 0.2.0 |

The other changed limits and seeds in the Raft, clock, reservation, round and site tests were read, and follow
documented changes of behaviour.

## The tests and the quick start on two quiet cores
Each test directory but `dashboard` ran on its own virtual machine, confined to two cores, in 2,050 s together. Those machines
had no Git history, which the upgrade tests need. Two files lacked `hypothesis` there and one test `matplotlib`. Everything else passed.

The quick start ran 20 times on two cores. Of 38 requests, all were accepted. One start failed with `Address already in use`:
that machine's ephemeral ports began at 16,384, and `cerise init` assumes Linux's default of 32,768. This is not fixed.

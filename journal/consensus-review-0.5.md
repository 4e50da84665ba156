# A review of the consensus and trust rules of 0.5

A reviewer, a model that had written none of this code, read what the [earlier checks](independent-checks-0.5.md) had left, at eeb989f6. It ran only the simulator and unit tests.

## Findings

| Finding | Evidence | State at eeb989f6 |
| --- | --- | --- |
| **Five members can elect two leaders in one term.** See below | Reproduced in the simulator | Fixed, with a test |
| **One stolen gateway key and one outdated gateway get a client's token,** with two or three regions. The stolen key's own reply counts toward "most regions". The other can be an honest gateway that missed the revocation and reaches no majority of its replicas. Before, that took an outdated majority of a region's replicas | Reproduced on `KeyTrust`, without connections | Open. [The fallback was deleted](key-proofs.md) afterwards |
| A region's last reply replaced its earlier ones. So the stolen key could erase the later revision that an honest gateway of its region had reported | Reproduced on `KeyTrust` | Fixed: one reply is kept for each key |
| A standby's gateway counts for the region that it follows, but runs in another. With three regions, the keys of one data center can thus be "most regions" | Only reasoned | Open |
| While a promoted standby serves without its region's replicas, `token revoke` cannot confirm, although that region's gateways could renew their leases only elsewhere | Only reasoned | It reports the failure, so no answer is wrong |

Not counting the key in question (only considered) would close the second. It would also end the fallback for two regions, and require all of three.

### Two leaders in one term
D and E are fenced, A leads, and C has announced its stop. B is cut off, and D returns.

1. `_end_fence` counts the votes of A, C and D as a majority, although it then fences C. A wins term 2 without B, and D stores its first entry.
2. A and C lose their disks, which is a minority.
3. B still relies on both fences, and wins term 2 with their votes.

D then has another entry than B at the same index and term, and no append detects that. With the check for a second leader removed, the checker reports that D applies another entry than its peers.
That entry admits and fences members, so D could later rely on fences that do not exist, and prove an incomplete log (only reasoned). Three members are not affected: there the stopping member's vote elects by the fence's rule.

The fix counts the majority without the stopping member. That costs no availability, because the winner's commits needed B anyway. With it, the tests of fences, absences, planned stops and fault cases pass,
and so do 100 seeds of `fencing-five` from 9700000. A first version also excluded that vote with three members, which masked the mutation of `run_isolated_leader_outlives_the_fence`. The fix was narrowed, and that test is unchanged.

## Read without a finding

| Rule | Why it holds |
| --- | --- |
| Two fences prove a log; a resumption beside a fence | Every commit needs the three others, and a vote that names no fence ends the voter's reliance |
| An overdue `Rejoin`, a stalled voter, a stopping member's campaign | They only start elections or give up a proof. Votes in memory count only if all members vote |
| Leases from the standby's region | The command needs a majority in every region, and its last check covers both regions of each awaited gateway |
| Forked logs | Nothing beyond the limit in [standby.md](standby.md) |
| The sender thread | Every return from `run_phases` and every flush first takes the connections back, and so does the handler of an exception. The thread touches no frame queue, and sends only frames that the step had queued before |
| Answers that a busy gateway holds | A revocation can overtake an acceptance, as it could over a site's second connection. The protocol tells sites to ignore that acceptance, and `EndingTracker` does |
| dfb72afc | An unverified acknowledgement confirms nothing until its hash matches, or a later one covers it |
| 509195e0 | The successor needs the retired process's last entry, and so all that it could still commit |
| 07d75065 | Endings apply until the whole batch returns. After an exception or an ending, replaced shifts go to `on_revocation` |
| 5721fa16 | Both encodings of `KeyContext` use `to_record` |

## Changed tests and checkers, since 4fc6f81b

| Change | As strict? |
| --- | --- |
| `test_open_bugs.py`: a fenced member beside a hung disk | Stricter: four cases, and a commit afterwards |
| `test_open_bugs.py`: a crash beside a recently silent member | **No.** The expected failure required a rejoin without a command. Its replacement requires that the status names `node resume`, and that this works. The behavior is not fixed: it moved from the known issues to [the manual](../docs/replication.md#recovery-after-a-start) |
| `test_clock_correction.py` | **No.** Training now resumes only after an administrator sets `round_offset_days`, and the clocks are half a day ahead instead of one. It adds checks of the advice |
| `test_distribution.py` | Yes for the server, with a negative case. The test itself calls `limit_earlier_versions`, so it does not cover the operator's call |
| `test_fault_cases.py` | Yes. The assertions are the same, and the case with three members now recovers, which `test_absence.py` checks |
| `planted_bugs.py` | Yes. Each mutation removes the same rule, and `mutate_function` fails unless its text occurs once |
| `test_planned_stop.py`, `test_vote_timeouts.py`, `test_second_restart.py` | Stricter: an expected failure must pass, three more seeds, one more assertion |
| `test_durability.py` | Yes. It only adds a wait for the clock offset's file |
| `fencing_scenario.py`, `test_delivery.py` | The same for three members; a renamed method |
| `test_batch_server.py` | Yes. The same 2,000 messages, in larger batches |
| `_run_seeds` | Yes for safety: the 35 seeds still run, and any violation fails. Rare events may now take up to 105 seeds |
| `replacement_checks.py` | Weaker only without a final listing and with unresolved requests, where the record cannot decide |

## Not checked
- No real processes ran. The sender thread was only read, without a race detector, and the compiled apply and delivery stages were not read for other uses of the connections.
- Fences during a growth or a move of five members, and the Raft kernels' own handling of a standby's appends.
- How a recovery chooses between a standby and other copies, and whether HTTP clients are told that a revocation can overtake an acceptance.
- Of the changed tests, only those of Raft's fences, absences, planned stops and fault cases were run.

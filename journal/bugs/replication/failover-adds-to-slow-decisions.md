# A silent leader makes slow decisions late

KR37, recorded by a developer (a model) in [earlier measurements](../../failover-budget.md). A limit, which several writes in flight have moved.

- **Real run.** Real processes had two regions at 1,000 requests a second for 10 s, on four cores that other work also used. Two runs without the trigger had no late request of 10,000, and an acceptance p99 of 89 and 121 ms. With `--fault pause-machine` none was late either, and the slowest took 184 ms. The rated load was not run.
- **Cause.** A failover adds its election timeout and commits to whatever a decision takes. In the simulator, with the mean write at 15 ms, the slowest decision went from 184 to 218 ms. At 10 ms it went from 120 to 177.
- **Without the wait for the commit record,** writes of 12 ms give 134 and 191 ms, and those of 15 ms give 170 and 244 ms, in one simulated run each.
- **With several writes in flight.** The slowest decision in ms, over eight simulated seeds. Each write takes half to twice the stated time.

  | Write | In flight | No fault | Silent leader |
  | --- | --- | --- | --- |
  | 12 ms | 1 | 130-141 | 177-221 |
  | 12 ms | 32 | 98-101 | 163-174 |
  | 15 ms | 1 | 154-180 | 220-244 |
  | 15 ms | 32 | 112-119 | 181-207 |
  | 25 ms | 32 | 169-265 | 236-281 |

- **Why it stays.** Until the timeout ends, a run in which the leader has died and one in which it is about to send look the same to every follower. In the first they must elect, and a
  decision under way then waits for that timeout, a vote, the term's first entry and its own entry again. A decision that is within that time of the deadline without a fault therefore misses it.
  A shorter timeout narrows this margin, and makes more stalls cost the same. For the same reason a stall longer than the timeout causes an election.
- **Safest behaviour.** Elect, decide late but correctly, and let the site treat the shift as `unknown` meanwhile.
- **Not tried.** A leader whose processor is slow still does not hand over, because it [looks like overload](../../starved-leader.md).
- **Tests.** `tests/reservations/simulation/test_leader_stalls.py`: stalls of 5 to 400 ms make no decision late, writes of 12 ms stay timely across a failover, and with slower ones it adds no more than the above.

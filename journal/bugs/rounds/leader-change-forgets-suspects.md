# A silent holder and changes of leader prevented every key

Suspected from reading, and reproduced by a developer (a model) with the product's relay and key managers under simulated time. One operator polled but never joined an attempt, and no leader lasted for two phase timeouts. No key was generated.
A dead operator does not have this effect, because only those that poll become holders.

**Cause.** Failures were counted in the leader's memory, and an exclusion needs two. A leader that lasted less than one timeout recorded none.

**Fix.** From cluster version 7, a relay's replies list its suspects: those with a failure, and the last four holders or fewer once a phase has used a sixth of its timeout. Operators repeat the latest list in their polls until the epoch has its key.
A new relay excludes from its first attempt those that five operators report, unless no quorum would remain. It lists them in turn, so deviating holders gain nothing by taking turns.
The relay already chooses the holders, so a false list gives it no new power over a key, and four deviating operators cannot add a name.

Only considered: entries in the round log for failures. They need a new command and snapshot field, and miss a leader that ends before its timeout.

**Tests.** `tests/rounds/keys/test_slow_holders.py`.

**Cost and limits.** One more field in a poll and its reply. An honest suspect misses one key after a change of leader, and causes the next one 30 s later.
A leader must last 5 s into a stalled phase, and the next one for a whole attempt. A holder that delays each phase by less than 5 s is no suspect.

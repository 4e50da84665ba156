# A starved load generator made correct servers fail the checks

| Symptom | Cause | Fix |
| --- | --- | --- |
| `hold_left` after a run in which requests were retried for over 5 s | A generator that is behind sends a site's overdue messages at one time, and hands them to the session as one frame. A frame has one timeout, which its first record chose. So an acknowledgement behind a reservation was given up as `overloaded`, and the servers rightly kept the hold | Acknowledgements get a frame of their own |
| `replaced_by_nothing`, `replaced_shift_kept` | The run ended while requests were open. A site had read the old shift's revocation and not the replacement's acceptance, or the reverse | See below |
| `IndexError` in a generator that was stopped for seconds | Its overdue messages exceeded the ring of 1,048,576 open ones | They wait for room |

Only a run with an `unresolved_count` and without an audit of the disks is excused, and only this far:

- A replacement that was sent and has no final response may have been accepted. One that was refused or rejected may not.
- A replaced shift counts as kept only if a request that was due after the replacement's acceptance found it `accepted`.

An overloaded run without time to drain had 43 and 3 such violations. Two runs that stopped the generators for 12 s had none, because they drained.

# What a node assumes about its machine

## The kernel cache
After an upgrade on a full disk, an edited kernel returned its old result. Numba writes the index first, and
the index then names the previous release's data file. Replicas would have diverged.

| Option | Verdict |
| --- | --- |
| A cache directory for each source hash (considered) | Fixes this case. A truncated file still stops the start, and two signatures can still swap files |
| No cache (considered) | Tens of seconds at each start |
| One file for each signature, with a checksum over its name and code (built) | No index, so no order of writes. Any bad file is a miss |

The name hashes the transitive imports. The earlier stamp covered only direct ones.

## Logs
A write to a full pipe blocked the event loop. `O_NONBLOCK` (considered) is shared with the other holders of
the pipe and does nothing for a hanging disk, so a thread writes from a bounded queue. The cost: SIGKILL can
lose the last few lines.

## Names
The resolver waits 5 s for a silent DNS server, and a connection attempt had 1 s including the lookup. A
longer timeout would slow every reconnection. Lookups now outlive attempts, the last addresses stay in use
meanwhile, and the addresses of a name are raced 50 ms apart.

## PID 1
The kernel applies no default signal action to PID 1, so SIGALRM did nothing. A Python handler needs the main
thread, which may be what hangs. `faulthandler`'s watchdog needs neither.

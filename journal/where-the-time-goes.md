# Where the time goes

The main job at full size: 25,000 requests a second from 9,000 sites for 15 minutes, on 18 servers and 4 load machines
(c3c64802, one disturbed run). [Separate machines](separate-machines-0.5.0.md) has the method.

| Measure | Typical | Slowest 1% | Limit, and how it was counted |
| --- | --- | --- | --- |
| Acceptance | 48 ms | 124 ms | 41 ms: 30 between regions, 2 to the gateway, 2 to the leader, and three commits of 2.3 |
| `benchmarks/floor.py` on the same machines | 46.5 ms | 84 ms | |
| Commit, mean of a region | 2.3 to 4.0 ms | | 2.3 ms: a round trip of 2 and a write |
| Until a peer acknowledges, mean of a region | 35.6 to 35.9 ms | | 32.3 ms |
| A server's cores: user; system and interrupts; disk wait; idle; withheld by the host | 7%; 22%; 3%; 57%; 10% | | |
| The busiest leader's loop: running; waiting for a core; waiting for events | 40%; 15%; 45% | | |
| Why the last were last | | 84% of the late requests were sent while a load machine had lost over one of its four cores, and 15% while a server had lost over two | |

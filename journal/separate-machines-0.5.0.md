# The compiled data plane on separate machines

## The question
On one 32-core machine, two runs of 310 s with a paused machine had no late decision (4fc6f81b). That machine
cannot answer three things, because its servers share idle cores, one disk and a loopback network, and its load
generators cannot send ten times the load for minutes:

1. Does an aged store keep the deadline for 15 minutes when a replica and a gateway share 4 cores, and does a successor carry the load there? The smallest cluster is the 18 servers of a real alliance, and 4 machines for the load.
2. Do 30 servers carry 250,000 requests a second from 90,000 sites for 10 minutes, and what fills first?
3. Which machines does five times the load need?

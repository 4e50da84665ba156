# The check of the promises for 0.6.0

## The question for separate machines

The log, the Raft group's handovers and the recovery have changed since 0.5.0. A killed process keeps its page cache, so no run on one machine shows whether every acceptance is synced.
Do all answers stay true at 25,000 requests a second through real power losses of a region's majority, a whole region and every server, and does the alliance then serve again without a command?

The smallest cluster that answers it has one machine for each of the 18 replicas, so that a majority can lose power alone, and enough load machines for the rated load.

# Bookable power by route

## Problem
`line list` shows lines. A trader had to compute routes, shares and interfaces from it, and to poll leaders to learn when capacity freed up.

## Design
A leader already has a hint of every line and interface, at most 100 ms old, with each operator's allowance and the tightest site shares. A gateway fetches those bytes at most
once a second, and only while someone asks. It computes each (destination, operator) once, and encodes each event once for all subscribers with the same previous state.

| Option, only considered | Why not |
| --- | --- |
| The client combines the listings of all regions | Each question would reach every leader, and listings have no usage by operator |
| The leader computes the answers | Its work would grow with operators and destinations, on the request path |
| The leader encodes its arrays for the gateway | 4.7 million values for 127 lines and 32 operators. Keeping each hint's size lets it copy the received bytes |
| Exact figures, or whole tables in each event | On a busy route every interval changes every second: about 40 kB for each subscriber |
| Waking all subscribers after each fetch | One long pause of the gateway's shifts. Each has its own timer, with a random phase |

Sinks have no hints, and a region can have 4,096. So the client asks the destination for that one sink, which is a call to its leader, and HTTP has no `sink` parameter.

## Measurements
`benchmarks/capacity_streams.py` on three cores of a busy machine, with one gateway and 14 operators. A site changed up to 20 windows a second.

| Subscribers | Events a second | MB/s | Gateway's cores | Leader's cores |
| --- | --- | --- | --- | --- |
| 0, two runs | 0 | 0 | 0.018, 0.016 | 0.064, 0.062 |
| 750, two runs | 675, 692 | 4.6, 6.2 | 0.139, 0.126 | 0.065, 0.057 |
| 9,000, one run | 7,754 | 34 | 0.618 | 0.058 |

750 is one gateway's part of 9,000 sites. The effect on the latency of shifts at the rated load is not measured.

`test_shown_power_is_accepted_and_one_more_kilowatt_is_refused` compares the figures with real decisions, under shares, quotas, closures, caps and a weighted interface.
On a very busy line, hints are exact only for the tightest allowances, and [lower bounds](bugs/shifts/hints-omit-operator-share.md) for the others.

# Sites: partial grants, alternatives and replacements

## Problem

A site that wanted to move 40 MW over lines with 39 MW free was refused and ran everything at home. A
shift that had started was also never given back, even after its job was withdrawn.

## Choices

| Kind of request | Use |
| --- | --- |
| Partial grant | Every request accepts 2% or more. The site plans again for the rest |
| Alternative destinations | Only regions that keep nine tenths of the saving. The source prefers the most power to the order of the list, so naming every cheaper region (considered) could trade 39 MW in the best one for 40 MW in a poor one |
| Replacement | To shrink a shift that the plan no longer fills. More power is a second shift, which risks nothing |
| Flexible start | Not used. The source takes the earliest start that fits, whereas the planner knows each hour's price |
| Listing | Not used at first, because other shifts under a site's token may belong to its owner's scripts. That left [orphans after a lost disk](site-bookings.md) |

The first version treated any refusal as one of all the named regions. A test with a closed line two
hops away then left all load at home: the source had not yet heard of the closure, and had tried only
the first region. Only `capacity` speaks for every choice.

## Result

`benchmarks/site_congestion.py`: 140 generated sites of 400 MW on the default six regions, three
simulated days, one run each. Half of the sites can move load. The saving is that of all sites.

| Version | Moved, GWh | Saving, thousand EUR |
| --- | --- | --- |
| Release 0.1.0 | 54.6, 31.6, 19.8 | 8,182, 12,220, 8,894 |
| The new forecasts and planner, all-or-nothing requests | 58.4, 37.1, 29.6 | 8,233, 12,348, 8,975 |
| With partial grants and alternatives | 62.2, 39.5, 31.6 | 8,235, 12,348, 8,991 |

In all, 26% more load moves and the saving rises by 1.0%. The new requests alone move 7% more and
save 0.06%, far less than expected. The likely reason is that 70 sites with 200 MW requests already
fill lines whose limits are round numbers, so that only remainders are left. The single site of the
problem gains nearly everything.

## Details for maintainers

**Reading `jobs.toml`.** `jobs.toml` is read whenever it changes; if it does not parse, the earlier jobs stay, also across a restart.
If the daemon's user owns the file, the daemon waits up to 30 s for a writer to close it; a decision that is due meanwhile uses the earlier jobs, and its setpoints are revised afterwards, also with `--once`. Otherwise, rename a complete file into place.

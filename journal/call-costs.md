# Calls that cost in proportion to their output

## The problem

On a store of 100 million shifts, `line list` timed out, `line attest --all-sites` took seconds and `sink export` 18 s. Listings of 127 lines deposed leaders. The aim was that a call at 200 million
shifts costs at most 1.5 times as much as at 20 million unless its output grows, that a retry never starts a long scan again, and that no call delays a decision.

## The sites that hold a curtailed line

| Option | Result |
| --- | --- |
| A count for each site and counter in the ledger (considered) | Exact and constant, but it adds a hash table to the request path and a field to snapshots |
| Answer from the last scan (considered) | It can omit a site that the control room must call |
| **Check one sampled row of each site, route and flags** | Exact. Maintenance samples each `open` file once, and a listing looks up the current state of each sample |

If a sampled shift was released, the listing searches that site's rows for another, and keeps the result. Proving that a site has none reads all of its open rows, or those of its operator
for more than four sites. So while thousands of sites acknowledge over 10 million sealed revocations, each listing can still take seconds. That was not measured.

Every view of open shifts also skips the later groups that overlap no open group's IDs, or that are older than its revocations.

## Listings on the event loop

A thread cannot read the ledger and the audit trail while entries are applied, and a copy costs as much as the report. So a listing is a generator, and all listings together get 2 ms of each 10 ms tick.
Control rooms and sites take turns, and equal waiting calls share one report. The directions of a long listing are therefore of different moments within the call.

## A sink's export

A total has one price, and clients of 0.5.0 multiply it by the energy. A field for the amount (considered) would have needed a second form for them. Two totals, at the prices just below and above the mean, give any amount exactly.

## Measurements

Thread CPU seconds of the queries alone, in one process, on a machine with more runnable threads than cores. Runs of the same code differed by up to 40%, so only large ratios count. The stores have 7,602 interleaved
sites, 10% cancellations, 10% shifts into one sink and 20,000 open revocations. The checksums of the results were equal before and after. "Before" already has the two totals and the bounded last step.

| Query | 20 million, before | after | 200 million, before | after | Output |
| --- | --- | --- | --- | --- | --- |
| Line listing by a new leader | | 0.012 to 0.013 | | 0.012 to 0.018 | 7,000 sites |
| Search of `line attest --all-sites` | | 0.001 to 0.002 | | 0.001 | 1,400 shifts |
| Listing of a site without shifts | 0.007, 0.011 | 0.001 | 0.071 | 0.002 | Nothing |
| Listing of a busy site | 0.012, 0.017 | 0.012 | 0.14 | 0.17 | 2,662 and 14,163 shifts |
| A line's first million rows | 1.06, 1.27 | 0.98 | 1.34 | 1.13 | Equal |
| A line at one moment | 0.035, 0.050 | 0.037 | 0.48 | 0.50 | 72,102 and 721,924 shifts |
| `sink export` of a buyer | 0.19, 0.21 | 0.17 | 3.8 | 2.0 | 543 sites |
| `sink export` of the owner | 3.4, 4.8 | 3.2 | 43 | 32 | 7,602 sites |

| Change | Gain alone |
| --- | --- |
| A list of each unexpired file's sites | The idle site's row. It costs each replica 25 ns for each row of each new file, and 13 MB at 200 million. A restarted replica builds it again, 17 million rows after each snapshot |
| A page reads spanning `overlay` groups once its end is known | With 67 such files, a line's million rows took 1.5 s and then 1.1 s |
| Unpacking only rows with a sink, and steps of 131,072 rows | The two `sink export` rows. They were not measured apart |

## What stands in the way

- **`sink export` reads every shift of its period,** since no file has totals by site and sink. They would be far more numerous than those by operator and route. Of the 1.6 µs for each shift into the sink,
  38% is the scan, 25% the totals, and the rest sorting and conversion. Its pages are bounded, and a retry repeats only one.
- **A gateway keeps about 90 bytes for each unacknowledged revocation,** and a new leader sends them all again at 51,000 a second. Compressing pages (considered) fails, because insertions reach all pages at random.
  The fix is that a gateway holds only its connected sites' revocations, and asks the leader when a site connects, which needs new frames.

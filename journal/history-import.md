# History import

Superseded in part by [column mappings](column-mappings.md), which decide what a column is, and by [declared privacy IDs](privacy-ids.md).

All times are from a 32-core machine that was shared with other work. Repeats differed by up to a factor of 1.7 (12.6 s and 7.3 s for the same table, plain and compressed), so small differences below mean nothing.

## The problem

Operators bring files from six sources, in local time, with either decimal mark. A wrong hour or a factor of 1,000 trains the model on wrong data and raises no error. A year for 1,000 sites is 35 million readings, in any row order.

## The store

| Option | Result |
| --- | --- |
| A Parquet file per site (considered only) | An import of 1,000 sites is not atomic without a manifest and a lock of our own |
| SQLite, a row per reading (considered only) | 35 million inserts |
| **SQLite, a float64 array per series and 28 days** | One transaction per import, readers never blocked. SQLite took 0.3 s of a 2.0 s profile at 7 million readings |

A chunk's length gives its resolution. That was needed at once: AEMO went from 30 to 5 minutes, and European day-ahead prices from 60 to 15.

## Tables

Three facts are properties of the whole file: whether `03/04` is March, which 02:00 of October is the second, and the interval. Deciding them from the first batch fails for a wide file, whose first batch covers a week. So rows carry only an index into a table of distinct timestamp texts, readings go to a temporary file grouped by series, and times are resolved at the end. As a side effect, a long file of 35 million rows parses 35,040 timestamps, so the parser can be plain Python and accept many spellings.

The reader refuses instead of guessing: a time without a zone, one row for a repeated hour, `1.234` with no other evidence. Reading hourly rows followed by quarter hours as one series with gaps would have made the hourly energy four times too much power, so twelve equal steps count as a resolution.

## Libraries

| Format | Choice |
| --- | --- |
| CSV, Parquet, time zones | Arrow |
| NEM12 | nemreader 0.9.2 alone took 36.4 s and 2.0 GB for 200 sites, because it builds an object per reading. It also logs and skips a short 300 record, which loses a day silently. It now parses the 200 and 400 records and the dates, and NumPy takes the values: 2.8 to 5.3 s and 150 MB for the same file, including the store. A test compares the two. Its cost is a dependency on pandas |
| ENTSO-E, Green Button | defusedxml's streaming parser. entsoe-py (an API client) and greenbutton-objects (last released in 2024) were considered, not tried |

## What variants of the samples found

We ran about 340 variants of eight samples: other separators, titles, date and number spellings, and damage. None was misread silently. These were refused, or refused with a misleading message, and were fixed by kind:

- A row of units below the header was taken for the header.
- A quoted line break in the first rows broke the search for the header.
- One site name in two Unicode normal forms became two sites.
- A column whose cells all said `12.5 kWh` was classed as text. In a wide file it would have been dropped without a message. It is now an error that names the line.

One reference value did not match: a SimBench profile sums to 12,186.255 here and in `awk`, against a documented 12,186.67. The file is rounded to three decimals, which probably explains it.

## Ten times the size

We expected linear time. The first version took 215 s (wide CSV) and 150 s (Parquet) for 10,000 sites, 17 and 18 times its time for 1,000. The profile showed costs per series and batch, and both counts grow with the sites. CPU seconds on 30 days of 10,000 sites, one run after each change:

| Change, cumulative | Wide CSV | Parquet | NEM12, 200 sites |
| --- | --- | --- | --- |
| Before | 20.9 | 16.7 | 5.3 |
| CSV blocks grow with the column count | 15.2 | 15.7 | 4.2 |
| Series keys cached; one cast less | 13.9 | 13.5 | 4.6 |
| `pread` instead of a buffered seek and read | 15.8 | 11.3 | 2.8 |

The first change cannot affect Parquet or NEM12, so those cells show the noise. The full year then took 119 s and 121 s, and the wide file's peak memory rose from 502 to 782 MiB. The remaining excess could go only with larger batches, which we declined in order to keep memory bounded.

## Privacy

NEM12 gives one site several consumption channels. Stored as separate series, each would get its own privacy budget, so import adds them up.

## One meter under two names

Privacy blocks are keyed by the site's name, so a second import under another name doubled the budget of those readings, and the stated epsilon was false for them. The manual only warned about it.

| Option | Outcome |
| --- | --- |
| Compare with the stored chunks | Considered: every import would read every site's readings |
| Charge the copies once | Considered: blocks are staggered by name, so the copies' blocks do not align |
| **A hash per day and per 28-day chunk** | Chosen: 232 bytes and 0.09 ms per chunk. Only periods with at least 8 distinct hourly means count |

Of the days of 17 real homes, 99.8% qualify, and no two agree. Of 78 SimBench profiles, 75% of the days qualify. With day hashes alone, 12 sparse charger profiles had no day that did, so the chunk hash was added. It reported `APLS_0.5202` and `APLS_0.1014`, which looked like a false positive: the two columns have equal hourly means all year. Importing both needs `--allow-duplicates`.

Removing a series and importing it under another name can also use a live reading in two blocks, one after the other, so recent hashes outlive the series.

### Altered copies

Equal hashes missed the likelier accidents: kWh read as kW, a transformer ratio, another time zone, interval ends read as starts, a portal that rounds. Training normalises each window, so a scaled copy gives the same examples.

| Option | Outcome |
| --- | --- |
| Correlate all pairs at all lags | Considered: quadratic in the sites |
| Hash normalised values | Considered: rounding changes the hash, and a shift moves the day |
| One budget for all of an operator's meters | Considered: sound for any copy, but the initial plan's prototype learned nothing with it |
| **One bit an hour, compared in windows of 48** | Chosen: the bit says whether the load changed by more than on the day before. Two disjoint windows must agree at one lag |

We assumed that 96 equal bits could not be chance. The first version matched 43 pairs of SimBench profiles. Five are heat pump variants whose matching windows have a median correlation of 1.0000. The other 38 are high-voltage profiles, with correlations down to -0.06. Their bits come in long runs, so a window now needs a least number of transitions between 0 and 1:

| Least transitions, of 47 | 0 | 16 | 20 | **22** | 24 | 28 |
| --- | --- | --- | --- | --- | --- | --- |
| High-voltage pairs that match | 38 | 14 | 1 | **0** | 0 | 0 |
| SimBench chunks whose copy is detected | 75% | 75% | 67% | **55%** | 45% | 39% |
| The same for 17 real homes | 89% | 89% | 89% | **89%** | 89% | 85% |

The threshold was chosen on these profiles, so their zero is no independent test. A false match costs a refusal that names both series.

Importing a year of 1,000 sites from Parquet took 11.6, 10.2 and 10.2 s before, and 12.2, 14.5 and 13.9 s after, in alternating runs on the busy machine.

## Which readings are a load

Release 0.1.0 stored every numeric column with an energy unit as a site. Files in utilities' layouts gave,
with exit code 0, a 41 MW load from a cumulative register, and sites named `Export`, `EAN` and `Cost`.

| Option | Result |
| --- | --- |
| Store only headers on a list of consumption words (considered) | Breaks the documented table with one column for each site, whose headers are arbitrary |
| Leave out headers on a list of other words (considered) | Any word that the list lacks, such as Finnish `Tuotanto`, is a site again |
| Both, and refuse where they disagree (built) | A header made only of known words describes a quantity of one meter. Unknown headers beside it, or beside identifiers and costs, need `--series` |

Not solved: a table whose headers are all unknown words, read with `--unit`, is taken as one site for each
column. Nothing in such a file tells it from a table of sites.

Registers: "never decreases over 24 steps" missed one correction of 0.01, an idle charger and a single day.
Counting falls instead would refuse a sawtooth load. The rule now weighs the falls against the rises, and
needs fewer rises the smaller they are beside the level. None of the 693 sample load series is refused. A
register that resets every day is not recognized.

Time zones: Arrow reads the host's zone files and ignores the rule at the end of a slim file. Offsets now
come from `zoneinfo` on the `tzdata` package, once for each distinct quarter hour.

## Times, and values that only look like loads

Twelve synthetic files in utilities' layouts failed in release 0.2.0. Five stored wrong data with exit code 0, and seven were refused.

| Problem | Options | Choice |
| --- | --- | --- |
| A revision time was taken for the interval | A list of audit words alone misses other languages. Always requiring an option (considered) breaks every file with a start and an end | Rank the candidates: no audit word, not much coarser than another, a start, a stated zone. A tie between different dates is refused, and `--time-column` settles it |
| Hour numbers start at 0 or at 1 | Guessing from the first row (considered) shifts a partial day by an hour | The whole file decides: a 0 means clock times, and a day's last number means a count from midnight. Otherwise `--timestamps` is required. A day whose count does not fit its length is refused |
| An idle register is constant, like a flat load | A limit on the level or on the digits (considered) refuses a flat data centre or an estimated profile | Refuse it only beside a register that rises by less than a quarter of its level. With `--series`, the file is read again to look for one. A file with only the idle register is not recognized |
| Title rows between sections | Skipping every short row (considered) hides a truncated line, and joins two meters | Skip a row only if it repeats a line above the first header, apart from dates and small numbers |
| ENTSO-E calls a zone `Belgium`, `BZN\|BE` or by its code | One name in the readers (considered) would start a second series in every existing store | The readers keep their names. Import adds to the stored series of the same zone and auction |

The zone table and the File Library layout come from descriptions in public repositories, not from real exports.

Variants of eleven of these files and of two real exports found one silent error: a missing reading of one tariff register counted as 0. It is now a gap. They also found that hour numbers written as `7.0` were refused. Writing the hour rule showed that `01:00` to `24:00` had been read as interval starts, an hour late.

Not solved: a day of 25 hours whose extra hour is numbered 25 but lies after hour 2.

One variant ended with SIGABRT instead of exit code 2. After a malformed row, Arrow releases the Python stream on its own thread, which aborts if the interpreter is finalizing. On the busy machine 4 of 60 runs of `cerise data inspect` aborted. With an exit handler that waits for the release, 0 of 200 did. No test covers it, because a run takes a second and fails only by chance.

## Details for maintainers

**Tables that were added to version 2 of the history store.** The history store keeps version 2 with these additions. A missing table is created when it is needed.

| Table | Content |
| --- | --- |
| `registry` | One JSON document: each privacy ID with its former IDs, its series and whether it was declared new; the ledger keys of removed IDs; `may_have_rejoined`; and `site_capacity` |
| `unconfirmed`, `disjoint`, `indistinct`, `confirmed`, `ledger_names` | What release 0.4.0 reads instead. A load that is in neither of the first two is registered under its ledger name. Each write leaves 0.4.0 one series of each ID to train |
| `mappings` | One JSON column mapping for each header row. Release 0.4.0 ignores it |
| `trained_by` | The operator that has trained on the store |
| `shapes` | Also a window for each day that repeats the previous one |
| `reindexed` | The start of each 28-day period whose rows in `shapes` were all recomputed to add those windows |
| `fingerprints` | Also, under a site's name plus a line feed, the hashes of forwarded readings that the site has replaced |

**Registers, channels and regions.**

- Energy that only rises, apart from resets and rare wrong readings, is refused as a cumulative register, unless you pass `--allow-rising`.
  A load that rises through each day has the same values, so only you can tell. The answer is saved for that series and header row.
- A NEM12 interval is a gap, and listed as left out, unless every `E` channel of its NMI configuration has a value. A file without
  any data for one is refused, unless `--series` selects the channels. The files of one archive count as one file.
- An empty tariff register makes the sum a gap if it usually has a value beside the others, and counts as 0 if it never counts while
  another does. Other tables need `--empty-register zero` or `gap`. With `--replace`, it counts as 0 only if no row has two registers.
- A stored price keeps its region: another region needs another `--name`, or `data remove` first.

**Intervals, dates and zones.**

- A range, a column of ends or a resolution such as `PT15M` states a row's interval, and takes precedence over `--interval-minutes`.
  Otherwise the rows' spacing shows it, and a change of resolution takes 12 rows.
- Local times without an offset must be in time order, or its reverse, around the repeated autumn hour. Hour 25 must be beside hour 24.
- A range such as `10:00-10:15` gives its start, whatever the header says. A header that may name an end needs `--timestamps`.
- A date such as `25/03/14` or `25-Mar-14` needs `--date-order`, unless the file's other dates show that the year comes last.
- A header with summer time or two offsets, such as `GMT/BST`, needs `--timezone`. A plain header such as `start_utc` takes
  precedence over that option. Any other zone in the headers must agree with it.

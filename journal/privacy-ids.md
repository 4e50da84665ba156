# Declared privacy IDs

## Problem
Release 0.4.0 decided from readings whether a new name could be a known meter, in imports, uploads and rounds. That
was itself a leak: one site's readings decided whether others trained. With default settings, one closed site kept 200
later sites unconfirmed, which moved the sum of a day's released counts by 12.6 standard deviations where the
accounting assumes 0.08 (one run, from the initial plan). Twelve known bugs were this mechanism erring in one
direction or the other, and each earlier fix had added a rule.

## Options

| Option | Outcome |
| --- | --- |
| Tune the comparison further (considered) | Any outcome that depends on another site's readings changes the sensitivity. A meter that moves to an idle site looks like two meters |
| Register every name by default (considered) | A renamed meter gets a second budget without anyone's decision: epsilon 6.46 instead of 2.99 in the first year (initial plan) |
| **The administrator declares an ID** | Built. Tumult, OpenDP and Privacy on Beam also take it from the caller (initial plan) |

Comparison remains only in `data import`, `data confirm` and `data audit`, where it refuses a command and changes no
other series. A falsely declared copy, or two registered sites that exchange tokens, is no longer refused at upload.

## Decisions
- **Several series of one ID.** A round draws one of them, before and independently of the sample. Concatenating
  them (considered) is wrong for two meters of one customer, and averaging clipped gradients (considered) makes the
  work depend on the data.
- **IDs only merge.** Changing one series' ID moves every series that shares it. Otherwise the series that stays
  behind would go on under the old entry, and the meter would train twice in a round.
- **Every ID that a site has had gets its entry.** A first draft entered only the latest. A history backup from before
  the change, or a return to 0.4.0, then found no entry for the old ID and would have granted a new budget.
- **A ledger entry is reserved at registration,** in registration order. Whether a site has 30 days therefore never
  decides whether a later one fits.
- **`site_capacity` is in the store,** not in `[privacy]`. That table cannot change once training runs, and the
  migration must raise the capacity for one operator alone.
- **An identifier in a file does not always register,** unlike in the initial plan. A site that trains as `site-7` and
  is then imported under its MPAN would get a second budget without any declaration. So a new identifier registers
  by itself only while all other IDs are metering-point IDs. One customer number in ten has a valid check digit, so
  names count as identifiers only if most of a file's do.
- **`--register` has the guard of `data confirm`.** A monthly script passes it every time, so it cannot mean "this is
  new". It stores a doubtful meter and leaves it unconfirmed; `--new` registers it.
- **An all-digit ID of 11 characters is a MaLo.** Accepting an NMI's checksum too would pass one more wrong digit in nine.

## Migration, and going back
There is no migration step. The registry is one JSON row, and reading it adopts each load that 0.4.0 would train,
under its ledger name. Saving it rewrites 0.4.0's tables, so that this release would train one series of each ID and
no unregistered one. The same read therefore handles an old store, a restored backup, and confirmations and renames
after an operator went back. A one-time migration with a new format version (considered) would lock 0.4.0 out.

Two things remain under 0.4.0 after a return: it also trains a merged series that has an entry of its own, and it
compares new forwarded sites as before. A forwarded name with under 30 days has not been compared yet, and may be a
renumbered site, so the migration leaves it unregistered unless it was confirmed.

`tests/compatibility/test_privacy_upgrade.py` runs 0.4.0's own code before and after this release's.

## Second budgets that an audit found
Each of these gave a meter a new ledger entry although nobody had passed `--new`. Each has a test that failed.

| Sequence | Cause and fix |
| --- | --- |
| Wipe the disk, register another name, start the operator | The command saw no ledger. A round now applies the same guard when the ledger has keys that the registry never had |
| Remove a meter, and issue a token with another ID | `token issue` always declared its sites new. It now leaves doubtful ones unregistered |
| Assign a MaLo, remove the meter before the next round, import the MaLo | The old entry counted as a closed metering point, whose ID had no entry yet. It now counts only once that ID has one |
| Change the ID of a site that has no readings | The guard assumed that the budget moves, but the old ID was dropped. It is now dropped before the guard |
| Repeat that site's registration | It lost its former IDs. An unchanged ID now changes nothing |
| Add a company again under a new name, and import its metering-point IDs into an empty history | The first version had dropped 0.4.0's guard. A round now records in the registry that the operator may have rejoined, and every new ID then needs `--new`. A company that really is new pays for that too |
| Renumber a site less than 30 days before the upgrade | See the migration above |

Refusing registration while the ledger is marked as outdated (considered) misses an empty disk, which equals a new operator's.
`test_no_sequence_of_commands_and_lost_files_exceeds_a_budget` runs random sequences; it found the first row in 1 of 30 seeds.

## Merges in the ledger
Since every former ID has an entry, each looked like a known meter of its own once the registry had lost the merge. Assign a MaLo to `depot-7`, restore
an earlier history backup, and import a file with that MaLo: both series registered, and the meter was sampled twice in each round.
The random test had found this (seed 174), and had been narrowed to exclude it.

The ledger now links merged keys, and a round combines the sites whose keys are linked. The encrypted copy grows from 164 to 197 kB.
A wrong merge can no longer be undone once a round has recorded it, which costs training data but no privacy.
Entering only one ID (considered) brings back the second budget of an old backup, and equal first rounds (considered) say nothing, since sites start together.

The links are missing while the ledger is lost everywhere. If the registry was lost too, both former IDs registered, and each trained in the daily rounds.
The operator cannot tell those from two meters, but it knows that it cannot: it lacks a current ledger. So each round with one now copies its groups of IDs into the
registry, and without one only those groups train, and IDs declared with `--new`. The copy takes the write lock only if that is free, since a round must not wait for an import.
Trusting the entries of the local, outdated ledger instead (considered) needs no new state, but stops every site when only `ledger.json` is lost.
A backup from before two *training* IDs were merged brings back their two budgets. That meter already trained under two IDs, which the guarantee excludes.

## Without a ledger
An operator whose ledger was lost everywhere used to send only noise for ever. Daily rounds belong to every first
round's schedule, so its sites now train in those. A site that the lost ledger lacked would have trained uncharged,
which the initial plan did not cover. `privacy/daily-round` holds the first such round, and a ledger that returns
enters the site there. If that file is lost too, the site's reported epsilon omits those rounds, but its rounds in any
number of years from its true start stay within the documented table.

## `data remove`
With another connection open, SQLite does not checkpoint on close, so the log and the database kept the readings.
The command now truncates the log, and fails if a reader prevents that for 60 s.

## Details for maintainers

**Formats.** The ledger's `parent_by_site` links the keys of merged privacy IDs. Its encrypted copy has these links between the entries and the trailer, as 16,384 indexes of 16 bits.
Release 0.4.0 drops them, and the next upgrade restores those that the registry has.

`data/privacy/daily-round` holds, in decimal, the first round in which sites trained without a current ledger.

**Changed IDs, and when `--new` is needed.**

- **A change of ID keeps what was spent.** `data confirm NAME --id ID` moves the budget to the new ID, with every series that shares it.
  `data rename OLD NEW` moves readings and merges the two IDs. Merged IDs follow the earlier schedule, and the ledger keeps them merged for good.
- **A meter that may be a known one needs `--new`.** That applies to a new ID while the ledger has one without a series, as after `data remove`,
  or if it differs from another only in case or punctuation. `data confirm` then fails, and `data import` and `token issue` leave the meter unconfirmed.
  A new ID in a file also needs `--register`. Neither option is needed while all of the operator's IDs are metering-point IDs.
- **An operator that may have rejoined under a new name needs `--new` for every new ID.** That is one that was added to a running alliance, or that had
  no ledger entry when another had left. Its first round unregisters the other new IDs.

# Column mappings: the importer stores no guess

## Problem

Release 0.4.0 chose a table's loads from the words of its headers. Each fix of that misread other tables
([two broader rules](bugs/import/maximum-stored-instead-of-mean.md)), and four bugs stayed open: `Gamyba` (production) and `Meter 1 Min` became sites,
`Fisher-Price [kWh]` was left out, and an empty `technician` column renamed `depot` to `depot energy`. A wrong site also spends a privacy budget.

## Decision

A table is imported as it is only if it is a publisher's, has one column of readings, or has only headers of the closed vocabulary that leave one load
without a ranking. Anything else stores nothing until its mapping is accepted. The mapping is saved in the import's transaction, under the sorted headers.

Free text is proposed as a site. Its words only make the command ask, as for a single column that mentions generation, gas or money, or order the proposal.
Columns with the same free text, such as `Mill (day)`, `Mill (night)` and `Mill max`, are ranked as one meter's, like the headers of the vocabulary.

| Question | Chosen | Considered only |
| --- | --- | --- |
| Format | TOML, which the command prints, so the proposal is the file to correct | CSV: spreadsheets round 18-digit IDs, and it has no room for options |
| Are a plain table's options saved? | Only with `--accept-mapping`. `time,kWh` is the header of many suppliers, and one's time zone would apply to the next | Always saving |
| A changed header row | The saved mapping that shares most free-text series supplies its decisions. New columns, and a sum that lost a term, ask | Exact rows only: one new meter would undo 300 decisions |
| `data inspect` | Exits with 0, and shows the proposal with its series | Failing: it stores nothing, and is how a proposal is checked |
| `policy evaluate` | Accepts the proposal, since `--loads` and `--prices` say what the files hold | A mapping option for each file |
| The question on a terminal | Rolls back, asks, and imports again | Asking inside the import, which holds the write lock that forwarded readings need |
| An undecidable column | There is no such role, so every proposal can be accepted | Refusing `--accept-mapping` |

## Comparison with 0.4.0

Of 500 random tables with 1 to 4 of 20 headers, 0.4.0 imported 329. On the store that it wrote, the next file gave the same series for 232 and asked for a mapping for 97;
none gave other series. On an empty store 199 asked, and 6 differed, each by the fix of the empty text column.

## Two ramps

A load that rises through each day and a register that resets at midnight can have identical values (`tests/history/test_ambiguous_ramps.py` builds both).
No rule on values can separate them, and the register read as a load is many times too large, so the refusal stays. `--allow-rising` is saved for the
stored series and header row together: by header alone it would admit another meter's real register, and by name alone another export of the same meter.
`data remove` ends it.

## Check digits

The rules were compared with published implementations, not with the specifications themselves: MaLo with bo4e and BDEW's example as those quote it,
MPAN with Limejump's `mpan`, NMI with `nmicheck`, and EAN with GS1 Germany's calculator and other GS1 libraries. All four formulas agreed. Two patterns did not: a MaLo never
starts with 0, and an NMI may have no digit (`QAAAVZZZZZ`). Such an NMI is now valid after `NMI:` and in NEM12 files; bare, it is a word.

## Wrong guesses

- The initial plan expected 200 added and 55 deleted lines. The package grew by about 480: saved mappings must also survive added, dropped and reordered columns.
- The initial plan let `--register` accept a proposal, to save a flag. The manual's first command has that option, so `Gamyba` again became a site with a
  budget, unread, and a spent budget cannot be returned. Accepting only proposals without doubtful words would not help, since that word is unknown.
- Proposing by position and unit alone gave `Mill (day)` and `Mill (night)` two budgets, `PV roof` one, and `node_id` a price. 0.4.0 had none of these faults.
- Of 68 header rows in the style of utilities and exchanges, `Price,Volume` stored the traded volume as a load without asking, as in 0.4.0. Five plain
  exports asked because of a column such as `Voltage (V)` or `Estimated Cost Inc. Tax (p)`, which has no unit of a load and so could never be stored.
- A saved `--interval-minutes 15` applied to a later hourly file, and stored 6 kWh as 24 kW. A saved interval must now agree with the rows' spacing.
- The first version kept the catalog of mappings in the caller's `ReadOptions`, so one accepted read changed later ones. The reader now creates it.

## Details for maintainers

**Saved mappings.**

- The store saves the mapping with those options, so later files with that header row need no option. A mapping file replaces the decisions that it lists.
- A new column needs a decision, as does a sum that has lost one, and a spacing of rows that contradicts a saved interval. A column that names a stored series needs none.
- `--accept-mapping` also saves the options of a table that needs no mapping. `--series NAME` imports just those series, and needs no mapping.
- `inspect` opens no store, so it shows the proposal and its series, or those of `--mapping FILE`.

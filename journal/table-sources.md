# Table sources: a series remembers what its files said about their meter

Many utilities' exports have one header row for all meters. The meter and the direction are in a title, or in a column with a local name.
The importer ignored both, so it appended one meter to another. Each word that it learned fixed one export.

## Decision

The store keeps, for each series, the words of its titles and the values of its ignored columns (`learning/history/sources.py`).
A file that contradicts them needs a decision. No vocabulary is needed to see a contradiction.

| Question | Choice | Only considered |
| --- | --- | --- |
| What has the record? | The series. Tables without a mapping merged meters too | The mapping |
| When do titles differ? | Each has a word that the other lacks, after recognized dates and totals are masked, or only one names another quantity | Equal text: a new line in the title would ask |
| What confirms one series? | `--name`, because scripts pass `--accept-mapping` with every file | Either option |
| A column of one ID | Stays ignored, and is recorded | Naming the series by it: stored series would end |
| A status column | Is sometimes empty, or returns to an earlier value | A list of headers alone |
| A series of 0.5.0 | Adopts its next file, since nothing was recorded | Asking once for every series |
| Storage | Two new tables, which 0.5.0 ignores | New fields of a mapping, which 0.5.0 refuses |
| An unknown word in a lone header | Asks at the first import. 4 of 733 tests of the package needed an option or another header | Asking only with `--register`: a site's store has no registration |

## Cost

The old and the new importer each ran 736 imports: variants of seven small tables (other separators, titles, spellings and damage), as a first file and after a saved mapping,
and nine public files. Both accepted 592. One that was accepted now asks: the header `K Wh`, which was stored as the site `K` in Wh. One with an empty site column is now accepted.
No stored value changed. No sample had a site's name as its lone header: each such meter asks once.
An export with a new report number or meter total in each title needs `--name` with every file. These runs preceded the [stricter reading of numbers](bugs/import/numbered-title-merges-meters.md).

## Left open

- An unknown word for feed-in cannot be told from a name, so [each such title asks once](bugs/import/feed-in-export-is-load.md). A header or title that says consumption is believed.
- Beside a name column, other columns are not compared.

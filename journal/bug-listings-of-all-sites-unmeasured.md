# The listings of all sites were never measured

KT32, a possible stop found by a review of the journal and documents (a model). A measurement did not show it, and nothing was changed.

- **Concern.** A region runs one listing at a time for each operator, and rejects one that has waited 2 s. A site without a first listing requests nothing.
- **Measurement.** One state machine held 12 shifts for each of 1,500 sites. The listings of 643 sites, one operator's share of 9,000, took 0.18 CPU seconds from memory and 1.1 from sealed files. That is one run on a loaded machine, without gateways, other load or days of history.
- **Limit.** If all of an operator's sites start at once on a slower region, some get an error and request nothing until a later listing.
- **Test.** None, since no failure was reproduced.

# Curtailment, and what an owner believes

## Which shifts to revoke
With 1,100 MW and then three shifts of 30 MW booked, a limit of 1,000 MW revoked all four: the scan
took the newest until the excess was gone, and never looked back.

| Option | Result |
| --- | --- |
| Admit again from the oldest (considered) | Bounded memory, but reads 48 hours of shifts for the smallest curtailment |
| Revoke the least energy (considered) | A knapsack problem over intervals, and a site cannot predict it |
| **Take the newest, then spare from the oldest each that fits** | Reads only as far back as it must. No revoked shift would fit, which a randomized test checks |

The scan used to stop at 200,000 candidates and act on them, which cannot know what will be spared.
It then kept 33 bytes for every victim until it had finished, which [a scan in steps](curtailment-steps.md) supersedes. `--preview` runs the same scan.

## Acknowledging for a dead site
The first idea was to send the acknowledgement to the line's owner, who has the audit trail, and let
it tell the source. Then any transit region could free capacity on the source's line while the site
still ran. So each direction records the acknowledgement, and only the one that starts the route
releases. Acknowledgements have their own bound for each operator, or one could fill the trail and
block the control room. They are reported in a new field, because clients of 0.1.0 refuse an unknown
kind among the changes.

## A peer's messages
A RESTORE of an unknown shift was booked unchecked. Reading every path that can raise the ledger
found three more:

| Message | Effect | Now |
| --- | --- | --- |
| RESTORE over the limit | Overload | Not booked, and the source is asked to revoke it. Limits are waived only from the owner's own forced recovery until it confirms the direction |
| RESTORE that ends beyond the ledger's ring | Its release later frees power that was never booked | The same |
| PREPARE that names the owner as destination, with its line on the route | Held unchecked | Checked |
| REPORT with an acceptance, for a shift that awaits votes | Accepted without the other regions | Ignored |

The fault benchmark found one more wrong answer: a source on an old disk repeated `accepted` for a
shift whose cancellation it had lost. It now answers `rebuilding` until that shift's route has
reported. Waiting for every region would hide all shifts while an unrelated one is down.

# Outcomes that reach a participant late

Superseded in part by [derived decisions](derived-decisions.md): only the replay of old logs inherits holds.

Three wrong results had one cause: a participant could not tell from a message what its source knew.
Each has a test that failed before the change. None of the changes was timed. They add one comparison to
each outcome message, and a TERMS message before each ending that a rebuild repeats.

## A lost vote
A new leader [inherits](early-answers.md) a hold whose site may have been told `accepted`. If the missing
voter then had a forced recovery, the source revoked the shift and stopped counting, so the export lacked it.

| Option | Outcome |
| --- | --- |
| Repeat the prepare (considered) | A rebuilding region votes no, which would refuse a running shift |
| Count the lost vote as yes at the source (considered) | Ignores a reduced grant that the participant still has, so their exports would differ |
| Wait for the participant's report (considered) | Its absence shows only at the end of the resend, which would then need a scan of the open shifts |
| **Ask for the vote again, with a prepare whose reason is `region_recovered`** | Chosen. The participant books nothing, and votes yes for the power in its row, or for all if it has none. The existing count of inherited votes does the rest |

The shift is still revoked. It is now settled from the change of leader until then, even if the lost vote was no and its
site only read `unknown`. No region can tell those cases apart, and `unknown` means that the shift may be accepted. If the
participant lost its row too, a grant that it had reduced is settled at the power before the reduction.

The source's own forced recovery now ends the inheritance of its undecided holds. They may have been refused in
the lost log, so they must not be asked for again.

The simulator skipped its check of early answers in any run with a forced recovery. It now skips only the recovered source's shifts.

## An ending before its acceptance
An inherited hold can be cancelled or revoked before its last vote. A transit line's feed then showed the ending, the
acceptance, and the ending again. The source's feed already omitted such an ending until the count was over.

| Option | Outcome |
| --- | --- |
| Send the ending only after the count (considered) | An owner could not free its line while a third region is cut off |
| Omit the acceptance and the second ending (considered) | The feed would contradict the export, and a row has no space for the first ending's timestamp |
| **Tell the participant that votes are missing** | Chosen. A flag in the TERMS message sets the row's `missing_vote_mask`, so the source's rule applies. Any later message without the flag clears it, and a no vote now sends one |

`line show` names the revoked shift's site at once, as before. The `early-answers` scenario now follows every line's feed too.

## An ending after retention
A participant that was cut off for longer than retention had forgotten the shift. It could not tell a new ending from one
that a rebuild repeats, so its totals counted neither.

| Option | Outcome |
| --- | --- |
| Delete nothing while a region is unreachable (considered) | One dead region would fill every other region's disks |
| Import the source's totals after each outage (considered) | An imported total replaces the region's own only while nothing else adds to that interval |
| Mark new endings (considered) | Outcome messages are full, so every cancellation would need a second message |
| **Mark repeated endings** | Chosen. An unmarked ending of a forgotten shift is counted without its acceptance |

Writing the test showed a second case. If the acceptance was delayed too, the row was forgotten as soon as it was accepted, and
the ending overwrote it before the totals had it. A row with an event within retention is now used although it is forgotten.

One case was [fixed later](bugs/shifts/cut-off-participant-misses-ending.md): the source has a forced recovery while the participant is still cut off, and so repeats an ending that it
never delivered. The source's totals have it.

## Simulator runs
| Scenario | Seeds | With a forced recovery | Failed |
| --- | --- | --- | --- |
| `early-answers` | 370 | 242 | 9300834, 9301474 |
| `reservations` | 200 | 20 | None |
| `flexible` | 40 | 40 | None |

In seed 9301474, the transit region lost a grant of 800 kW, and the shift was settled at its 1,000. That is the limit above: the prepares carry the
requested power, so only the lost vote and the old leader's overwritten entry had the grant. The check first allowed this for any ended shift over a recovered
region. It now requires that no surviving region had the acceptance at the loss, and a power of at most the request.

## A lost acceptance in a chain of replacements
In seed 9300834, a rebuild ended a replacement as `replaced`, which the check did not allow. The first guess was that the check was too strict. It was,
but the run also had **a wrong result**. A site had replaced A by B, and B by C. The source lost all three decisions but A's, and only C's had reached
another region. The rebuild ended B, but A only if B was known to be accepted. So A stayed booked and settled beside C, until its site acknowledged it again.

| Option | Outcome |
| --- | --- |
| Follow the chain in one kernel call (considered) | A message has a fixed allowance of rows and outgoing messages, and a chain has no limit |
| Scan for such shifts when the rebuild ends (considered) | Replicas differ in which acknowledged rows are in memory |
| **Have the peers end and report the base of a replaced shift without an acceptance** | Chosen. The message exists, for a base that the source has lost. Each report advances one link |

A now ends when C starts, because the time of B's acceptance is lost. The check allows `replaced` only with an exported successor, and requires that A has ended by then.
On the code before the fix, that fails the seed.

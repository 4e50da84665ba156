# Review of the training schedule

Superseded in part by [declared privacy IDs](privacy-ids.md), which replace the comparison of meter names.

The [schedule](training-schedule.md), the [meter names](meter-names.md) and the
[checkpoints](model-recovery.md) were checked against the code by a model that had not written it, with its own
scripts. It is not an audit.

## Accounting
`tests/learning/test_independent_accounting.py` composes the privacy loss of both neighbouring directions by
FFT, on a grid of 1e-4, without `dp-accounting`. It matches the Gaussian mechanism's closed form. Its round
counts and rates come from calling the sampler's eligibility rule; a separate run did so for every round.

| Epsilon at delta 1e-7 after | 1 year | 2 | 5 | 10 |
| --- | --- | --- | --- | --- |
| New alliance: documented | 2.99 | 3.41 | 4.48 | 5.93 |
| Recomputed (1,282 to 4,567 rounds at 0.02995) | 2.984 | 3.408 | 4.481 | 5.928 |
| 0.2.0 alliance (288 rounds at 0.06102) | 2.978 | 2.978 | 2.978 | 2.978 |
| After its opt-in: documented | 4.02 | 4.36 | 5.27 | 6.58 |
| Recomputed | 4.024 | 4.360 | 5.271 | 6.578 |

The premises were checked by reading:

- A site's 32 windows may overlap, but their mean is clipped once. With the count, the sensitivity is 1.
- A round is charged on disk before sampling, and the signing record allows one draw. A retry resends the
  stored ciphertext. A restored checkpoint changes only the public model.
- Operators wait for their own clock, so aggregators cannot spend ten years' rounds early.
- Earlier manifests and ledgers decode to a lifetime budget, `member apply` keeps it and refuses a change, and the
  ledger refuses other settings. Only an operator's own opt-in adds rounds. A 0.1.0 alliance has no opt-in.
- A site's rounds depend on its own span, never on values. **But one site can keep others unconfirmed**, and
  their late start shows in the noised count. Any guard against a second name compares sites, so this is
  stated on the privacy page. The limit of 16,384 entries couples sites in the same way.

## Second budgets
The five known operations were repeated with the command line, on 11 to 13 operator processes, a site daemon,
5 s rounds and test parameters. None added a ledger entry, and after `data rename` the first four trained on
their old one. These five still gave a meter two entries, and are fixed:

| Steps | Fix | Cost |
| --- | --- | --- |
| Two exports with other names and no common day, imported before the first training | The name is unconfirmed unless it shares a day with every confirmed meter | A closed meter, or one that opened after it, needs a confirmation |
| An operator is added before its old name is deactivated | The manifest lists added operators, and all their unknown names are unconfirmed | A new member confirms each of its sites, forwarded ones too |
| It joins again with a ledger from a backup; later sites forward again | The same, whether or not the ledger is empty | |
| A forwarding site is renamed to a new number, and the disk is wiped | Any ledger entry without a stored series makes new names unconfirmed | Until all sites are back |
| A wrong confirmation is corrected by `data rename`, which kept the target's new entry | It keeps the earlier entry | |

Two more made a wrong confirmation likely: `data rename` refused a removed name as `OLD`, and lost the link if it
ran before the ledger was restored. Both work now.

Considered: comparing spans misses a file that fills a gap, and comparing fingerprints would flag every flat
load. Treating an operator as added if the model had learned before its first round needs no manifest field,
but hits founders that start late.

Left: a site that gets another number while its old series stays stored, if it forwards none of the old
readings. The operator chooses that number, and nothing tells it from a new site.

## Checkpoints
A vote is part of a signed header, which is bound to its round and parent, and holders count one header for each
operator. So nine operators, or the aggregators, cannot move the model back. The round still needs an opened
sum of 10 updates, and its manifest fixes the bytes, so a retry gives the same ones. The version is the new
round's. The restored bytes come from an earlier sum, not from this one. An operator that contributes to no
round on the restored model keeps its vote for up to 7 days; with 14 operators at most 4 can.

## Changed tests
The schedule's changes to existing tests are as strict as before. The budget test's new epsilon of 1.0 was
recomputed (0.993), and the price test follows a deliberate change. Two tests asserted a case from the table
above, and now assert the opposite or avoid it: the same readings under `site-1` and, after a wipe, `site-7`;
and `depot-8` in a month of its own.

## Details for maintainers

**Attacks on training, and their defences.** Each key holder makes these checks itself.

| Attack | Defence |
| --- | --- |
| Decrypt sums of 11 and of 10, and subtract | A holder endorses one manifest per round, and decrypts only with 10 endorsements. Two sets of 10 share an honest holder |
| The same, against holders restored from old disks | After a start, a holder endorses only rounds that began later, as its own clock and most other operators confirm |
| Pad a victim's update with forged or replayed ones | 10 holders must have signed contributions for this key, round and parent model |
| Pad a victim's update with those of operators that have no data | The gradient quorum |
| Cancel or copy a ciphertext, or alter the sum | A proof of knowledge and an integrity tag |
| Repeat a decrypted round without the victim | Fresh noise in every round, charged even if the round aborts |
| Run rounds early to spend the privacy budget | Operators wait for their own clocks |

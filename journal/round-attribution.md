# What a round can prove about an operator or an aggregator

## Naming the cause of sums that fail to open
The search promised a name by the sixth round, and took each publication as proof against the operators that were left out.
A fault that ended after three failures therefore named an honest operator.

The search now keeps `candidates`, the operators that were in every failed sum since the fault began. A single faulty operator is in all of them,
however intermittent it is. So it is the only one that can remain alone, and only then is it named. Suspension is unchanged: it
costs an operator 12 rounds, and is what lets rounds publish.

The candidates would never shrink if a suspect's retest included everybody, so every round that tests a suspect leaves out four
other candidates. `run_search` in `tests/rounds/simulation/test_faulty_operators.py`, 14 operators, one steady fault, 1,000 rounds:

| Option | Named in round | Published rounds |
| --- | --- | --- |
| Before: name the suspended operator | At most 6, sometimes wrongly | 988 to 990 |
| Fail on purpose until one candidate is left (considered) | About 9 | Up to four more aborts in a row, after which sites fall back and holders back off |
| **Clear candidates in the retests** | 6 to 46 | 988 to 990, equal for each operator |

No other operator was named with failure rates of 0.1, 0.5 and 0.9 among 10 to 18 operators, nor with any of the 91 pairs of steady faults.
Colluders can still frame one, by failing exactly the sums that include it. The rule changes the round log's records, so it needs cluster version 6.

## Limit: an operator that biases its updates is not named
Take two executions. In one, operator A adds the vector b to its honest update. In the other, B does. Every ciphertext is
indistinguishable from any other, the headers have the same distribution, and each sum with both operators is equal. The executions need opposite verdicts.

Only sums without A or without B tell them apart. Unlike a failed opening, a bias within the norm bound shows only in the mean of many
such sums. That mean, less the mean of the full sums, is one operator's mean update, and for an honest operator its mean gradient, which the system must not reveal.
Nor does a large one prove a fault: an honest operator with unusual sites has one too. A proof of the norm accepts b.

The safest behaviour is to blame nobody, detect the damage (`cerise_model_loss_ratio`), blend it away at each site, and let ten operators
restore a checkpoint. `test_biased_updates_blame_nobody_and_votes_undo_them` checks the first and the last while the bias continues.
`tests/learning/test_quality.py` and `test_local_policy_beats_the_rule_and_a_ruined_model_costs_nothing` check the others.

## Limit: operators serve the model of a round that is reported as aborted
In one execution the aggregators publish round r. In the other they send the operators the same bytes, and tell a third party that r aborted.
Operators receive the same in both, and must serve the model in the first. Having the aggregators sign an outcome (considered) does not help, since
they can sign both.

So the certificate defines publication: ten holders computed that model from a valid sum, whatever the report says. Each operator keeps the
certificates of its last 2,016 served models, and `cerise round list` verifies them and overrides the report. It reads them before it asks the
aggregators, or a round that finishes in between would look like a lie. The files are not synced or backed up, because a missing one only leaves a row
uncorrected. The HTTP API and the dashboard have no operator's disk, and show the report as it is.
Tests: `tests/rounds/simulation/test_false_reports.py`, and `test_round_list_corrects_a_false_report_from_the_certificates` on real processes.

## Details for maintainers

**The search for a faulty operator.** With 14, one of the next four rounds publishes, and by the sixth a suspect is left out of 12 rounds, and up to 288 if it keeps failing.
`cerise round list` names it only once no other operator was in every failed sum, which takes up to 46 rounds. Colluding operators can still frame an honest one.

After 8 decryptions without a publication, holders skip more and more rounds, so that dishonest aggregators get few sums on one model.

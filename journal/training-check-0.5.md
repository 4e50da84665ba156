# An independent check of training, sites and fleets

The tester was a model that had written none of the product's code. Up to four clusters shared five cores, so these runs say nothing about times.

`benchmarks/training_check` records each frame that operators and aggregators send inside TLS, except Raft's batches between aggregators, and each operator's gradient, noise, one-time key and key share.
`benchmarks/fleet_check` records what each site's equipment applied, and compares that with the export of the shifts.

## Findings

| Finding | Reproduction | State |
| --- | --- | --- |
| Admitted jobs with a minimum power missed their deadlines, by up to 60% of their energy, while the API still listed them as admitted | Fleet seed 48301: 14 of 240 admitted jobs. `test_revision_keeps_the_decided_runs_after_a_plan_from_a_later_start` | [Fixed](equipment-constraints.md#what-went-wrong). In a simulation that was not kept, 22 of 138 jobs missed before, and none of 8,900 after |
| An admitted job lacked 1.5 kWh, or 0.8%, after a revision that took 6 s at a site without spare capacity | Fleet seed 48405: 1 of 159 | 561e5d10, found separately, stops counting the time of a solve twice. That would be 1.6 kWh here, but the case was not replayed. A revision still counts from its start |
| A daemon that dies during `apply_command` credits the previous setpoints, although the equipment follows the new ones | Fleet seed 48302: three jobs lacked 6 to 14 s at full power, and `missed_kwh` did not show it | Open. The manual excepts downtime |
| Overbooked sites with about 10 jobs logged `plan_ignores_costs`, 56 times | The same seed | Open, and now in the manual. It costs only money |
| HiGHS prints a line to standard output in some integer programs, which could break `--format json` | Only in that simulation | Open |
| Key generation starts again at each change of the aggregators' leader. On starved cores that repeated for minutes, and 18 holders never finished within the phase's 30 s | Seeds 48202, 48206 and 48404 | Not examined further. Rounds continued under the old key |

No run showed a leak, a second sum or a wrong model.

## Promises and their checks

| Promise of the brief or the manual | Checks |
| --- | --- |
| No plaintext update crosses the network or reaches an aggregator's disk | `secret_in_message`, `secret_in_file`; each byte of an operator's call is a field of the protocol (`unknown_message`, `unknown_chunk`, `unknown_model_chunk`, `uncaptured_message`) |
| Each update has fresh encryption randomness and noise of the stated deviation, once in a round | `weak_mask`, `reused_mask`, `missing_noise`, `second_update` |
| Holders decrypt one endorsed sum of at least 10 distinct updates in a round, also from old disks with up to 9 slow clocks | `unexplained_share`, `second_sum`, `small_sum`, `early_share` |
| Ten shares open the exact sum, and nine do not | `wrong_sum`, `nine_shares`, `shared_seed` |
| A decrypted sum has no gradient, or six active operators | `gradient_quorum` |
| A model is one step on the sum, follows the previous one, and has 10 signatures and the same bytes everywhere | `wrong_model`, `model_parent`, `second_model`, `signature_count`, `wrong_stored_model` |
| A budget never falls, and is not spent twice or exceeded. The ledger's copy reveals nothing | `budget_fell`, `budget_exceeded`, `weak_ledger`, `ledger_size` |
| Rounds resume after faults and changes of members | `no_recovery`, within 180 s and three periods |
| Load moves only under an accepted shift, and comes home before the acknowledgement | `load_without_shift`, `load_outside_shift`, `load_after_release`, `late_acknowledgement`, `limit_exceeded` |
| An admitted job finishes within its powers, window and regions, and the site's cap and limits | `job_late`, `job_constraint`, `site_power`, `site_limit_exceeded` |
| A site holds no idle capacity, and its models increase and are at most 3 rounds old | `idle_capacity`, `model_order`, `model_age` |

The checker computes the sums, the interpolation and the rounding itself. It uses the product's code for a body's mask, a holder's expected partial decryption and the optimizer's step.

`plant` falsified a capture in 26 ways and a fleet's record in 12, and the intended check failed each time. `wrong_stored_model` and `no_recovery` have no planted case.
The profile `slow-clocks` rolls back every disk and all 12 clocks, which the manual does not protect against. The operators then really decrypted a second sum, and the checker reported it (seed 48205).

## Training

All use the secure parameters. `shipped` has the default period, timeouts and model. The others have rounds of 10 s and a hidden width of 8.
The faults are kills and pauses, also just before each step's message, cut links, old, wiped and full disks, clock steps, corrupt uploads and kills during key generation. All but `shipped` also roll back every disk and change the members.
`policy`, `committee` and `direct` raise the round offset. `committee` has 18 to 21 operators that train, and `upgrade` rolls from 415c508 to the activation.

| Profile | Seed | Commit | Faults | Rounds published | Updates; with a gradient | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `shipped` | 48201 | f1ffda01 | 12 | 8 | 121; 0 | None |
| `policy` | 48202 | f1ffda01 | 24 | 55 | 830; 98 | None |
| `committee` | 48206 | 5ac8aeeb | 46 | 89 | 1,945; all | None |
| `upgrade` | 48207 | 5ac8aeeb | 36 | 57 | 795; 76 | None, after the first correction below |
| `direct` | 48208 | caf05b7c | 27 | 40 | 497; all | None, after the second |
| `shipped` | 48401 | 6159f031 | 10 | 6 | 81; 0 | None |
| `policy` | 48402 | 6159f031 | 40 | 47 | 927; 184 | None |
| `committee` | 48404 | 6159f031 | 46 | 61 | 1,818; all | One `model_parent`: see the third |
| `upgrade` | 48407 | 6159f031 | 18 | 35 | 514; 258 | One `model_parent`: see the third |
| `committee` | 48404 | 786ffd0e | 50 | 77 | 1,484; all | None |
| `upgrade` | 48407 | 786ffd0e | 36 | 52 | 727; 473 | None |

`cerise bench faults --topology benchmarks/policy_faults.toml` had no violation in 40 faults with seed 48101 on f1ffda01 (27 rounds published), nor with seed 48406, `--fleets` and `--sinks` on 6159f031 (6 published, 17 aborted).

## Fleets

Two fleets of 16 data centers, a third of them with sinks. Gateways, leaders, regions and the fleets' processes were killed, paused or stopped, and four sites had failing equipment. After the first run, those also lost their state.

| Seed | Commit | Faults | Curtailments | Shifts with load; curtailed | Jobs that stayed admitted | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 48301 | 5ac8aeeb | 88 | 74 | 655; 394 | 240 | 14 `job_late` |
| 48302 | caf05b7c | 80 | 71 | 578; 348 | 244 | 4 `job_late`, and none after the fifth correction |
| 48405 | 6159f031 | 59 | 65 | 532; 283 | 159 | 1 `job_late` |
| 48408 | f32fed45 | 35 | 25 | 197; 82 | 69 | None |
| 48409 | 786ffd0e | 32 | 25 | 166; 85 | 63 | None |

## Corrections of the checkers

A second model read them. It found the second and fourth as strict, and the first slightly weaker, since an upgrade may show any two sizes.

1. It required one size of the ledger's copy, but each release has its own.
2. It took the key of an operator's warm-up encryption for a one-time key of the direct layout.
3. It assumed that a rollback removes only the last two rounds, and reported `model_parent`. In both runs an earlier round was still unpublished when the disks were copied. It now reads the round from the operators' copies, so it would excuse the loss of a model that only the aggregators' copies held.
   That correction is in the fault injector, and cannot be applied to a record. Both seeds were therefore run again, with other timing.
4. It counted load under a replaced shift as released. The site moves that load to the replacement, which must now cover it.
5. It allowed a job to lack 3 s at full power. It now allows one second for each full change of power, and the time of a call that ended after its daemon: 2 to 5 s in the median. That is weaker for some jobs.

## Reviews

- **727882a3,** former members' keys and the round offset: read, with no finding. A key whose members are the current roster has only current signers. After an offset, a second manifest still needs 10 deviating operators or slow clocks.
- **b6f3a63f,** the bound on epochs: read, and run with 80 random sequences of forged certificates, restarts and lost logs, at 10 to 20 members. Every member had the next key within two rounds. Without the commit, 2 of 8 sequences never recovered.

## Not checked

- A gradient at the default size: the gradient quorum did not form within the `shipped` runs, whose updates were only noise.
- A key of 17 or 18 holders, more than 21 operators, a line owner with a node, custom trainers, checkpoints and forced recoveries of the aggregators.
- Aggregators that send false messages. They only got old disks and wrong clocks.
- The hardness of the lattice problems, the proofs, the accountant's epsilon and what the upload's time reveals.
- A late decision: `job_late` excuses any time without a setpoint, also outside a fault.
- Depots, battery banks, minimum run times, token renewal and clock faults in a fleet, and fleets of more than 16 sites.

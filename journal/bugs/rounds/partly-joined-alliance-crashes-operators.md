# Every operator exited while 17 of 19 had joined

Case `partly_joined_alliance_crashes_operators`, found by an independent tester (a model). With `layout = "direct"` and the default model, 17 operators generated a key, and all exited with 2 when the first round opened.

**Cause.** The topology's check counted the 19 trainers, expected a committee of 14, and admitted a `hidden_width` of 3077. The relay counted the 17 that had joined and made each a holder, whose flooding noise covers a width of 1063.
The cipher's error was raised before the round's steps, and only those were isolated.

**Fix.** From cluster version 7, the roster has the most holders that cover the model, from the table that the topology's check uses. More members than that get a committee, so every count up to that of an accepted topology works.
The limit follows from fixed settings, so all manifests agree on it. Where it selects a committee, the roster's digest changes, which replaces a key from before the activation.
Under any version, an exception in a round is logged as `round failed` and costs only that round. The simulator raises it again, so that it hides no fault there.

| Only considered | Why not |
| --- | --- |
| Refuse the approval of the 17th operator | `init` reaches the same state, and a valid topology could not be joined one operator at a time |
| A committee whenever the topology has over 18 trainers | It changes the keys of alliances that work, and operators with different manifests would disagree |

**Tests.** `test_key_covers_the_model_however_many_of_32_operators_have_joined`, `test_lower_holder_limit_replaces_the_key_of_all_members_by_that_of_a_committee` and `test_error_outside_the_steps_costs_only_its_round`.

**Cost and limits.** Under version 6 such an alliance serves its models, but aborts its rounds until 19 have joined or version 7 is active.

**Reruns.** The case ran twice on five busy cores, for 400 s and 290 s, and is inconclusive: no operator exited, but no round was published. In the first run the relay chose 14 holders, and one update took about 30 s.
Too little processor time is the likely cause, and was not confirmed. Only the simulator, with the insecure set, has published with such a committee.

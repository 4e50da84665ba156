# After a leader's crash, a site learned of a replaced shift's end a minute late

Found by the check `replaced_shift_kept` of `benchmarks/stored_shifts`, after a curtailment of 12 hours and a killed leader. A lookup said `revoked`, but the site had last heard `accepted`.

**How it showed.** The notice does come. With over a million open revocations, 12,000 requests a second and six killed leaders, all on four saturated cores, the six latest of 30,676 notices
followed their replacement's acceptance by 39 to 67 s. At 5,000 a second, two kills lost no notice. A curtailed shift's notice was delayed alike, while its load ran.

**Cause.** A notice that the old leader had not sent came only with the new leader's replay of all open revocations. That sends 51,000 a second in key order, so the newest shifts came last.
The gateway also dropped its set at the replay's start, so a reconnecting site waited as long, and `GET /v1/revocations` failed meanwhile. A gateway that connected during another's replay waited for both.

**Fix.** A replay goes from the latest revocations to the earliest, in bands whose ages double, so a notice waits in proportion to the outage. Each gateway's replay starts at once.
Within an epoch, the gateway serves its old set until the replay has ended, sends connected sites only what is new, and then deletes what the replay lacked. No frame has changed.
In the same run, the latest of 28,205 notices then took 4.9 s. That is one run each, with decisions up to two minutes late in both.

**Considered only.** A watermark up to which the gateway has everything would save the replay. But delayed and dropped frames make it a new protocol rule.

**Tests.** `test_new_leader_sends_the_latest_revocation_first`, `test_gateway_that_connects_awaits_no_replay_to_another`, `test_site_gets_the_known_revocations_while_a_new_leader_sends_all`
and `test_new_set_replaces_the_old_one_and_only_its_additions_are_sent`.

**Cost.** Two bytes for each revocation in a gateway. A site that reconnects during a replay may get a revocation that it has acknowledged. Gateways that connect at different times have separate scans.

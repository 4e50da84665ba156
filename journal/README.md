# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry
describes the code of its time; [the manual](../README.md#documentation) describes today's. Older
entries say *nonce* for a Raft member's incarnation ID, *stamp* for timestamp and *vouching* for attestation.

The *initial plan* is what was sketched, and tried in throwaway prototypes, before a part was built. Each entry
restates what it takes from that plan. Its figures were not measured on this code. The *floor* is a plain
CPython program with the product's processes, TLS sockets and synced writes, and no logic.

Language models wrote the code and these entries. Every *review* was by a model too, and none is an audit.
Where an entry quotes a review's figure, the script that measured it is usually not in this repository.
[Performance](../docs/performance/README.md) lists the targets.

## Load shifts

- [Old shifts that are not in the page cache](cold-shifts.md)
- [Commit protocol between regions](commit-protocol.md)
- [Curtailment, and what an owner believes](curtailment.md)
- [Answering on the votes](early-answers.md)
- [Sending the prepare before the hold commits](early-prepare.md)
- [Flexible requests](flexible-requests.md)
- [Outcomes that reach a participant late](late-outcomes.md)
- [One or several logs per region](logs-per-region.md)
- [Limits lost in a forced recovery](lost-limits.md)
- [Millions of open shifts](open-shifts.md)
- [An owner enforces its limit](owner-attestation.md)
- [A participant's failover](participant-failover.md)
- [Records](records.md)
- [Settlement after a forced recovery](restored-times.md)
- [The format of sealed files](sealed-files.md)
- [Export and settlement](settlement-export.md)
- [Shift identity and storage](shift-identity.md)
- [State machine speed](state-machine-speed.md)
- [Confirming a region's log after a cold start](cold-start.md)
- [Deriving a lost decision](derived-decisions.md)
- [Line settings that survive their region](line-settings.md)
- [A flexible request and a quota that its hint omits](quota-refusals.md)
- [Outcomes that await another region](protected-outcomes.md)
- [Losing regions in the simulator](region-loss-simulation.md)
- [Settling the overlap of a shift and its replacement](replacement-overlap.md)
- [An independent check of region losses](region-loss-check.md)
- [Copies of the streams for a peer's followers](follower-copies.md)
- [One table of shift transitions](shift-transitions.md)
- [A spare connection for the first lost packet](spare-connection.md)
- [How long a shift waits for its votes](vote-timeouts.md)

## The request path's speed

- [Late answers on separate machines](answer-times.md)
- [Throughput of a replica in batches](batch-throughput.md)
- [The runs behind the figures of 0.3.0](measurements-0.3.0.md)
- [The slowest requests at 25,000 a second](latency.md)
- [The leader's cost for each request](leader-cost.md)
- [Decisions under packet loss](packet-loss.md)
- [The replica's loop](replica-loop.md)
- [Rounds beside the reservation logs](round-interference.md)
- [Separate machines](scale.md)
- [Snapshots and sealed rows under load](snapshot-stalls.md)
- [Stalls on 18 machines](stalls.md)
- [A leader whose host withholds its cores](starved-leader.md)
- [TLS between nodes](transport.md)
- [What the lossless recovery costs the request path](cost-of-lossless-recovery.md)
- [The tail of the acceptance latency](acceptance-tail.md)
- [Participants that apply an ending without a search](blind-endings.md)
- [Applying an entry without Python](compiled-apply.md)
- [The leader's stages](compiled-leader.md)
- [Compiling the streams between regions](compiled-streams.md)
- [The engine's loop](engine-loop.md)
- [The first measurement of the whole engine](engine-measurements.md)
- [Kernels that call each other through pointers](engine-stages.md)
- [Merging the copies of a request](merged-repeats.md)
- [An index for the search of old shifts](row-search.md)
- [What limits the throughput of one machine](saturation.md)
- [What a takeover costs](takeover-cost.md)

## Gateways and clients

- [A silent gateway](client-failover.md)
- [What a client may report](client-outcomes.md)
- [Admission control](gateway-admission.md)
- [Sites that collect on one gateway](gateway-balance.md)
- [The gateway's listener and request path](gateway-event-loop.md)
- [The gateway's request path in kernels](gateway-kernels.md)
- [Overload](overload.md)
- [A rolling restart without late answers](rolling-restart.md)
- [Gateway leases](gateway-leases.md)
- [The gateway in the engine](gateway-engine.md)
- [Repeats at the gateway](gateway-repeats.md)
- [A gateway proves its key](key-proofs.md)

## Replication

- [Review of fencing, resumption, log time and direct writes](consensus-review.md)
- [A cheap change of leader](failover-budget.md)
- [A healthy majority keeps deciding](healthy-majority.md)
- [Log time under wrong clocks](log-time.md)
- [Failover](raft-failover.md)
- [Where the log write runs](raft-fsync-placement.md)
- [Raft log layout](raft-log-layout.md)
- [A member that returns its effects](raft-ready.md)
- [Recovery from old, empty and damaged disks](raft-recovery.md)
- [Restarting a member while another is down](second-restart.md)
- [Transferring a large snapshot](snapshot-transfer.md)
- [A read that fails at a start](failed-reads.md)
- [Further sources of time for a region](time-sources.md)
- [Elections during a curtailment](curtailment-elections.md)
- [A degraded machine stops leading](degraded-leader.md)
- [A fixed election timeout](fixed-election-timeout.md)
- [Learners: moving a replica, and growing a region](learners.md)
- [One durable write for each commit](one-durable-write.md)
- [Raft's steady state in kernels](raft-kernels.md)

## Training and privacy

- [Direct or hybrid ciphertexts](crypto-layouts.md)
- [Speed of the cryptography](crypto-speed.md)
- [Differential privacy: what gets noise, and for how long](differential-privacy.md)
- [Key generation over an untrusted relay](key-generation.md)
- [One privacy budget for each meter](meter-names.md)
- [Model distribution](model-distribution.md)
- [Recovering from a bad model](model-recovery.md)
- [Simulating real operators and aggregators](operator-simulator.md)
- [Review of the training schedule](privacy-review.md)
- [The round protocol](round-protocol.md)
- [Moving ciphertexts and models](round-transfers.md)
- [A schedule that keeps the model learning](training-schedule.md)
- [What an operator releases, and who sets the step](update-release.md)
- [Retiring the block unit](block-unit.md)
- [Declared privacy IDs](privacy-ids.md)
- [What a round can prove about an operator or an aggregator](round-attribution.md)
- [Training time that does not depend on the sample](sample-independent-training.md)

## Sites and the policy

- [History import](history-import.md)
- [Planner: constraints that no forecast can break](planner.md)
- [Policy training: task, optimizer and tuning](policy-training.md)
- [Quantile forecasts and the blend at the site](quantile-policy.md)
- [Sites: energy accounts, and time inside an interval](site-accounts.md)
- [Sites: bookings that match the load](site-bookings.md)
- [When a site may use a model](site-freshness.md)
- [Readings from a site to its operator](site-readings.md)
- [Sites: partial grants, alternatives and replacements](site-requests.md)
- [Column mappings: the importer stores no guess](column-mappings.md)
- [Which jobs are admitted](job-admission.md)
- [A revocation rewrote past setpoints](site-past-setpoints.md)
- [Telling a site that another program changed its shifts](site-shift-events.md)
- [A site's time from two of three clocks](site-time.md)

## Operations and checks

- [Design review](design-review.md)
- [An independent checker](fault-checker.md)
- [The load generator's cost](generator-cost.md)
- [Identity: keys, manifest and revocation](identity.md)
- [Revoking keys for clients and the administrator](key-revocation.md)
- [Running a local cluster](local-cluster.md)
- [What a node assumes about its machine](node-environment.md)
- [Nodes of different releases](node-protocol.md)
- [One load generator and one checker](one-harness.md)
- [The benchmark's traffic, and what its report explains](real-traffic.md)
- [Upgrading one machine at a time](rolling-upgrade.md)
- [Checking release 0.3.0 as a user](release-0.3.0.md)
- [The time of the clients, HTTP and the commands](interfaces.md)
- [Security review](security-review.md)
- [The load-shift benchmark and its checker](shift-benchmark.md)
- [The time of `make test` on two cores](test-time.md)
- [Token renewal](token-renewal.md)
- [What the dashboard calls healthy](dashboard-health.md)
- [Recovering a region with one command](region-recovery-command.md)
- [Retiring cluster version 4](retiring-version-4.md)
- [Backups that leave the machine](backup-archives.md)
- [The first compilation](compile-time.md)

## Bugs

- [`CET` in a header did not have to agree with `--timezone`](bug-abbreviated-zone-is-ignored.md)
- [An aborted download kept its slot](bug-aborted-download-keeps-slot.md)
- [`line acknowledge` reported a transit line that it had not freed](bug-acknowledge-applied-across-partition.md)
- [An acknowledgement was applied without effect](bug-acknowledge-applied-without-effect.md)
- [`line acknowledge` called an unfreed shift acknowledged](bug-acknowledge-counts-unfreed-shift.md)
- [`line acknowledge` failed on a region's second line](bug-acknowledge-second-line.md)
- [Acknowledged revocations were listed again](bug-acknowledged-revocation-returns.md)
- [An acknowledgement after a recovery revokes an accepted shift](bug-acknowledgement-revokes-shift-after-recovery.md)
- [The round that was open during the activation could abort](bug-activation-aborts-open-round.md)
- [`member activate` gave up on a busy node](bug-activation-gives-up-on-busy-node.md)
- [Added operators that did not run stopped training](bug-added-operators-stop-training.md)
- [A clock correction that is adopted late credits time that never ran (given up)](bug-adopted-correction-credits-future-time.md)
- [A daemon cancels a begun shift instead of adopting it](bug-adoption-cancels-started-shift.md)
- [Aggregator clocks that were ahead stopped training](bug-aggregator-clocks-ahead-stop-training.md)
- [Aggregators advised a forced recovery after a clock correction](bug-aggregator-status-advises-recovery.md)
- [Regions that boot with slow clocks confirm each other (open)](bug-alliance-boots-with-slow-clocks.md)
- [An `applied` acknowledgement or attestation was lost with the leader](bug-applied-declaration-is-uncommitted.md)
- [`export --at` billed a cut-off source's cancelled shift](bug-at-export-bills-cancelled-shift.md)
- [An attestation was applied without effect](bug-attest-applied-without-effect.md)
- [Before activation, a silent source blocked a whole attestation](bug-attestation-blocked-before-activation.md)
- [An attestation removed shifts from the export of an earlier time](bug-attestation-erases-past-export.md)
- [Attestations delay a curtailment while a region rebuilds (partly fixed)](bug-attestations-delay-curtailment.md)
- [The authority's backup lost signing keys](bug-authority-restore-loses-signing-keys.md)
- [A backup included old key shares](bug-backup-includes-old-key-shares.md)
- [A backup omitted the model checkpoints](bug-backup-omits-checkpoints.md)
- [An operator's backup omitted the latest model](bug-backup-omits-latest-model.md)
- [A batch was decided out of order](bug-batch-decided-out-of-order.md)
- [One site's batches make a failover late for the others](bug-batches-delay-failover.md)
- [A late revision discharged an empty battery bank](bug-battery-revision-exceeds-capacity.md)
- [A bfloat16 trainer was reported as not clipping](bug-bfloat16-trainer-fails.md)
- [A self-clipping trainer was called once for each block](bug-block-trainer-times-out.md)
- [A busy site withheld its acknowledgement](bug-busy-site-withholds-acknowledgement.md)
- [Cancelled energy wrapped around](bug-cancelled-energy-overflows.md)
- [Load stayed remote after another program had cancelled its shift](bug-cancelled-shift-keeps-remote-load.md)
- [A cancelled shift read `cancelling` after a recovery](bug-cancelled-shift-reads-cancelling.md)
- [A rebuilt region exported `cancelled` shifts as `cancelling`](bug-cancelled-shift-returns-to-cancelling.md)
- [Overload outlasts a burst if all clients ignore their pauses](bug-careless-clients-prolong-overload.md)
- [A key replacement never spread from the new node](bug-carried-replacement-never-spreads.md)
- [An admitted job finished late when every apply_command became slow](bug-changed-job-ignores-call-duration.md)
- [A gradient on a checkpoint could enter an ordinary sum](bug-checkpoint-gradient-in-ordinary-sum.md)
- [The child of a closed parent never acknowledged](bug-child-of-closed-parent-never-acknowledges.md)
- [A client acknowledged a shift that the daemon had adopted](bug-client-acknowledges-adopted-shift.md)
- [A client beside the site daemon acknowledged the daemon's shift](bug-client-acknowledges-daemon-shift.md)
- [Accept clock ranges across a clock change](bug-clock-ranges-read-as-offsets.md)
- [`close` left other threads' calls blocked](bug-close-hangs-concurrent-calls.md)
- [A closed client booked shifts and dropped their revocations](bug-closed-client-books-without-revocations.md)
- [A planned stop logged "I/O operation on closed epoll object"](bug-closed-epoll-during-stop.md)
- [`loop.close()` lost the subscriptions](bug-closed-event-loop-loses-subscriptions.md)
- [A closed meter left recent ones unconfirmed](bug-closed-meter-excludes-recent-meters.md)
- [A cold cache makes requests about old shifts late](bug-cold-cache-delays-old-shifts.md)
- [The leader guessed which requests form a batch](bug-cold-replacement-batch-boundary.md)
- [A lower collection timeout aborted every round](bug-collection-timeout-not-adopted.md)
- [Log time follows a drift of all wall clocks](bug-common-drift-is-followed.md)
- [Check a region's price under the write lock](bug-concurrent-imports-store-two-prices.md)
- [`node confirm-time` misses the successor of a paused leader](bug-confirm-time-misses-new-leader.md)
- [A confirmation read `applied` above the limit](bug-confirmation-reads-applied.md)
- [A confirmed closed meter makes current meters unconfirmed at 28 days](bug-confirmed-meter-excludes-fleet.md)
- [A shared constant history granted a second budget](bug-constant-history-grants-second-budget.md)
- [An `async def` callback was acknowledged without running](bug-coroutine-callback-acknowledged-unrun.md)
- [An `async def on_token_refused` never ran](bug-coroutine-token-callback-never-runs.md)
- [A correct zero gradient counts as a failure (given up)](bug-correct-zero-gradient-is-replaced.md)
- [One corrupt revocation blocked all later ones](bug-corrupt-entry-blocks-revocations.md)
- [A corrupt first page of a sealed file was never repaired](bug-corrupt-header-page-not-repaired.md)
- [A corrupt last block of a log lost an applied limit](bug-corrupt-last-block-loses-limit.md)
- [One corrupt page on each of two replicas stopped the region](bug-corrupt-pages-discard-majority.md)
- [A region stopped if each replica's replay needed another corrupt page](bug-corrupt-pages-stop-every-replay.md)
- [A corrupt sole survivor lost all of its line changes](bug-corrupt-sole-survivor-loses-log.md)
- [Different corrupt pages of totals were never repaired](bug-corrupt-totals-never-repaired.md)
- [A gateway of 0.3.0 refused the event cursor of an upgraded one](bug-cursor-refused-during-upgrade.md)
- [A cursor skipped another region's deleted events](bug-cursor-skips-deleted-events.md)
- [After a change of leader, an event cursor skipped a cancellation](bug-cursor-skips-ending-after-leader-change.md)
- [A repeated curtailment counted no shifts](bug-curtailment-count-after-retry.md)
- [A curtailment revoked a shift that fitted](bug-curtailment-revokes-fitting-shift.md)
- [A curtailment revoked the older shift](bug-curtailment-revokes-older-shift.md)
- [A participant that is cut off beyond retention missed an ending](bug-cut-off-participant-misses-ending.md)
- [A later daily file confirmed a copy, which got a second budget](bug-daily-import-confirms-copy.md)
- [One wrong reading hid a daily register](bug-daily-register-with-dropout.md)
- [A daily register with a gap was stored as interval energy](bug-daily-register-with-gap.md)
- [One damaged page keeps an operator's new meters out of the ledger (open)](bug-damaged-page-blocks-ledger-entries.md)
- [The dashboard showed figures where it had none](bug-dashboard-figures-for-unknown-values.md)
- [The dashboard said "Healthy" beside a gateway that rejected everything](bug-dashboard-healthy-beside-cut-off-gateway.md)
- [The dashboard was healthy beside an isolated replica](bug-dashboard-healthy-beside-isolated-member.md)
- [The dashboard said that a region without followers decides](bug-dashboard-leader-without-majority.md)
- [The dashboard named only eight faulty nodes](bug-dashboard-names-eight-nodes.md)
- [The dashboard did not name aggregators and operators that are low on disk](bug-dashboard-omits-low-disks.md)
- [The dashboard did not show each node's version](bug-dashboard-omits-versions.md)
- [The dashboard opened for a revoked token while the cluster was stopped](bug-dashboard-opens-for-revoked-token.md)
- [The dashboard took its p99 from one gateway of each region](bug-dashboard-reads-one-gateway.md)
- [The dashboard's line report waited for a scan](bug-dashboard-report-still-scans.md)
- [A job lost its admission or its progress once the next interval was decided](bug-decision-ends-running-job.md)
- [The listings before a decision exhausted the operator's call limit](bug-decision-listings-exhaust-call-limit.md)
- [A decision omitted a shift that another program had just booked](bug-decision-omits-recent-shift.md)
- [A default token outlived its predecessor's revocation](bug-default-token-outlives-revocation.md)
- [`export --at` omitted a departed operator's held shift](bug-departed-export-omits-held-shift.md)
- [A departed node's directory blocked `member install`](bug-departed-operator-blocks-install.md)
- [A departure just after a key generation stopped training](bug-departure-voids-key-epoch.md)
- [A dry run invalidated a backup](bug-dry-run-invalidates-backup.md)
- [An earlier apply_command confirmed a changed job's admission](bug-earlier-call-confirms-changed-job.md)
- [An early decision started a cancelled shift](bug-early-decision-starts-cancelled-shift.md)
- [A cancellation with the body `{}` got 413](bug-empty-object-too-large.md)
- [A text column that starts empty renames the sites (partly fixed)](bug-empty-text-column-renames-sites.md)
- [Running operators ignored `[training] enabled = true`](bug-enabled-training-not-adopted.md)
- [An ENTSO-E time such as 14.30 was read as 14:00](bug-entsoe-fractional-time.md)
- [An unchanged total power hid a slow apply_command](bug-equal-power-hides-slow-call.md)
- [A failed call named the wrong cause](bug-error-hides-its-cause.md)
- [The feed omitted a retained shift's events](bug-events-of-retained-shift-lost.md)
- [Meters that exchanged site numbers trained on each other's budgets](bug-exchanged-site-numbers.md)
- [An expired certificate had no `action` in `/status`](bug-expired-certificate-has-no-action.md)
- [One writer's expired timeout applied to the next writer](bug-expired-writer-timeout-persists.md)
- [`export --at` listed a shift on a line that it had left](bug-export-at-lists-attested-shift.md)
- [`export --at` omitted held shifts](bug-export-at-omits-held-shifts.md)
- [A transit export billed a cancelled shift while its source rebuilt](bug-export-beside-rebuilding-source.md)
- [An export omitted an added region](bug-export-omits-added-region.md)
- [The export omitted an operator that had left](bug-export-omits-departed-operator.md)
- [Failing callbacks blocked the others](bug-failing-callbacks-starve-others.md)
- [One exception in a coroutine filter dropped a revocation](bug-failing-coroutine-filter-drops-revocation.md)
- [Failing trainers formed the gradient quorum](bug-failing-trainers-expose-operator.md)
- [Trainers that started to fail left one gradient in a sum](bug-failing-trainers-leave-lone-gradient.md)
- [A silent leader makes slow decisions late](bug-failover-adds-to-slow-decisions.md)
- [A site stays on its local policy after a fast clock is corrected](bug-fast-clock-costs-two-models.md)
- [Correct measurements overcharged a battery under a fast operator clock](bug-fast-operator-clock-overcharges-battery.md)
- [Adopting a fast operator clock left a gap in the setpoints](bug-fast-operator-clock-skips-setpoints.md)
- [An operator's fast clock stopped load that was still credited](bug-fast-operator-clock-stops-load.md)
- [An operator's fast clock made its site release the running interval](bug-fast-operator-clock-unbooks-load.md)
- [A feasible job missed its admission](bug-feasible-job-misses-admission.md)
- [The feed kept an acceptance after deleting its cancellation](bug-feed-keeps-acceptance-without-ending.md)
- [A fence ends before its member has replayed the log](bug-fence-ends-before-log-replay.md)
- [A finished shift was revoked](bug-finished-shift-revoked.md)
- [A lost packet makes a decision late, or refuses a shift that fits](bug-first-packet-loss-refuses-shift.md)
- [The first slow apply_command made an admitted job late](bug-first-slow-command-makes-job-late.md)
- [A recovered round log was behind the operators](bug-forced-recovery-needs-operator-restart.md)
- [A forced recovery refused or moved an accepted shift](bug-forced-recovery-refuses-accepted-shift.md)
- [Training never resumed after a forced recovery of five aggregators](bug-forced-recovery-strands-model.md)
- [A fork during a handshake blocked the child](bug-fork-during-handshake-deadlocks.md)
- [A fork lost the subscriptions](bug-forked-client-loses-subscriptions.md)
- [A forked process acknowledged another one's running load](bug-forked-worker-acknowledges-running-load.md)
- [A former member's key counted in every later certificate](bug-former-member-certifies-models.md)
- [One line's changes blocked its region's other lines](bug-full-audit-trail.md)
- [`force-recover --discard-log` could not be repeated](bug-full-disk-discard-log-cannot-repeat.md)
- [A full disk ended the site daemon](bug-full-disk-ends-daemon.md)
- [A replica's memory grew while its disk was full](bug-full-disk-grows-memory.md)
- [A full disk kept a revoked token valid](bug-full-disk-keeps-revoked-token.md)
- [A node at the limit dropped a reported revocation](bug-full-node-drops-revocation.md)
- [German production, gas and total columns were stored as sites](bug-german-columns-are-sites.md)
- [One Green Button meter gave two loads](bug-green-button-meter-stored-twice.md)
- [Do not read GMT/BST headers as UTC](bug-header-overrides-timezone-option.md)
- [`held_mwh` includes power that a replacement also counts (given up)](bug-held-energy-includes-replacement.md)
- [Hints omitted a site's share](bug-hints-omit-site-share.md)
- [A restarted replica could not rejoin while another one's disk hung](bug-hung-disk-blocks-rejoin.md)
- [A follower with a hung disk made the leader keep 16 GiB of log](bug-hung-follower-holds-log.md)
- [A hung trainer leaked one model in every round](bug-hung-trainer-leaks-models.md)
- [An idle or slightly different day gave a new site number a second budget](bug-idle-day-grants-second-budget.md)
- [One unconfirmed idle site could time out the trainer in every round](bug-idle-site-times-out-trainer.md)
- [An idle worker ran the callback and could not exit](bug-idle-worker-callback-blocks-exit.md)
- [An ignored clock correction dropped the running setpoint](bug-ignored-clock-correction-drops-setpoints.md)
- [An imported name was compared only in its first import](bug-imported-name-compared-once.md)
- [An inactive tariff register dropped readings](bug-inactive-tariff-register-drops-readings.md)
- [`--include-refused` hid retained events](bug-include-refused-hides-events.md)
- [Independent chargers are taken for copies of one another (open)](bug-independent-chargers-unconfirmed.md)
- [Two unequal daily ramps are refused as a register (given up)](bug-inexact-ramp-is-refused.md)
- [An interrupted `member apply` could not be repeated](bug-interrupted-apply-cannot-repeat.md)
- [An interrupted attestation became `applied` without its rest](bug-interrupted-attestation-reads-applied.md)
- [An interrupted call acknowledged a replaced shift](bug-interrupted-replacement-acknowledged.md)
- [An isolated region adopted slow clocks after an outage](bug-isolated-region-adopts-slow-clocks.md)
- [A writer truncated `jobs.toml` between the check and the read](bug-job-file-rewrite-race.md)
- [A killed backup left private keys in a hidden directory](bug-killed-backup-leaves-keys.md)
- [A daily register, hour 25 and a production column were misread](bug-known-import-misreads.md)
- [An operator's lead of over 300 s released a running interval](bug-large-operator-lead-unbooks-load.md)
- [Jobs of a large plan lost the partial intervals of their windows](bug-large-plans-are-approximate.md)
- [A model that was signed during the activation could become invalid](bug-late-activation-voids-model.md)
- [A copy got a second budget if the common days arrived late](bug-late-file-hides-copy.md)
- [A gas meter after the first rows was stored as a load](bug-late-gas-rows-are-load.md)
- [A late departure invalidated published models](bug-late-manifest-voids-models.md)
- [Late samples overwrote their neighbors, or were not stored](bug-late-samples-overwrite-or-vanish.md)
- [A change of leader restarted a snapshot download](bug-leader-change-restarts-download.md)
- [A leader that could not write or read its files kept leading](bug-leader-without-storage-keeps-leading.md)
- [A late departure of a signer without an update voided a model](bug-leaver-without-update-voids-model.md)
- [A flipped bit in the ledger granted a second budget](bug-ledger-bit-flip-refunds-budget.md)
- [A full ledger and the block unit let one site exclude another (open)](bug-ledger-cap-and-blocks-couple-sites.md)
- [A limit reads `applied` if the region and its caller are both ahead](bug-limit-applied-when-caller-is-ahead.md)
- [A line's listing omitted shifts during a rebuild](bug-line-listing-omits-shifts-during-rebuild.md)
- [During a backlog, line reports made other sites' listings fail](bug-line-reports-starve-site-listings.md)
- [`line show` named the sites of the previous call](bug-line-show-names-stale-sites.md)
- [A large listing pinned the gateway's memory](bug-listing-pins-gateway-memory.md)
- [Sites that listed their shifts at once could not request any](bug-listings-of-all-sites-unmeasured.md)
- [A new leader's long backlog refuses shifts that fit](bug-long-backlog-refuses-shifts.md)
- [After a step of over 21 hours, `line show` marked nothing as pending](bug-long-step-hides-pending-limit.md)
- [A restart beside an absent member stopped the group](bug-long-timers-skip-fence.md)
- [Long training showed in the upload's time](bug-long-training-shows-in-upload-time.md)
- [A site with scattered gaps kept later sites out of training](bug-lossy-site-blocks-later-sites.md)
- [A lost cancellation was reported as done](bug-lost-cancellation-reported-done.md)
- [A lost increase of a limit revoked valid shifts](bug-lost-increase-curtails-shifts.md)
- [A lower power cap left an impossible job admitted](bug-lowered-cap-keeps-admission.md)
- [A bank with a lowered capacity was discharged when empty](bug-lowered-capacity-discharges-empty-bank.md)
- [Revocations stopped with the main thread](bug-main-thread-exit-stops-revocations.md)
- [`14.30` was read as 14:00](bug-malformed-time-misread.md)
- [The poll for revoked keys asked only one other gateway](bug-manifest-poll-one-gateway.md)
- [Many line changes stalled a region in every interval](bug-many-changes-stall-region.md)
- [The maximum was stored instead of the mean](bug-maximum-stored-instead-of-mean.md)
- [A mid-peak register became a second site](bug-mid-peak-register-is-site.md)
- [Store a gap where a channel's value is missing](bug-missing-channel-counts-as-zero.md)
- [A negated copy got a second budget](bug-negated-copy-gets-second-budget.md)
- [Refuse NEM12 files that lack a configured channel](bug-nem12-channel-correction-replaces-sum.md)
- [A network outage got a correct operator suspended](bug-network-outage-blames-operator.md)
- [A new site with a failing apply_command kept its whole booking](bug-new-failing-site-keeps-bookings.md)
- [A new site's first reading got a 500](bug-new-history-is-locked.md)
- [One new meter left the meters of a slower provider unconfirmed](bug-new-meter-excludes-lagging-meters.md)
- [A new event loop lost the subscriptions](bug-next-event-loop-loses-subscriptions.md)
- [One block with NaN could time out a custom trainer](bug-nonfinite-block-times-out-trainer.md)
- [Trainers that returned only NaN stayed active](bug-nonfinite-trainers-leave-lone-gradient.md)
- [A NEM12 channel's null first day counted as 0](bug-null-channel-day-counts-as-zero.md)
- [A NEM12 import stored nothing and succeeded](bug-null-channel-import-stores-nothing.md)
- [An objection confirmed a fast clock, and survived a rebuild](bug-objection-confirms-fast-clock.md)
- [An objection to slow clocks stopped the regions on 0.3.0](bug-objection-stops-released-regions.md)
- [An old backup made a healthy region export a cancelled shift as accepted](bug-old-backup-undoes-forgotten-cancellation.md)
- [A round that release 0.1.0 had sealed formed the gradient quorum](bug-old-manifest-forms-gradient-quorum.md)
- [The previous manifest hid a new region](bug-old-manifest-hides-region.md)
- [A meter with one day of readings made most of an import unconfirmed](bug-one-day-meter-blocks-fleet.md)
- [One failed link between aggregators aborted the round](bug-one-failed-link-aborts-round.md)
- [One overloaded gateway has requests rejected although another is healthy](bug-one-overloaded-gateway-pauses-site.md)
- [One site's HTTP requests stalled the gateways](bug-one-site-stalls-gateways.md)
- [Two privacy bugs that were given up](bug-open-privacy-limits.md)
- [A step of the operator's clock stopped its site](bug-operator-clock-step-stops-site.md)
- [The operator kept one meter's load as the site's total](bug-operator-keeps-partial-meter-total.md)
- [Restarting every operator during a round was said to block training for 120 s](bug-operator-restarts-block-next-round.md)
- [An operator that trained alone revealed its mean gradient](bug-operator-trains-alone.md)
- [An outdated authority reactivated an operator](bug-outdated-authority-reactivates-operator.md)
- [Days in two files of an archive were stored twice](bug-overlapping-nem12-members-are-added.md)
- [A parent acknowledged a live worker's shift while its callback ran](bug-parent-acknowledges-worker-shift.md)
- [Part of a day under an old site number gave the new number a second budget](bug-partial-day-grants-second-budget.md)
- [A shift stayed at full power for its last interval](bug-partly-used-shift-stays-booked.md)
- [A period before a source's outage could not be exported](bug-past-period-export-is-refused.md)
- [Log time stays behind after an unreported pause of all machines](bug-paused-alliance-stays-behind.md)
- [A forced recovery moved the time of an acceptance or a cancellation](bug-paused-leader-moves-acceptance.md)
- [A pending attestation freed a later revocation](bug-pending-attestation-frees-later-revocation.md)
- [A line above its limit read open](bug-pending-limit-shown-as-open.md)
- [A probe that waited through a pause read a fenced member as ready](bug-pending-probe-reads-stale-readiness.md)
- [Pipelined batches overloaded an idle gateway](bug-pipelined-batches-overload-idle-gateway.md)
- [Pipelined shift requests missed the deadline](bug-pipelined-requests-miss-deadline.md)
- [A follower's planned restart just after its leader went silent stopped the group](bug-planned-stop-after-leader-loss.md)
- [A planned stop ended the fence of a replica that was still downloading](bug-planned-stop-ends-fence-too-early.md)
- [Under CPU load, a planned stop beside a paused replica skipped its fence](bug-planned-stop-misses-fence-under-load.md)
- [An operator that biases its updates is not identified (given up)](bug-poisoning-operator-is-not-identified.md)
- [One posted job ended the daemon at every start](bug-posted-job-prevents-daemon-start.md)
- [Posted or imported readings did not revise the plan](bug-posted-readings-do-not-revise-plan.md)
- [Posted readings changed intervals that they did not cover](bug-posted-readings-rewrite-history.md)
- [A preview listed nothing, or described another change](bug-preview-without-curtail-lists-nothing.md)
- [A price column was stored as a load](bug-price-column-is-load.md)
- [Keep a stored price in its region](bug-price-import-moves-other-region.md)
- [Do not take a total price for a SMARD column](bug-private-price-taken-for-smard.md)
- [Progress was credited to an expired job](bug-progress-goes-to-expired-job.md)
- [A progress report took away an admission](bug-progress-report-revokes-admission.md)
- [A raised limit started early](bug-raised-limit-starts-early.md)
- [Some exceptions ended the delivery of revocations](bug-raising-callback-not-repeated.md)
- [A read error stopped every replay that needed the page](bug-read-error-stops-replay.md)
- [After a rebuild, a line held the sum of a shift and its replacement](bug-rebuild-adds-replacement-to-old-shift.md)
- [A rebuild blocked the sites' clock check, and a line's other direction](bug-rebuild-blocks-clock-check-and-other-direction.md)
- [A request during a rebuild ended a shift a second time](bug-rebuild-ends-shift-again.md)
- [A stalled rebuild hid known revocations from a polling site](bug-rebuild-hides-known-revocations.md)
- [A rebuild waits for every other region](bug-rebuild-needs-every-region.md)
- [A forced recovery lost refusals that another region had received](bug-rebuild-omits-refusals.md)
- [A rebuild pushed the revocation of a cancelled shift](bug-rebuild-revokes-cancelled-shift.md)
- [A rebuild settles a replaced shift for too long](bug-rebuild-settles-replaced-shift-late.md)
- [A reconnected site started load under a revoked shift](bug-reconnected-site-starts-revoked-shift.md)
- [A recovered apply_command started a released shift](bug-recovered-command-starts-released-shift.md)
- [A recovered round log reported a published round as aborted](bug-recovered-log-reports-published-round-aborted.md)
- [A recovered region briefly listed its old revocations as complete](bug-recovered-region-lists-old-revocations.md)
- [Cancellations erased a recovered total](bug-recovered-total-drops-after-cancellation.md)
- [Two recoveries settled a shift twice](bug-recoveries-count-old-shifts-twice.md)
- [A source's recovery made a healthy region report retained shifts as deleted](bug-recovery-blocks-healthy-region-export.md)
- [A forced recovery dropped a limit or an acceptance that its disk had](bug-recovery-drops-confirmed-entries.md)
- [A recovery erased the shifts to an added region](bug-recovery-erases-shifts-to-added-region.md)
- [A forced recovery loses decisions that no other region had received](bug-recovery-loses-unreported-decisions.md)
- [A recovery from backups older than a line overloaded it](bug-recovery-omits-added-line.md)
- [After a recovery from an old backup, a cancelled replacement reads accepted](bug-recovery-revives-forgotten-replacement.md)
- [After a recovery from an old backup, forgotten IDs got false responses](bug-recovery-revives-forgotten-shifts.md)
- [A client that was entered again dropped revocations](bug-reentered-client-drops-revocations.md)
- [The refusal of a copy shows a site that another meter has its readings](bug-refusal-shows-another-meter.md)
- [A refused limit was applied later](bug-refused-limit-applied-later.md)
- [A refused limit with a partial interval was applied later](bug-refused-partial-limit-applied-later.md)
- [A region whose log time is ahead needs a rebuild](bug-region-ahead-needs-rebuild.md)
- [A site with a correct clock cancelled its shifts after an outage](bug-region-outage-reads-as-clock-skew.md)
- [A lifetime register with one high reading was imported as a load](bug-register-with-outliers.md)
- [A scaled copy of a regular load got a second budget](bug-regular-load-copy.md)
- [A site's new token was already revoked](bug-reissued-site-token-is-revoked.md)
- [Another region's tombstone read as a shift's cancellation](bug-rejected-cancellation-reads-cancelled.md)
- [A rejected cancellation took effect](bug-rejected-cancellation-takes-effect.md)
- [A relative time raised a limit early](bug-relative-time-raises-limit-early.md)
- [Relaxing a job took away its admission](bug-relaxed-job-loses-admission.md)
- [A revocation that reached only copies of nodes reported success](bug-remote-keys-revocation-reports-success.md)
- [Removing a site lowered the reported epsilon of an alliance of 0.1.0](bug-removal-lowers-block-epsilon.md)
- [A removal released a renumbered site](bug-removal-releases-renumbered-site.md)
- [Enable secure_delete for every history write](bug-remove-leaves-readings-in-file.md)
- [A rename crashed the operator](bug-rename-crashes-operator.md)
- [A renewal during an export doubled its rows and totals](bug-renewal-doubles-export.md)
- [Renewal left default tokens that could not be revoked](bug-renewal-orphans-default-tokens.md)
- [A renumbered site got a second budget](bug-renumbered-site-second-budget.md)
- [A renumbered site with daily gaps got a second budget](bug-renumbered-sparse-site-second-budget.md)
- [Repeated single runs credited intervals that they dropped](bug-repeated-once-credits-dropped-interval.md)
- [`member approve --replace` kept the stolen key](bug-replace-keeps-stolen-key.md)
- [A replaced shift of a stopped daemon stays held](bug-replaced-daemon-shift-stays-held.md)
- [A replaced node's directory blocked the others](bug-replaced-node-blocks-install.md)
- [A replaced operator got revoked default tokens](bug-replaced-operator-gets-revoked-tokens.md)
- [A transit line counted a replacement twice](bug-replacement-counts-twice-after-attestation.md)
- [Calls on a later event loop raised RuntimeError](bug-replacement-event-bound-to-old-loop.md)
- [A replacement was accepted after its base had ended](bug-replacement-of-ended-shift-accepted.md)
- [Restarted operators accepted an older model as the latest](bug-restart-accepts-older-model.md)
- [`cluster restart` hung after an address change](bug-restart-hangs-after-address-change.md)
- [A restarted leader was ready before its first commit](bug-restarted-leader-ready-too-early.md)
- [A restarted region accepted a revoked token](bug-restarted-region-accepts-revoked-token.md)
- [Restoring current backups refunded a budget](bug-restored-backups-refund-budget.md)
- [A restored ledger copy was reported as current](bug-restored-copy-reports-old-epsilon.md)
- [A restored gateway accepted a revoked token](bug-restored-gateway-accepts-revoked-token.md)
- [A restored operator issued revoked tokens](bug-restored-operator-issues-revoked-token.md)
- [A recovery from an old backup counted a revocation twice](bug-restored-revocation-ends-twice.md)
- [A resumed member read `ready` while it was fenced](bug-resumed-member-is-ready-while-fenced.md)
- [Resumed operators aborted the next round](bug-resumed-operator-aborts-round.md)
- [`round retry` did not extend a collecting round](bug-retry-keeps-collection-deadline.md)
- [A worker with the process ID of the client's creator blocked](bug-reused-process-id-hangs-client.md)
- [A row's revision wrapped around](bug-revision-wrap.md)
- [A partial list of revocations looked complete](bug-revocation-list-incomplete.md)
- [Revoking another operator's token ID reported success](bug-revoke-id-of-other-operator.md)
- [`token revoke --id` refused the issuer's name in another case](bug-revoke-id-operator-case.md)
- [A revoked token completed a request](bug-revoked-token-completes-request.md)
- [Rewriting `jobs.toml` took away an admission](bug-rewritten-job-file-loses-admission.md)
- [A waiting job took an admission while `jobs.toml` was rewritten](bug-rewritten-job-file-yields-to-waiting-job.md)
- [A region that had detected its rollback booked another line above a lost limit](bug-rollback-halts-one-stream.md)
- [A region missed a rollback that a peer could have shown](bug-rollback-hidden-by-later-messages.md)
- [A rollback of a region's disks lost a limit undetected](bug-rollback-loses-limit-undetected.md)
- [A group whose machines were rolled back looks intact](bug-rolled-back-group-looks-intact.md)
- [A rolled-back region listed its old revocations as complete](bug-rolled-back-region-lists-old-revocations.md)
- [A rolled-back region refused an accepted shift whose ID was ahead](bug-rolled-back-region-refuses-accepted-id.md)
- [A region that had detected its rollback served its old state](bug-rolled-back-region-serves-old-state.md)
- [A coarsely rounded copy of a regular load is stored](bug-rounded-regular-copy-is-stored.md)
- [Rounds starved on a busy machine](bug-rounds-starve-on-busy-machine.md)
- [A cancellation of a lost shift stayed open](bug-routeless-cancellation-stays-open.md)
- [A rebuild under cluster version 4 left a revocation without a route](bug-routeless-revocation.md)
- [A shift without a route was counted on another route](bug-routeless-shift-counted-on-another-route.md)
- [Row order swapped the autumn hours](bug-row-order-swaps-autumn-hour.md)
- [Prices in a second currency stopped the daemon](bug-second-currency-disables-site.md)
- [A second restart released a shift that the equipment still followed](bug-second-restart-releases-running-shift.md)
- [One site's cancellations blocked a stream](bug-shared-id-half.md)
- [A short register with one fall was imported as a load](bug-short-register-is-load.md)
- [A short retention turned merging off](bug-short-retention-stops-merging.md)
- [Lowering interval_minutes withdrew the running setpoint](bug-shorter-interval-drops-setpoints.md)
- [An export with `--since` omitted a cut-off source's cancellation](bug-since-export-omits-cancellation.md)
- [A transient fault suspended an honest operator](bug-single-failure-blames-operator.md)
- [The revision of `site run --once` removes the running setpoint](bug-single-run-drops-running-setpoint.md)
- [`site run --once` ignored an open `jobs.toml`](bug-single-run-ignores-open-job-file.md)
- [`site run --once` leaves an adopted shift booked and unused](bug-single-run-leaves-adopted-shift-idle.md)
- [`site run --once` dated `stored_kwh` at the next interval](bug-single-run-misdates-stored-energy.md)
- [`site run --once` reads a half-written `jobs.toml`](bug-single-run-reads-truncated-job-file.md)
- [A site with a wrong clock ran remote load outside its booking](bug-site-clock-skew-runs-unbooked-load.md)
- [A power loss could lose a site's new directories](bug-site-directories-not-synced.md)
- [Hints of site shares stalled the leader of a full line](bug-site-hints-stall-leader.md)
- [A site's name can be taken for a statistic, and the reverse (open)](bug-site-name-resembles-statistic.md)
- [A new site share ignored earlier shifts](bug-site-share-ignores-earlier-shifts.md)
- [A corrected clock still counted as skewed through a gateway of 0.3.0](bug-skew-persists-with-old-gateway.md)
- [One slow aggregator aborted every round](bug-slow-aggregator-stops-training.md)
- [A slow apply_command made an admitted job late](bug-slow-apply-makes-admitted-job-late.md)
- [Beside a dead and a slow follower, no acceptance was timely](bug-slow-follower-makes-acceptances-late.md)
- [A snapshot download collapsed on a slow link](bug-slow-link-stalls-snapshot-download.md)
- [An operator's slow clock destroyed a site's token](bug-slow-operator-clock-destroys-token.md)
- [A site with an old disk used a lower model version](bug-slow-operator-clock-lowers-model-version.md)
- [An operator with a slow clock forced key rotations](bug-slow-operator-clock-rotates-keys.md)
- [Two slow readers blocked a gateway's model downloads](bug-slow-readers-block-model-downloads.md)
- [A slow site clock left gaps between setpoints](bug-slow-site-clock-leaves-gaps.md)
- [Barely used site shares hid an exhausted one from the hints](bug-small-shifts-hide-site-share.md)
- [A follower's download stopped the leader's merges](bug-snapshot-download-stops-merging.md)
- [A table sorted by local time swapped the autumn hours](bug-sorted-table-swaps-autumn-hour.md)
- [The spent epsilon fell to 0 after a restart or restore](bug-spent-epsilon-falls-to-zero.md)
- [An outdated authority reinstated a revoked key](bug-stale-authority-reports-in-force.md)
- [A temporary refusal of the token ended a client's revocations](bug-stale-gateway-ends-revocations.md)
- [A region stopped if a replica stalled during another one's planned stop](bug-stall-during-planned-stop.md)
- [Stalls make decisions late](bug-stalls.md)
- [A standby meter leaves later sites unconfirmed (given up)](bug-standby-meter-blocks-later-sites.md)
- [Read headers that name a start as interval starts](bug-start-header-read-as-end.md)
- [Stated intervals were ignored](bug-stated-interval-is-ignored.md)
- [An expired certificate hid the other actions in /status](bug-status-action-overwritten.md)
- [Admitted jobs fall short when every apply_command takes 25 s (partly fixed)](bug-steady-slow-calls-make-jobs-late.md)
- [A transit region that was stopped beyond retention settled a revoked shift in full](bug-stopped-transit-bills-revoked-shift.md)
- [A stored copy of forwarded readings got a second budget](bug-stored-copy-second-budget.md)
- [`subscribe` refused an added region](bug-subscribe-refuses-added-region.md)
- [An abandoned apply_command moved load after the acknowledgement](bug-surviving-apply-command-overloads-line.md)
- [A callback that failed in a TaskGroup was not repeated](bug-task-group-callback-not-repeated.md)
- [A temporary NEM12 channel made gaps of other days](bug-temporary-channel-drops-other-days.md)
- [A rounded copy got a second budget if it was shifted in time or counted in pulses](bug-time-shifted-copy-gets-budget.md)
- [A trainer that called `sys.exit` ended its operator](bug-trainer-exit-ends-operator.md)
- [An acknowledgement counted shifts that it did not free](bug-transit-acknowledgement.md)
- [An attestation on a transit line was `applied` without a revoked shift](bug-transit-attestation-omits-revoked-shift.md)
- [A transit line's export omitted an accepted shift](bug-transit-export-omits-accepted-shift.md)
- [A transit line exported a revoked shift as accepted](bug-transit-exports-revoked-shift-as-accepted.md)
- [A transit region ended its rebuild before the source](bug-transit-rebuild-ends-before-source.md)
- [A transit line's summary billed a cancelled shift](bug-transit-summary-bills-cancelled-shift.md)
- [Two stopped aggregators aborted the round](bug-two-aggregators-before-seal.md)
- [Refuse dates that may start with a two-digit year](bug-two-digit-year-guessed.md)
- [Two models of one round could be certified with 16 to 18 holders](bug-two-models-above-15-holders.md)
- [Before activation, a restart did not resume training after a forced recovery](bug-unactivated-recovery-strands-model.md)
- [An interval whose apply_command failed stays booked (given up)](bug-unapplied-interval-stays-booked.md)
- [An uncertain replacement stayed open for 60 s](bug-uncertain-replacement-stays-open.md)
- [A disk from before cluster version 5 imposed its uncommitted endings](bug-uncommitted-ending-of-older-disk.md)
- [A forced recovery ended a shift whose replacement was refused](bug-uncommitted-replacement-ends-shift.md)
- [A forced recovery billed a shift from an uncommitted vote](bug-uncommitted-vote-billed-early.md)
- [An unconfirmed line revoked other shifts than its previews listed](bug-unconfirmed-curtailment-differs-from-preview.md)
- [A column that started with an unknown marker was dropped](bug-unknown-marker-drops-column.md)
- [`?preview=true` curtailed for real](bug-unknown-query-parameter-ignored.md)
- [A shift that only read `unknown` was billed, and exports waited](bug-unknown-shift-billed-early.md)
- [A corrupt file made a running node ignore revocations](bug-unparsable-file-keeps-revoked-token.md)
- [A bad jobs.toml prevented a restart](bug-unparsable-jobs-file-prevents-restart.md)
- [A revocation that reached no node reported success](bug-unpublished-revocation-reports-success.md)
- [A leader that its clients could not reach kept leading](bug-unreachable-leader-keeps-leading.md)
- [A node that a revocation has not reached accepts the token](bug-unreached-node-accepts-revoked-token.md)
- [A node started with a corrupt manifest](bug-unverified-manifest.md)
- [An upgrade exposed the last operator of 0.3.0](bug-upgrade-exposes-last-operator.md)
- [A confirmation made with 0.3.0 can be revoked after the upgrade](bug-upgrade-revokes-confirmation.md)
- [The rolling upgrade test failed for four hours in every 36](bug-upgrade-test-time-of-day.md)
- [A partly regular load that 0.3.0 had imported could be copied](bug-upgraded-store-misses-partly-regular-copy.md)
- [A regular load that 0.3.0 had imported could be copied](bug-upgraded-store-misses-regular-copy.md)
- [The fault checker excused more than the faults explain](bug-weakened-checks.md)
- [Every region of a route loses the same shift](bug-whole-route-loses-shift.md)
- [A region stops if its leader fails while a wiped replica refills](bug-wipe-then-leader-loss-stops-region.md)
- [A worker's replacement acknowledged a shift of the program's earlier run](bug-worker-acknowledges-inherited-shift.md)
- [A worker's `close()` skipped the acknowledgement of its replacement](bug-worker-close-skips-acknowledgement.md)
- [An ended worker's shift outside the home region was revoked unnoticed](bug-worker-region-has-no-subscriber.md)
- [A worker's second replacement was refused](bug-worker-second-replacement-refused.md)
- [With exactly 10 holders, a wrong public-key share stopped training for an epoch](bug-wrong-key-share-with-ten-holders.md)
- [A site under 8 days old used a degraded model unchecked](bug-young-site-uses-degraded-model.md)
- [Zero readings gave a renumbered meter a second budget](bug-zero-readings-grant-second-budget.md)
- [A token's `nbf` claim was ignored](bug-token-start-is-ignored.md)
- [A leader read an entry that it had just compacted](bug-leader-reads-compacted-entry.md)

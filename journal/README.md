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

## Gateways and clients

- [A silent gateway](client-failover.md)
- [What a client may report](client-outcomes.md)
- [Admission control](gateway-admission.md)
- [Sites that collect on one gateway](gateway-balance.md)
- [The gateway's listener and request path](gateway-event-loop.md)
- [The gateway's request path in kernels](gateway-kernels.md)
- [Overload](overload.md)
- [A rolling restart without late answers](rolling-restart.md)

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

## Bugs

- [`line acknowledge` failed on a region's second line](bug-acknowledge-second-line.md)
- [An attestation was applied without effect](bug-attest-applied-without-effect.md)
- [The authority's backup lost signing keys](bug-authority-restore-loses-signing-keys.md)
- [A backup omitted the model checkpoints](bug-backup-omits-checkpoints.md)
- [Accept clock ranges across a clock change](bug-clock-ranges-read-as-offsets.md)
- [A lower collection timeout aborted every round](bug-collection-timeout-not-adopted.md)
- [Check a region's price under the write lock](bug-concurrent-imports-store-two-prices.md)
- [An `async def` callback was acknowledged without running](bug-coroutine-callback-acknowledged-unrun.md)
- [One corrupt revocation blocked all later ones](bug-corrupt-entry-blocks-revocations.md)
- [A departed node's directory blocked `member install`](bug-departed-operator-blocks-install.md)
- [A departure just after a key generation stopped training](bug-departure-voids-key-epoch.md)
- [A dry run invalidated a backup](bug-dry-run-invalidates-backup.md)
- [Running operators ignored enabled training (open)](bug-enabled-training-not-adopted.md)
- [`export --at` omitted held shifts](bug-export-at-omits-held-shifts.md)
- [Failing callbacks blocked the others](bug-failing-callbacks-starve-others.md)
- [A recovered round log was behind the operators](bug-forced-recovery-needs-operator-restart.md)
- [Training never resumed after a forced recovery of five aggregators](bug-forced-recovery-strands-model.md)
- [A fork lost the subscriptions](bug-forked-client-loses-subscriptions.md)
- [One line's changes blocked its region's other lines](bug-full-audit-trail.md)
- [A full disk kept a revoked token valid](bug-full-disk-keeps-revoked-token.md)
- [Do not read GMT/BST headers as UTC](bug-header-overrides-timezone-option.md)
- [A hung trainer leaked one model in every round](bug-hung-trainer-leaks-models.md)
- [An interrupted `member apply` could not be repeated](bug-interrupted-apply-cannot-repeat.md)
- [An interrupted call acknowledged a replaced shift](bug-interrupted-replacement-acknowledged.md)
- [A late departure invalidated published models](bug-late-manifest-voids-models.md)
- [Revocations stopped with the main thread](bug-main-thread-exit-stops-revocations.md)
- [Store a gap where a channel's value is missing](bug-missing-channel-counts-as-zero.md)
- [Refuse NEM12 files that lack a configured channel](bug-nem12-channel-correction-replaces-sum.md)
- [A network outage got a correct operator suspended](bug-network-outage-blames-operator.md)
- [A new event loop lost the subscriptions](bug-next-event-loop-loses-subscriptions.md)
- [One failed link between aggregators aborted the round](bug-one-failed-link-aborts-round.md)
- [An operator that trains alone reveals its mean gradient (open)](bug-operator-trains-alone.md)
- [A line above its limit read open](bug-pending-limit-shown-as-open.md)
- [Keep a stored price in its region](bug-price-import-moves-other-region.md)
- [Do not take a total price for a SMARD column](bug-private-price-taken-for-smard.md)
- [A raised limit started early](bug-raised-limit-starts-early.md)
- [Some exceptions ended the delivery of revocations](bug-raising-callback-not-repeated.md)
- [A client that was entered again dropped revocations](bug-reentered-client-drops-revocations.md)
- [A refused limit was applied later](bug-refused-limit-applied-later.md)
- [A site's new token was already revoked](bug-reissued-site-token-is-revoked.md)
- [Enable secure_delete for every history write](bug-remove-leaves-readings-in-file.md)
- [Renewal left default tokens that could not be revoked](bug-renewal-orphans-default-tokens.md)
- [`member approve --replace` kept the stolen key](bug-replace-keeps-stolen-key.md)
- [A restored gateway accepted a revoked token](bug-restored-gateway-accepts-revoked-token.md)
- [`round retry` did not extend a collecting round](bug-retry-keeps-collection-deadline.md)
- [A revoked token completed a request](bug-revoked-token-completes-request.md)
- [One site's cancellations blocked a stream](bug-shared-id-half.md)
- [An operator's slow clock destroyed a site's token](bug-slow-operator-clock-destroys-token.md)
- [An outdated authority reinstated a revoked key](bug-stale-authority-reports-in-force.md)
- [Read headers that name a start as interval starts](bug-start-header-read-as-end.md)
- [An acknowledgement counted shifts that it did not free](bug-transit-acknowledgement.md)
- [Two stopped aggregators aborted the round](bug-two-aggregators-before-seal.md)
- [Refuse dates that may start with a two-digit year](bug-two-digit-year-guessed.md)
- [`?preview=true` curtailed for real](bug-unknown-query-parameter-ignored.md)
- [A revocation that reached no node reported success](bug-unpublished-revocation-reports-success.md)
- [A node started with a corrupt manifest](bug-unverified-manifest.md)
- [The rolling upgrade test failed for four hours in every 36](bug-upgrade-test-time-of-day.md)

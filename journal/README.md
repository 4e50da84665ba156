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
- [Final answers across a recovery](final-answers.md)
- [Copies of the streams for a peer's followers](follower-copies.md)
- [One table of shift transitions](shift-transitions.md)
- [A spare connection for the first lost packet](spare-connection.md)
- [Resending only what changed](incremental-resend.md)
- [How long a shift waits for its votes](vote-timeouts.md)
- [Limit schedules and caps](limit-schedules.md)
- [Tombstones of line changes](tombstones.md)
- [One definition of an exceeded limit](excess-definition.md)
- [Further counters: interfaces and sinks](further-counters.md)
- [The price that a buyer has read](sink-prices.md)
- [Pages that depend only on the reader's shifts](scan-pages.md)
- [Calls that cost in proportion to their output](call-costs.md)

## The request path's speed

- [Late answers on separate machines](answer-times.md)
- [Throughput of a replica in batches](batch-throughput.md)
- [The runs behind the figures of 0.3.0](measurements-0.3.0.md)
- [The runs behind the figures of 0.5.0](measurements-0.5.0.md)
- [What cluster version 7 costs on the request path](cost-of-version-7.md)
- [Figures of earlier releases](earlier-figures.md)
- [The slowest requests at 25,000 a second](latency.md)
- [The leader's cost for each request](leader-cost.md)
- [Decisions under packet loss](packet-loss.md)
- [The replica's loop](replica-loop.md)
- [Rounds beside the reservation logs](round-interference.md)
- [Separate machines](scale.md)
- [Snapshots and sealed rows under load](snapshot-stalls.md)
- [The cost of one step](step-cost.md)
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
- [Searching for old rows one entry ahead](search-lookahead.md)
- [What limits the throughput of one machine](saturation.md)
- [What a takeover costs](takeover-cost.md)
- [What a handover costs](handover-cost.md)
- [The tenth minute](aged-store.md)
- [Queries that leave the leader its term](query-isolation.md)
- [Routine operations on 200 million shifts](routine-operations.md)
- [The busiest leader in batches](batch-roofline.md)
- [Timeouts and curtailments in the compiled stage](compiled-commands.md)
- [A replica's memory](replica-memory.md)
- [The compiled data plane on separate machines](separate-machines-0.5.0.md)
- [Why a saturated leader stayed saturated](sustained-saturation.md)
- [300,000 single requests a second on one machine](single-requests.md)
- [Where the time goes](where-the-time-goes.md)
- [The targets at the end of the speed work](target-figures.md)
- [The faults at the rated load](failure-measurements.md)

## Gateways and clients

- [A silent gateway](client-failover.md)
- [What a client may report](client-outcomes.md)
- [Admission control](gateway-admission.md)
- [Sites that collect on one gateway](gateway-balance.md)
- [The gateway's listener and request path](gateway-event-loop.md)
- [The gateway's request path in kernels](gateway-kernels.md)
- [Overload](overload.md)
- [Sustained overload](sustained-overload.md)
- [A rolling restart without late answers](rolling-restart.md)
- [Gateway leases](gateway-leases.md)
- [The gateway in the engine](gateway-engine.md)
- [Repeats at the gateway](gateway-repeats.md)
- [A gateway proves its key](key-proofs.md)
- [Bookable power by route](bookable-power.md)
- [Which program acknowledges a revocation](request-log.md)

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
- [A curtailment in steps](curtailment-steps.md)
- [The first revocation of a large curtailment](curtailment-proofs.md)
- [Checkpoints of a curtailment](curtailment-checkpoints.md)
- [A degraded machine stops leading](degraded-leader.md)
- [A fixed election timeout](fixed-election-timeout.md)
- [Learners: moving a replica, and growing a region](learners.md)
- [One durable write for each commit](one-durable-write.md)
- [Raft's steady state in kernels](raft-kernels.md)
- [Elections on starved cores](overload-elections.md)
- [A standby in another region](standby.md)
- [One derivation of a region's members](region-membership.md)
- [A review of the consensus and trust rules of 0.5](consensus-review-0.5.md)

## Training and privacy

- [Direct or hybrid ciphertexts](crypto-layouts.md)
- [Speed of the cryptography](crypto-speed.md)
- [Differential privacy: what gets noise, and for how long](differential-privacy.md)
- [A bound on the decryption of a single gradient](gradient-quorum.md)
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
- [A committee of key holders for 32 operators](key-committee.md)
- [Quorums from the rosters instead of the key](roster-quorums.md)
- [Operators that do not train](line-owners.md)
- [Training after every clock was ahead](round-offset.md)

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
- [A call of `apply_command` without a confirmation](site-unknown-outcomes.md)
- [No setpoint waits for the optimizer](site-optimizer.md)
- [Setpoints that equipment can follow](equipment-constraints.md)
- [Fleets](fleets.md)
- [The fleet check at the documented sizes](fleet-check.md)
- [Table sources: a series remembers what its files said about their meter](table-sources.md)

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
- [Retiring cluster version 5](retiring-version-5.md)
- [Retiring cluster version 4](retiring-version-4.md)
- [Backups that leave the machine](backup-archives.md)
- [The first compilation](compile-time.md)
- [Independent checks of the rules of 0.5](independent-checks-0.5.md)
- [An independent check of the promises about load shifts](promise-check-0.5.md)
- [An independent check of training, sites and fleets](training-check-0.5.md)
- [The limits that 0.5.0 documented, and what became of each](documented-limits.md)
- [The check of the promises for 0.6.0](promise-check-0.6.md)
- [Review of the checks that changed after 0.5.0](review-of-changed-checks.md)

## Bugs

[The bug notes](bugs/README.md) are grouped by area, with each area's causes.

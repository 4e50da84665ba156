# Bugs

One note for each bug: its cause, the fix, what failed and its tests, as they were then. Names such as KR22 are from the testers' lists, which are not in this repository.
[Known issues](../../README.md#known-issues) has the bugs that are open today.

## Deciding shifts

A rule was checked once, when a request arrived, although its inputs could change before the decision. Or the leader reordered work that shared a site or a shift.

- [A batch was decided out of order](shifts/batch-decided-out-of-order.md)
- [A cancelled shift read `cancelling` after a recovery](shifts/cancelled-shift-reads-cancelling.md)
- [A rebuilt region exported `cancelled` shifts as `cancelling`](shifts/cancelled-shift-returns-to-cancelling.md)
- [A participant that is cut off beyond retention missed an ending](shifts/cut-off-participant-misses-ending.md)
- [A failed call named the wrong cause](shifts/error-hides-its-cause.md)
- [A finished shift was revoked](shifts/finished-shift-revoked.md)
- [Hints omitted the operators' shares](shifts/hints-omit-operator-share.md)
- [Other sites' shifts lowered a site's figure in `cerise capacity`](shifts/others-shifts-lower-site-capacity.md)
- [`cerise capacity` applied the site share under a quota](shifts/capacity-applies-share-under-quota.md)
- [A transit region in its cold start attracted shifts](shifts/closed-transit-attracts-shifts.md)
- [Other operators' refusals evicted a flexible request's votes](shifts/evicted-votes.md)
- [Hints omitted a site's share](shifts/hints-omit-site-share.md)
- [A replacement was accepted after its base had ended](shifts/replacement-of-ended-shift-accepted.md)
- [A row's revision wrapped around](shifts/revision-wrap.md)
- [One site's cancellations blocked a stream](shifts/shared-id-half.md)
- [A new site share ignored earlier shifts](shifts/site-share-ignores-earlier-shifts.md)
- [Barely used site shares hid an exhausted one from the hints](shifts/small-shifts-hide-site-share.md)
- [A late load generator got `past_window`, which the checker took for a wrong status](shifts/late-generator-past-window.md)
- [A starved load generator made correct servers fail the checks](shifts/starved-generator-false-violations.md)
- [An uncertain replacement stayed open for 60 s](shifts/uncertain-replacement-stays-open.md)
- [Refusals disclosed a sink that was offered to others](shifts/private-sink-discloses-offer.md)

## Limits, curtailment and attestations

Most said `applied`, or gave a count, from what one region or one call had seen. The others had a second rule for selecting shifts, which disagreed with the first.

- [`line acknowledge` reported a transit line that it had not freed](limits/acknowledge-applied-across-partition.md)
- [An acknowledgement was applied without effect](limits/acknowledge-applied-without-effect.md)
- [`line acknowledge` called an unfreed shift acknowledged](limits/acknowledge-counts-unfreed-shift.md)
- [`line acknowledge` failed on a region's second line](limits/acknowledge-second-line.md)
- [An attestation was applied without effect](limits/attest-applied-without-effect.md)
- [Before activation, a silent source blocked a whole attestation](limits/attestation-blocked-before-activation.md)
- [Attestations delay a curtailment while a region rebuilds (partly fixed)](limits/attestations-delay-curtailment.md)
- [A confirmation read `applied` above the limit](limits/confirmation-reads-applied.md)
- [A repeated curtailment counted no shifts](limits/curtailment-count-after-retry.md)
- [A curtailment revoked a shift that fitted](limits/curtailment-revokes-fitting-shift.md)
- [A curtailment revoked the older shift](limits/curtailment-revokes-older-shift.md)
- [One line's changes blocked its region's other lines](limits/full-audit-trail.md)
- [An interrupted attestation became `applied` without its rest](limits/interrupted-attestation-reads-applied.md)
- [A limit reads `applied` if the region and its caller are both ahead](limits/limit-applied-when-caller-is-ahead.md)
- [During a backlog, line reports made other sites' listings fail](limits/line-reports-starve-site-listings.md)
- [After 10,000 unacknowledged revocations, a line listing read all later shifts](limits/open-file-blocks-line-listing.md)
- [With millions of unacknowledged revocations, a line listing timed out](limits/many-revocations-block-line-listing.md)
- [With full audit trails, line listings caused elections](limits/line-listing-deposes-leader.md)
- [Sites' listings of 127 lines made other sites' decisions late](limits/line-listings-stall-leader.md)
- [`line show` named the sites of the previous call](limits/line-show-names-stale-sites.md)
- [After a step of over 21 hours, `line show` marked nothing as pending](limits/long-step-hides-pending-limit.md)
- [Many line changes stalled a region in every interval](limits/many-changes-stall-region.md)
- [A pending attestation freed a later revocation](limits/pending-attestation-frees-later-revocation.md)
- [A line above its limit read open](limits/pending-limit-shown-as-open.md)
- [A preview listed nothing, or described another change](limits/preview-without-curtail-lists-nothing.md)
- [A raised limit started early](limits/raised-limit-starts-early.md)
- [A refused limit was applied later](limits/refused-limit-applied-later.md)
- [A refused limit with a partial interval was applied later](limits/refused-partial-limit-applied-later.md)
- [A relative time raised a limit early](limits/relative-time-raises-limit-early.md)
- [A transit line counted a replacement twice](limits/replacement-counts-twice-after-attestation.md)
- [An acknowledgement counted shifts that it did not free](limits/transit-acknowledgement.md)
- [An attestation on a transit line was `applied` without a revoked shift](limits/transit-attestation-omits-revoked-shift.md)
- [An unconfirmed line revoked other shifts than its previews listed](limits/unconfirmed-curtailment-differs-from-preview.md)
- [An appended table was read with the first one's columns](limits/appended-table-misread.md)
- [An applied limit read `pending` beside a later cap](limits/applied-limit-reads-pending.md)
- [An archive skipped the revision check](limits/archive-skips-revision-check.md)
- [A cap refused a smaller replacement](limits/cap-refuses-smaller-replacement.md)
- [A cap on an interface tolerated only the highest limit](limits/cap-revokes-weighted-load.md)
- [A confirmation stayed `pending` under a cap](limits/confirmation-reads-pending-under-cap.md)
- [2,000 acknowledgements blocked further ones for nine days](limits/full-trail-blocks-acknowledgements.md)
- [A large curtailment delayed every other one in its region](limits/large-curtailment-delays-other-lines.md)
- [A large curtailment exhausted the leader's memory](limits/large-curtailment-exhausts-memory.md)
- [The preview of a large curtailment never answered](limits/large-preview-never-answers.md)
- [`line show` and `line schedule` demanded a competitor's token](limits/line-show-needs-owners-token.md)
- [Mixed decimal marks multiplied a limit by 1,000](limits/mixed-decimal-marks.md)
- [A change that had aged out was applied again](limits/old-change-id-is-applied-again.md)
- [An outdated revision applied after 55 other loads](limits/outdated-revision-overwrites-limits.md)
- [A recovery turned a refused limit into an applied one](limits/recovery-applies-refused-limit.md)
- [A refused limit was applied when another token repeated it](limits/refused-limit-applied-with-other-token.md)
- [A refused limit applied after 10,000 other refusals](limits/refused-limit-is-forgotten.md)
- [Two rows from 02:00 to 03:00 refused a table of limits](limits/repeated-hour-rows-refused.md)
- [A schedule was applied again after 1,100 later loads](limits/repeated-schedule-is-applied-again.md)
- [Unacknowledged replacements kept a curtailment from revoking anything](limits/replaced-shifts-block-curtailment.md)
- [A series for one line or area limited the whole border](limits/series-of-one-line-limits-border.md)
- [A new interface or site share stopped its region](limits/new-interface-stops-region.md)
- [A new interface closed a working line, at any time after an overlapping loss](limits/new-interface-closes-confirmed-line.md)
- [An interface that is added during its region's recovery closes a working line (open)](limits/counter-added-in-recovery-closes-line.md)
- [Regions that have never started keep line changes `pending`](limits/unstarted-regions-keep-changes-pending.md)
- [A new import interface counted a replacement twice](limits/new-interface-counts-replacement-twice.md)
- [Attesting a line that region 0 did not know freed that region's import interface](limits/unknown-line-attestation-frees-interface.md)
- [Curtailing a line to a silent region deposed its owner's leaders](limits/unprotected-revocations-depose-leaders.md)
- [A document of offered capacity was said to have no capacities](limits/unsupported-document-error.md)
- [A ZIP archive with Deflate64 ended in a traceback](limits/unsupported-zip-method.md)
- [Withdrawing a misspelled sink said `applied`](limits/withdrawal-creates-sink.md)
- [A withdrawn curtailment kept revoking under a cap](limits/withdrawn-curtailment-keeps-revoking.md)
- [A withdrawn document set its limits](limits/withdrawn-document-raises-limit.md)
- [A large curtailment revoked older shifts before newer ones](limits/curtailment-revokes-older-shifts-first.md)
- [A limit above 0 revoked nothing for a minute and a half](limits/curtailment-reads-victims-first.md)
- [The preview of a limit above 0 timed out with 200 million shifts](limits/partial-preview-times-out.md)
- [An election paused a large curtailment](limits/election-pauses-curtailment.md)
- [A withdrawn limit's victims were revoked for another 0.15 s](limits/withdrawn-limit-revokes-briefly.md)
- [Curtailing a line and its interface revoked another line's shifts that fitted](limits/interface-revokes-fitting-shifts.md)
- [A limit that 0.5.0 refused was applied under cluster version 7](limits/old-refusal-applied-after-upgrade.md)
- [`line show` did not mark an overwritten curtailment as pending](limits/overwritten-limit-listed-in-force.md)
- [A rebuilding region recorded valid limits as invalid](limits/rebuild-marks-valid-limit-invalid.md)
- [A rolled-back region committed old changes, and its recovery kept them](limits/rolled-back-region-applies-old-change.md)
- [A withdrawal that no peer had stored was reported as recorded](limits/recovery-forgets-withdrawal.md)
- [A region on old disks still raised a curtailed limit](limits/rolled-back-region-raises-limit.md)
- [A batch of long cancellations blocked every replica of a region](limits/cancellation-batch-stalls-region.md)
- [After a partition, a backlog drained for minutes](limits/old-backlog-refuses-for-minutes.md)
- [Adding a line beside long schedules stopped every region](limits/added-line-stalls-regions.md)
- [With 127 lines and 32 operators, an idle region kept changing its leader](limits/many-lines-stall-leader.md)
- [The sink of an operator that had left took and billed shifts](limits/departed-owner-sink-stays-bookable.md)
- [A withdrawal blocked another sender's document with the same mRID](limits/withdrawal-blocks-other-border.md)
- [An archive with one mRID from two senders superseded itself](limits/archive-supersedes-itself.md)
- [An election restarted the count for a new interface or site share](limits/election-restarts-count.md)
- [Under a site share, snapshots deposed a leader](limits/site-share-snapshot-deposes-leader.md)
- [During a large curtailment, a line listing made decisions late](limits/line-listing-holds-heap-lock.md)

## Exports and event feeds

A transit region served a period whose terminations it had not received, or a cursor depended on which files one replica had deleted. An export must know how far each source's stream has come.

- [`export --at` billed a cut-off source's cancelled shift](exports/at-export-bills-cancelled-shift.md)
- [An attestation removed shifts from the export of an earlier time](exports/attestation-erases-past-export.md)
- [Cancelled energy wrapped around](exports/cancelled-energy-overflows.md)
- [A gateway of 0.3.0 refused the event cursor of an upgraded one](exports/cursor-refused-during-upgrade.md)
- [A cursor skipped another region's deleted events](exports/cursor-skips-deleted-events.md)
- [After a change of leader, an event cursor skipped a cancellation](exports/cursor-skips-ending-after-leader-change.md)
- [The feed omitted a retained shift's events](exports/events-of-retained-shift-lost.md)
- [`export --at` listed a shift on a line that it had left](exports/export-at-lists-attested-shift.md)
- [The feed kept an acceptance after deleting its cancellation](exports/feed-keeps-acceptance-without-ending.md)
- [`held_mwh` includes power that a replacement also counts](exports/held-energy-includes-replacement.md) (superseded)
- [`--include-refused` hid retained events](exports/include-refused-hides-events.md)
- [A period before a source's outage could not be exported](exports/past-period-export-is-refused.md)
- [An export with `--since` omitted a cut-off source's cancellation](exports/since-export-omits-cancellation.md)
- [A transit region that was stopped beyond retention settled a revoked shift in full](exports/stopped-transit-bills-revoked-shift.md)
- [A transit line's export omitted an accepted shift](exports/transit-export-omits-accepted-shift.md)
- [A transit line exported a revoked shift as accepted](exports/transit-exports-revoked-shift-as-accepted.md)
- [A transit line's summary billed a cancelled shift](exports/transit-summary-bills-cancelled-shift.md)
- [A shift that only read `unknown` was billed, and exports waited](exports/unknown-shift-billed-early.md)
- [An export never finished over a link of 20 Mbit/s](exports/export-fails-on-slow-link.md)
- [A caller could fill another operator's queue of queries](exports/filter-selects-foreign-queue.md)
- [A listing's cursor was the key of another operator's shift](exports/listing-cursor-names-foreign-shifts.md)
- [A sink's owner read the terms of a competitor's job](exports/sink-owner-reads-job-terms.md)
- [A sink's owner read the power of a replacement in a competitor's sink](exports/sink-owner-reads-replacement.md)
- [With quarter-hour prices, `sink export` never completed](exports/sink-export-fails-with-prices.md)
- [A region that had not joined made every export and listing fail](exports/unjoined-region-blocks-settlement.md)
- [A region that had never started made `line acknowledge` and lookups fail](exports/unstarted-regions-block-commands.md)

## Recovering a region

Nearly all have one cause: the lost log alone had an answer, a limit or a time, and the rebuild guessed it. Patching each guess added more bugs. [Derived decisions](../derived-decisions.md), [protected outcomes](../protected-outcomes.md) and [stored line settings](../line-settings.md) removed the cause.

- [An acknowledgement after a recovery revokes an accepted shift](recovery/acknowledgement-revokes-shift-after-recovery.md) (superseded)
- [An `applied` acknowledgement or attestation was lost with the leader](recovery/applied-declaration-is-uncommitted.md)
- [A corrupt sole survivor lost all of its line changes](recovery/corrupt-sole-survivor-loses-log.md)
- [A request that was deferred for a lease ended as `unknown`](recovery/deferred-request-ends-unknown.md)
- [A transit export billed a cancelled shift while its source rebuilt](recovery/export-beside-rebuilding-source.md)
- [A forced recovery refused or moved an accepted shift](recovery/forced-recovery-refuses-accepted-shift.md)
- [A line's listing omitted shifts during a rebuild](recovery/line-listing-omits-shifts-during-rebuild.md)
- [A lost increase of a limit revoked valid shifts](recovery/lost-increase-curtails-shifts.md)
- [An old backup made a healthy region export a cancelled shift as accepted](recovery/old-backup-undoes-forgotten-cancellation.md)
- [After a rebuild, a line held the sum of a shift and its replacement](recovery/rebuild-adds-replacement-to-old-shift.md)
- [A request during a rebuild ended a shift a second time](recovery/rebuild-ends-shift-again.md)
- [A stalled rebuild hid known revocations from a polling site](recovery/rebuild-hides-known-revocations.md)
- [A rebuild waits for every other region](recovery/rebuild-needs-every-region.md)
- [A forced recovery lost refusals that another region had received](recovery/rebuild-omits-refusals.md)
- [A rebuild pushed the revocation of a cancelled shift](recovery/rebuild-revokes-cancelled-shift.md)
- [A rebuild settles a replaced shift for too long](recovery/rebuild-settles-replaced-shift-late.md) (superseded)
- [A rebuilt region's attestation freed a later revocation](recovery/rebuilt-attestation-frees-later-revocation.md)
- [A repeated attestation trusted two regions' times, and freed a later revocation](recovery/attestation-trusts-source-time.md)
- [`region recover` failed if a replica started meanwhile](recovery/recover-fails-beside-starting-replica.md)
- [A recovered region briefly listed its old revocations as complete](recovery/recovered-region-lists-old-revocations.md)
- [Cancellations erased a recovered total](recovery/recovered-total-drops-after-cancellation.md)
- [Two recoveries settled a shift twice](recovery/recoveries-count-old-shifts-twice.md)
- [A source's recovery made a healthy region report retained shifts as deleted](recovery/recovery-blocks-healthy-region-export.md)
- [A forced recovery dropped a limit or an acceptance that its disk had](recovery/recovery-drops-confirmed-entries.md) (superseded)
- [A recovery erased the shifts to an added region](recovery/recovery-erases-shifts-to-added-region.md) (superseded)
- [A forced recovery loses decisions that no other region had received](recovery/recovery-loses-unreported-decisions.md) (superseded)
- [A recovery from backups older than a line overloaded it](recovery/recovery-omits-added-line.md)
- [After a recovery from an old backup, a cancelled replacement reads accepted](recovery/recovery-revives-forgotten-replacement.md)
- [After a recovery from an old backup, forgotten IDs got false responses](recovery/recovery-revives-forgotten-shifts.md)
- [A recovery from an old backup counted a revocation twice](recovery/restored-revocation-ends-twice.md)
- [A region that had detected its rollback booked another line above a lost limit](recovery/rollback-halts-one-stream.md)
- [A region missed a rollback that a peer could have shown](recovery/rollback-hidden-by-later-messages.md)
- [A rollback of a region's disks lost a limit undetected](recovery/rollback-loses-limit-undetected.md) (superseded)
- [A rolled-back region listed its old revocations as complete](recovery/rolled-back-region-lists-old-revocations.md)
- [A rolled-back region refused an accepted shift whose ID was ahead](recovery/rolled-back-region-refuses-accepted-id.md)
- [A region that had detected its rollback served its old state](recovery/rolled-back-region-serves-old-state.md)
- [A recovery counted a replacement twice on an export interface](recovery/recovery-counts-replacement-twice.md)
- [Refusals of IDs from a fast clock prolonged an outage](recovery/fast-clock-prolongs-outage.md)
- [A timeout of an ID from a fast clock was lost beside a no vote](recovery/future-timeout-is-accepted-after-recovery.md)
- [A recovery changed the power of a cancelled flexible shift](recovery/recovery-changes-cancelled-power.md)
- [A cancellation of a lost shift stayed open](recovery/routeless-cancellation-stays-open.md)
- [A rebuild under cluster version 4 left a revocation without a route](recovery/routeless-revocation.md)
- [A shift without a route was counted on another route](recovery/routeless-shift-counted-on-another-route.md)
- [A transit region ended its rebuild before the source](recovery/transit-rebuild-ends-before-source.md)
- [A disk from before cluster version 5 imposed its uncommitted endings](recovery/uncommitted-ending-of-older-disk.md)
- [A forced recovery ended a shift whose replacement was refused](recovery/uncommitted-replacement-ends-shift.md)
- [A forced recovery billed a shift from an uncommitted vote](recovery/uncommitted-vote-billed-early.md)
- [Every region of a route loses the same shift](recovery/whole-route-loses-shift.md) (superseded)
- [A grown region was recovered as a group of three](recovery/grown-region-recovers-as-three.md)
- [After overlapping losses a shift cost 50 times its listed price](recovery/overlapping-losses-reprice-shift.md)
- [After retention was raised, a recovery from a backup lost settlement totals](recovery/raised-retention-loses-totals.md)
- [After retention was raised, a recovered region refused an ID that it had settled](recovery/raised-retention-refuses-accepted-shift.md)
- [A recovery turned a final refusal into an acceptance](recovery/recovery-accepts-refused-shift.md)
- [A recovery decided a refused ID from a fast clock again](recovery/refusal-of-future-id-is-lost.md)
- [A recovery dropped the line and interval of a refusal or revocation](recovery/recovery-changes-revocation-cause.md)
- [A recovery changed the power of a flexible shift that was revoked before its acceptance](recovery/recovery-changes-revoked-power.md)
- [After a recovery on slower clocks, a line was overloaded, a refused ID accepted, and events skipped](recovery/time-goes-back-in-recovery.md)
- [A recovery turned a revoked shift back into an accepted one](recovery/recovery-undoes-revocation.md)
- [A replaced group refused an ID that its successor had accepted](recovery/replaced-group-refuses-accepted-shift.md)
- [Two replaced groups that hear each other kept refusing and accepting (open after a false declaration)](recovery/replaced-groups-grant-each-other-leases.md)
- [A rollback beside a lost region overloaded a line](recovery/rollback-beside-loss-overloads-line.md)
- [A transit line's event feed silently lacked a revocation](recovery/transit-feed-misses-revocation.md)
- [Two promoted standbys never exchanged a frame](recovery/two-promoted-standbys-never-connect.md)
- [A recovery from empty disks hung if its founder was the last to get the revision](recovery/empty-founder-never-founds-group.md)
- [`region recover` replaced a working group that was between two leaders](recovery/recovery-between-two-leaders.md)
- [Two wiped replicas of five asked for a recovery](recovery/wiped-member-counts-three.md)
- [A rolled-back region stayed in its cold start if its leader failed while reading its outbox](recovery/leader-change-hides-rollback.md)
- [A rollback in the maintenance window lost an `applied` limit, and the line reopened](recovery/rollback-before-version-6-raises-limit.md)
- [A rollback to a copy from before an added region revoked `accepted` shifts](recovery/rollback-before-added-region-revokes-acceptance.md)
- [A recovery from a surviving disk revoked `accepted` shifts](recovery/survivor-recovery-revokes-acceptance.md)
- [After `node resume`, a rollback to version 5 lost an `applied` limit for good](recovery/resumed-rollback-raises-limit.md)
- [An event cursor from a region's first half second skipped events after its recovery](recovery/cursor-precedes-first-lead.md)
- [A cursor from a replaced group skipped the new group's events](recovery/replaced-group-cursor-skips-events.md)
- [A rebuild pushes the curtailment of a cancelled shift](recovery/rebuild-curtails-cancelled-shift.md) (open)
- [Decisions were late after a promotion with 200 million shifts](recovery/late-decisions-after-promotion.md) (partly open)

## Clocks

Clocks that were wrong together confirmed each other, since a region had no evidence but wall clocks. See [further sources of time](../time-sources.md).

- [Regions that boot with slow clocks confirm each other](clocks/alliance-boots-with-slow-clocks.md) (superseded)
- [Log time follows a drift of all wall clocks](clocks/common-drift-is-followed.md) (superseded)
- [`node confirm-time` misses the successor of a paused leader](clocks/confirm-time-misses-new-leader.md)
- [An isolated region adopted slow clocks after an outage](clocks/isolated-region-adopts-slow-clocks.md)
- [`14.30` was read as 14:00](clocks/malformed-time-misread.md)
- [An objection confirmed a fast clock, and survived a rebuild](clocks/objection-confirms-fast-clock.md)
- [An objection to slow clocks stopped the regions on 0.3.0](clocks/objection-stops-released-regions.md)
- [Log time stays behind after an unreported pause of all machines](clocks/paused-alliance-stays-behind.md) (superseded)
- [A rebuild blocked the sites' clock check, and a line's other direction](clocks/rebuild-blocks-clock-check-and-other-direction.md)
- [A region whose log time is ahead needs a rebuild](clocks/region-ahead-needs-rebuild.md)

## Stored shifts

One damaged page or failed read cost a whole file or replica, or a disk read ran where other requests waited for it.

- [A replica that downloaded a snapshot said that it had caught up, and blamed another disk](storage/download-asks-to-repair-disk.md)
- [An encrypted backup filled the node's disk](storage/archive-fills-node-disk.md)
- [An encrypted backup was empty if TMPDIR was unusable](storage/archive-omits-small-files.md)
- [A node with a nearly full disk showed no action](storage/status-action-missing-on-full-disk.md)
- [Settlement totals stopped merging](storage/totals-files-grow-without-bound.md)
- [A cold cache makes requests about old shifts late](storage/cold-cache-delays-old-shifts.md)
- [The leader guessed which requests form a batch](storage/cold-replacement-batch-boundary.md)
- [A corrupt first page of a sealed file was never repaired](storage/corrupt-header-page-not-repaired.md)
- [One corrupt page on each of two replicas stopped the region](storage/corrupt-pages-discard-majority.md)
- [A region stopped if each replica's replay needed another corrupt page](storage/corrupt-pages-stop-every-replay.md)
- [Different corrupt pages of totals were never repaired](storage/corrupt-totals-never-repaired.md)
- [Corrupt pages with different shifts are not repaired](storage/overlapping-corrupt-pages.md)
- [A whole snapshot kept a replica's corrupt files](storage/download-keeps-corrupt-files.md)
- [A replica whose store filled over half its disk never rejoined (partly fixed)](storage/snapshot-needs-room-for-two-stores.md)
- [A replica's memory grew while its disk was full](storage/full-disk-grows-memory.md)
- [A leader that could not write or read its files kept leading](storage/leader-without-storage-keeps-leading.md)
- [A read error stopped every replay that needed the page](storage/read-error-stops-replay.md)
- [A lookup of an old shift wrote it to a file again](storage/lookups-write-overlay-files.md)
- [A replica crashed after it had merged totals](storage/merged-totals-decoded-as-rows.md)
- [A short retention turned merging off](storage/short-retention-stops-merging.md)
- [A follower's download stopped the leader's merges](storage/snapshot-download-stops-merging.md)
- [An I/O error read as an empty directory](storage/io-error-reads-as-absence.md)
- [On a file system without fallocate(2), load made replicas exit](storage/log-without-fallocate-stops-replicas.md)
- [The repair of a corrupt page dropped `timeout` refusals](storage/page-repair-drops-timeout-refusals.md)
- [After a few minutes away, a replica downloaded the whole store](storage/absent-replica-downloads-store.md)
- [A backup and a recovery read the whole store more often than needed](storage/backup-repeats-verification.md)
- [An encrypted backup made decisions late](storage/archive-delays-commits.md)

## Replication and failover

A timer was adapted to one fault and delayed the reaction to another, or a member acted on evidence from before a pause or a stop. See [the fixed election timeout](../fixed-election-timeout.md).

- [One site's batches make a failover late for the others](replication/batches-delay-failover.md)
- [A corrupt last block of a log lost an applied limit](replication/corrupt-last-block-loses-limit.md) (superseded)
- [A silent leader makes slow decisions late](replication/failover-adds-to-slow-decisions.md)
- [A fence ends before its member has replayed the log](replication/fence-ends-before-log-replay.md)
- [A lost packet makes a decision late, or refuses a shift that fits](replication/first-packet-loss-refuses-shift.md)
- [`force-recover --discard-log` could not be repeated](replication/full-disk-discard-log-cannot-repeat.md)
- [A restarted replica could not rejoin while another one's disk hung](replication/hung-disk-blocks-rejoin.md)
- [A follower with a hung disk made the leader keep 16 GiB of log](replication/hung-follower-holds-log.md)
- [A change of leader restarted a snapshot download](replication/leader-change-restarts-download.md)
- [A leader read an entry that it had just compacted](replication/leader-reads-compacted-entry.md)
- [A leader stopped reading its gateways and peers after it had offered a snapshot](replication/leader-stops-reading-during-transfer.md)
- [A new leader's long backlog refuses shifts that fit](replication/long-backlog-refuses-shifts.md) (superseded)
- [A restart beside an absent member stopped the group](replication/long-timers-skip-fence.md)
- [A forced recovery moved the time of an acceptance or a cancellation](replication/paused-leader-moves-acceptance.md)
- [A probe that waited through a pause read a fenced member as ready](replication/pending-probe-reads-stale-readiness.md)
- [A follower's planned restart just after its leader went silent stopped the group](replication/planned-stop-after-leader-loss.md)
- [A planned stop ended the fence of a replica that was still downloading](replication/planned-stop-ends-fence-too-early.md)
- [Under CPU load, a planned stop beside a paused replica skipped its fence](replication/planned-stop-misses-fence-under-load.md)
- [A resumed member read `ready` while it was fenced](replication/resumed-member-is-ready-while-fenced.md)
- [A group whose machines were rolled back looks intact](replication/rolled-back-group-looks-intact.md) (superseded)
- [Hints of site shares stalled the leader of a full line](replication/site-hints-stall-leader.md)
- [Beside a dead and a slow follower, no acceptance was timely](replication/slow-follower-makes-acceptances-late.md) (superseded)
- [A snapshot download collapsed on a slow link](replication/slow-link-stalls-snapshot-download.md)
- [A file that took over 120 s was never downloaded](replication/slow-link-restarts-snapshot-download.md)
- [A region stopped if a replica stalled during another one's planned stop](replication/stall-during-planned-stop.md)
- [Stalls make decisions late](replication/stalls.md)
- [A handover cost more than a crash](replication/handover-costs-more-than-crash.md)
- [An approved move kept a promoted standby from handing back](replication/pending-move-blocks-handback.md)
- [A member suggested `node resume` while its group worked](replication/needless-resume-advice.md)
- [A leader that its clients could not reach kept leading](replication/unreachable-leader-keeps-leading.md)
- [A region stops if its leader fails while a wiped replica refills](replication/wipe-then-leader-loss-stops-region.md)
- [A group that stopped as a whole could hang until its watchdog](replication/stopping-group-awaits-fence.md)
- [Failed calls deposed a leader](replication/failed-calls-depose-leader.md)
- [A leader took its waits for the GIL for a slow machine](replication/gil-wait-moves-leadership.md)

## Gateways and HTTP

One connection or site could use an unbounded share of the loop, the memory or the download slots.

- [An aborted download kept its slot](gateways/aborted-download-keeps-slot.md)
- [Acknowledged revocations were listed again](gateways/acknowledged-revocation-returns.md)
- [Overload outlasted a burst if all clients ignored their pauses](gateways/careless-clients-prolong-overload.md)
- [A region whose answers had become late stayed late](gateways/late-region-stays-late.md)
- [An overload raised its own target latency, and its repeats outlasted it](gateways/overload-feeds-itself.md)
- [During an overload on shared cores, merges cut the timely decisions to a quarter](gateways/merges-deepen-overload.md)
- [A planned stop logged "I/O operation on closed epoll object"](gateways/closed-epoll-during-stop.md)
- [A cancellation with the body `{}` got 413](gateways/empty-object-too-large.md)
- [A large listing pinned the gateway's memory](gateways/listing-pins-gateway-memory.md)
- [One site's HTTP requests stalled the gateways](gateways/one-site-stalls-gateways.md)
- [Pipelined batches overloaded an idle gateway](gateways/pipelined-batches-overload-idle-gateway.md)
- [A pipelined request overtook a replacement](gateways/pipelined-request-overtakes-replacement.md)
- [Pipelined shift requests missed the deadline](gateways/pipelined-requests-miss-deadline.md)
- [A partial list of revocations looked complete](gateways/revocation-list-incomplete.md)
- [After a leader's crash, a site learned of a replaced shift's end a minute late](gateways/notice-waits-for-backlog.md)
- [Two slow readers blocked a gateway's model downloads](gateways/slow-readers-block-model-downloads.md)
- [A gateway sent STREAM frames above 1 MiB](gateways/fleet-stream-frame-exceeds-limit.md)
- [An HTTP batch said `accepted` after the shift's revocation was acknowledged](gateways/http-batch-accepts-acknowledged-shift.md)
- [A dropped connection kept its output](gateways/closed-connections-keep-output.md)
- [Unfinished frames pinned a gateway's memory](gateways/fleet-connection-pins-gateway-memory.md)
- [A gateway at its file limit lost its lease](gateways/file-limit-ends-gateway-lease.md)
- [WATCH missed a cancellation whose response went to a lookup](gateways/watch-misses-change-after-lookup.md)
- [One site's polls of its revocations still stalled both gateways](gateways/untimed-handlers-stall-gateways.md)
- [A leader's crash during a large curtailment made decisions late](gateways/replay-saturates-gateway.md)

## The Python client

A subscription or an acknowledgement belonged to a task, event loop or process that ended or forked, while its shift kept running.

- [A rejected cancellation was not repeated while the overload lasted](client/cancellation-waits-for-every-pause.md)
- [The child of a closed parent never acknowledged](client/child-of-closed-parent-never-acknowledges.md)
- [A client beside the site daemon acknowledged the daemon's shift](client/client-acknowledges-daemon-shift.md)
- [`close` left other threads' calls blocked](client/close-hangs-concurrent-calls.md)
- [A closed client booked shifts and dropped their revocations](client/closed-client-books-without-revocations.md)
- [`loop.close()` lost the subscriptions](client/closed-event-loop-loses-subscriptions.md)
- [An `async def` callback was acknowledged without running](client/coroutine-callback-acknowledged-unrun.md)
- [An `async def on_token_refused` never ran](client/coroutine-token-callback-never-runs.md)
- [`export --at` omitted held shifts](client/export-at-omits-held-shifts.md)
- [An export omitted an added region](client/export-omits-added-region.md)
- [Failing callbacks blocked the others](client/failing-callbacks-starve-others.md)
- [One exception in a coroutine filter dropped a revocation](client/failing-coroutine-filter-drops-revocation.md)
- [A fork during a handshake blocked the child](client/fork-during-handshake-deadlocks.md)
- [A fork lost the subscriptions](client/forked-client-loses-subscriptions.md)
- [A forked process acknowledged another one's running load](client/forked-worker-acknowledges-running-load.md)
- [An idle worker ran the callback and could not exit](client/idle-worker-callback-blocks-exit.md)
- [An interrupted call acknowledged a replaced shift](client/interrupted-replacement-acknowledged.md)
- [A lost cancellation was reported as done](client/lost-cancellation-reported-done.md)
- [Revocations stopped with the main thread](client/main-thread-exit-stops-revocations.md)
- [A new event loop lost the subscriptions](client/next-event-loop-loses-subscriptions.md)
- [The previous manifest hid a new region](client/old-manifest-hides-region.md)
- [One overloaded gateway had requests rejected although another was healthy](client/one-overloaded-gateway-pauses-site.md)
- [A parent acknowledged a live worker's shift while its callback ran](client/parent-acknowledges-worker-shift.md)
- [Some exceptions ended the delivery of revocations](client/raising-callback-not-repeated.md)
- [A client that was entered again dropped revocations](client/reentered-client-drops-revocations.md)
- [Another region's tombstone read as a shift's cancellation](client/rejected-cancellation-reads-cancelled.md)
- [A rejected cancellation took effect](client/rejected-cancellation-takes-effect.md)
- [A replaced shift of a stopped daemon stays held](client/replaced-daemon-shift-stays-held.md)
- [Calls on a later event loop raised RuntimeError](client/replacement-event-bound-to-old-loop.md)
- [A worker with the process ID of the client's creator blocked](client/reused-process-id-hangs-client.md)
- [A revoked token completed a request](client/revoked-token-completes-request.md)
- [A temporary refusal of the token ended a client's revocations](client/stale-gateway-ends-revocations.md)
- [`subscribe` refused an added region](client/subscribe-refuses-added-region.md)
- [A callback that failed in a TaskGroup was not repeated](client/task-group-callback-not-repeated.md)
- [`?preview=true` curtailed for real](client/unknown-query-parameter-ignored.md)
- [A worker's replacement acknowledged a shift of the program's earlier run](client/worker-acknowledges-inherited-shift.md)
- [A worker's `close()` skipped the acknowledgement of its replacement](client/worker-close-skips-acknowledgement.md)
- [An ended worker's shift outside the home region was revoked unnoticed](client/worker-region-has-no-subscriber.md)
- [A worker's second replacement was refused](client/worker-second-replacement-refused.md)
- [A lookup returned `accepted` after the revocation was acknowledged](client/lookup-outlasts-revocation.md)
- [A second program of a site freed a running shift](client/second-program-frees-running-shift.md)
- [A run counted as ended between two of its workers](client/remembered-run-frees-live-worker.md)
- [An open client made up the name of a new line](client/new-line-has-wrong-name.md)
- [`line acknowledge` missed a line that its manifest lacked](client/stale-manifest-hides-revocation.md)
- [The first load after a parallel line was added limited one line](client/stale-manifest-limits-wrong-counter.md)
- [The first request log freed running shifts, and kept stopped ones](client/request-log-rules.md)
- [An open client kept its lock on a deleted file](client/deleted-lock-frees-running-shift.md)
- [The entry of an old ID expired before its window](client/old-id-entry-expires-early.md)
- [A script that was open for one site blocked acknowledgements for another](client/other-site-blocks-acknowledgement.md)
- [A read error in the request log counted as no record](client/read-error-misassigns-shift.md)
- [Two packages of one name counted as one program](client/programs-share-a-name.md)
- [The request log took a disk block for each request at low rates](client/request-log-disk-overhead.md)
- [One client's filter disclaimed the shift of another client of its program](client/sibling-filter-frees-running-shift.md)
- [The spawned workers of `python -m package` counted as another program](client/spawned-worker-is-another-program.md)
- [`python -m app.monitor` freed the running load of `python -m app.loads`](client/package-modules-share-identity.md)
- [A restarted program did not acknowledge its own shifts](client/ordinary-restart-changes-program.md)
- [A listener freed the running load of a program that had restarted with other arguments](client/listener-frees-shift-of-changed-command.md)
- [A listener waited for a client that never received the revocation](client/unsubscribed-client-blocks-listener.md)
- [A subprocess that set its parent's `authkey` freed the parent's running load](client/shared-authkey-merges-programs.md)
- [A program freed the shift of a live process with the same command (partly fixed)](client/same-command-frees-live-process.md)
- [A fleet client of 10,000 sites lost its connections after a curtailment](client/large-fleet-never-reconnects.md)
- [Another user's file in the request log blocked an acknowledgement for good](client/other-user-entry-blocks-acknowledgement.md)

## The site daemon

The plan, the bookings and the equipment followed different clocks or different states after a restart, or an admitted job was judged again. See [a site's time](../site-time.md) and [job admission](../job-admission.md).

- [A clock correction that is adopted late credits time that never ran](sites/adopted-correction-credits-future-time.md) (superseded)
- [A daemon cancels a begun shift instead of adopting it](sites/adoption-cancels-started-shift.md)
- [A late revision discharged an empty battery bank](sites/battery-revision-exceeds-capacity.md)
- [A busy site withheld its acknowledgement](sites/busy-site-withholds-acknowledgement.md)
- [Load stayed remote after another program had cancelled its shift](sites/cancelled-shift-keeps-remote-load.md)
- [An admitted job finished late when every apply_command became slow](sites/changed-job-ignores-call-duration.md)
- [A client acknowledged a shift that the daemon had adopted](sites/client-acknowledges-adopted-shift.md)
- [A job lost its admission or its progress once the next interval was decided](sites/decision-ends-running-job.md)
- [The listings before a decision exhausted the operator's call limit](sites/decision-listings-exhaust-call-limit.md) (superseded)
- [A decision omitted a shift that another program had just booked](sites/decision-omits-recent-shift.md) (superseded)
- [An earlier apply_command confirmed a changed job's admission](sites/earlier-call-confirms-changed-job.md)
- [An early decision started a cancelled shift](sites/early-decision-starts-cancelled-shift.md)
- [An unchanged total power hid a slow apply_command](sites/equal-power-hides-slow-call.md)
- [One writer's expired timeout applied to the next writer](sites/expired-writer-timeout-persists.md)
- [A site stays on its local policy after a fast clock is corrected](sites/fast-clock-costs-two-models.md) (superseded)
- [Correct measurements overcharged a battery under a fast operator clock](sites/fast-operator-clock-overcharges-battery.md)
- [Adopting a fast operator clock left a gap in the setpoints](sites/fast-operator-clock-skips-setpoints.md)
- [An operator's fast clock stopped load that was still credited](sites/fast-operator-clock-stops-load.md)
- [An operator's fast clock made its site release the running interval](sites/fast-operator-clock-unbooks-load.md)
- [A feasible job missed its admission](sites/feasible-job-misses-admission.md) (superseded)
- [The first slow apply_command made an admitted job late](sites/first-slow-command-makes-job-late.md)
- [A full disk ended the site daemon](sites/full-disk-ends-daemon.md)
- [An ignored clock correction dropped the running setpoint](sites/ignored-clock-correction-drops-setpoints.md) (superseded)
- [A writer truncated `jobs.toml` between the check and the read](sites/job-file-rewrite-race.md)
- [An operator's lead of over 300 s released a running interval](sites/large-operator-lead-unbooks-load.md)
- [Jobs of a large plan lost the partial intervals of their windows](sites/large-plans-are-approximate.md) (superseded)
- [Sites that listed their shifts at once could not request any](sites/listings-of-all-sites-unmeasured.md)
- [After a leader change, the sites' listings never finished on a large store](sites/listings-collapse-large-store.md)
- [A lower power cap left an impossible job admitted](sites/lowered-cap-keeps-admission.md)
- [A bank with a lowered capacity was discharged when empty](sites/lowered-capacity-discharges-empty-bank.md)
- [A new site with a failing apply_command kept its whole booking](sites/new-failing-site-keeps-bookings.md)
- [A step of the operator's clock stopped its site](sites/operator-clock-step-stops-site.md) (superseded)
- [The operator kept one meter's load as the site's total](sites/operator-keeps-partial-meter-total.md)
- [A shift stayed at full power for its last interval](sites/partly-used-shift-stays-booked.md)
- [One posted job ended the daemon at every start](sites/posted-job-prevents-daemon-start.md)
- [Posted or imported readings did not revise the plan](sites/posted-readings-do-not-revise-plan.md)
- [Progress was credited to an expired job](sites/progress-goes-to-expired-job.md)
- [A progress report took away an admission](sites/progress-report-revokes-admission.md)
- [A reconnected site started load under a revoked shift](sites/reconnected-site-starts-revoked-shift.md)
- [A recovered apply_command started a released shift](sites/recovered-command-starts-released-shift.md)
- [A site with a correct clock cancelled its shifts after an outage](sites/region-outage-reads-as-clock-skew.md)
- [Relaxing a job took away its admission](sites/relaxed-job-loses-admission.md)
- [Repeated single runs credited intervals that they dropped](sites/repeated-once-credits-dropped-interval.md)
- [Rewriting `jobs.toml` took away an admission](sites/rewritten-job-file-loses-admission.md)
- [A waiting job took an admission while `jobs.toml` was rewritten](sites/rewritten-job-file-yields-to-waiting-job.md)
- [Prices in a second currency stopped the daemon](sites/second-currency-disables-site.md)
- [A second restart released a shift that the equipment still followed](sites/second-restart-releases-running-shift.md)
- [Lowering interval_minutes withdrew the running setpoint](sites/shorter-interval-drops-setpoints.md)
- [The revision of `site run --once` removes the running setpoint](sites/single-run-drops-running-setpoint.md)
- [`site run --once` ignored an open `jobs.toml`](sites/single-run-ignores-open-job-file.md)
- [`site run --once` leaves an adopted shift booked and unused](sites/single-run-leaves-adopted-shift-idle.md)
- [`site run --once` dated `stored_kwh` at the next interval](sites/single-run-misdates-stored-energy.md)
- [`site run --once` reads a half-written `jobs.toml`](sites/single-run-reads-truncated-job-file.md)
- [A site with a wrong clock ran remote load outside its booking](sites/site-clock-skew-runs-unbooked-load.md) (superseded)
- [A power loss could lose a site's new directories](sites/site-directories-not-synced.md)
- [A corrected clock still counted as skewed through a gateway of 0.3.0](sites/skew-persists-with-old-gateway.md)
- [A slow apply_command made an admitted job late](sites/slow-apply-makes-admitted-job-late.md)
- [An operator's slow clock destroyed a site's token](sites/slow-operator-clock-destroys-token.md)
- [A site with an old disk used a lower model version](sites/slow-operator-clock-lowers-model-version.md) (superseded)
- [A slow site clock left gaps between setpoints](sites/slow-site-clock-leaves-gaps.md) (superseded)
- [Admitted jobs fall short when every apply_command takes 25 s (partly fixed)](sites/steady-slow-calls-make-jobs-late.md)
- [An abandoned apply_command moved load after the acknowledgement](sites/surviving-apply-command-overloads-line.md)
- [An interval whose apply_command failed stays booked (a limit)](sites/unapplied-interval-stays-booked.md)
- [A bad jobs.toml prevented a restart](sites/unparsable-jobs-file-prevents-restart.md)
- [A site under 8 days old used a degraded model unchecked](sites/young-site-uses-degraded-model.md)
- [Accepted jobs later blocked every withdrawal](sites/accepted-jobs-freeze-job-list.md)
- [Load kept moving to a region that `sinks` excluded](sites/changed-sinks-keep-old-shifts.md)
- [A decision hid a job that still ran](sites/decision-hides-running-job.md)
- [128 event streams made a fleet's API reset every other request](sites/event-streams-exhaust-fleet-api.md)
- [A failing confirmation discharged a battery again in each interval](sites/failing-confirmation-drains-battery.md)
- [A failing site never released a revoked shift that no setpoint had used](sites/failing-site-holds-revoked-shift.md)
- [The fleet check could not find a late decision](sites/fleet-check-excuses-missing-setpoints.md)
- [A fleet of depots decided after the interval had started](sites/fleet-of-depots-decides-late.md)
- [Changed settings stopped a fleet's sites for a minute](sites/fleet-settings-apply-late.md)
- [Sites downloaded an unchanged model in each round](sites/unchanged-model-downloaded-again.md)
- [A worker with 1,000 depots took minutes to start, and then decided late](sites/full-worker-starts-slowly.md)
- [A site that started just before an interval lost its setpoints again](sites/starting-site-lacks-setpoints.md)
- [An hourly site booked a whole hour for a job of 10 minutes](sites/hourly-site-pays-for-idle-shift.md)
- [A job of 999,999,999,999 kWh crashed a depot at every start](sites/huge-job-crashes-depot.md)
- [Hanging commands stalled a fleet's healthy sites](sites/hung-equipment-stalls-fleet.md)
- [An import limit crashed a battery's daemon at every start](sites/import-limit-crashes-battery-site.md)
- [A stop during `apply_command` credited the old setpoints](sites/kill-during-apply-credits-old-setpoints.md)
- [A batch for 10,000 sites returned `unknown` on a healthy cluster](sites/large-fleet-batch-returns-unknown.md)
- [A limit hid that a job had no spare time](sites/limit-hides-missing-spare-time.md)
- [A site that had lost its state published an empty list of setpoints](sites/lost-state-publishes-no-setpoints.md)
- [One minimum power made an admission quadratic](sites/minimum-power-makes-admission-quadratic.md)
- [New prices delayed the decisions of slow sites](sites/price-change-delays-slow-sites.md)
- [A repeated admission held another site's revocation](sites/repeated-admission-blocks-fleet.md)
- [A wrong clock and a second restart credited energy that never ran](sites/second-restart-keeps-wrong-credit.md)
- [A plan of up to 5 s left a job admitted that no longer fitted](sites/short-delay-keeps-admission.md)
- [1,000 short jobs silently dropped an admitted job](sites/short-jobs-drop-admitted-job.md)
- [`site run --once` exited with 0 although `apply_command` never ran](sites/single-run-hides-failed-equipment.md)
- [A site booked 20 hours ahead](sites/site-books-a-day-ahead.md)
- [A site with an old disk used a lower model version](sites/slow-clocks-confirm-lower-version.md)
- [A slow machine clock made the site refuse current readings](sites/slow-machine-clock-refuses-readings.md)
- [HiGHS could corrupt `--format json`](sites/solver-output-corrupts-json.md)
- [With 1,000 vehicles, a limit and the next decision were late](sites/thousand-jobs-delay-limit-and-decision.md)
- [Without training, one wrong clock stopped an admitted job](sites/wrong-clock-at-start-drops-job.md)
- [A failure after exit code 199 did not idle a bank](sites/failure-after-199-keeps-battery-running.md)
- [One pause blocked a fleet's revisions repeatedly](sites/pause-blocks-fleet-revisions.md)
- [After one failure, `site run --once` killed every slow call](sites/single-run-never-recovers.md)
- [A slow confirmation took a bank below `min_kwh`](sites/slow-confirmation-drains-battery.md)
- [Commands that failed at once stalled a fleet's healthy sites](sites/failing-commands-stall-fleet.md)
- [Failed listings kept each other failing](sites/listing-storm.md)
- [Each binding limit takes a bank a little further below `min_kwh`](sites/limits-drain-bank.md)
- [Regular `stored_kwh` reports switched a healthy bank off and on](sites/reports-idle-bank.md)
- [One failed call idles a bank for the interval of a single run](sites/single-run-idles-bank.md)
- [A slow listing closed its connection](sites/slow-listing-closes-connection.md)
- [Each election made every site daemon list its shifts](sites/leader-change-makes-all-sites-list.md)
- [Under load, a site's listing took up to ten steps](sites/listing-takes-many-steps.md)
- [After a restart, each site's listing searched every file](sites/restart-loses-site-indexes.md)
- [A fleet site that got `adopt_unmarked_shifts` left a revoked shift unacknowledged](sites/adoption-setting-needs-restart.md)
- [While hundreds of sites listed without a pause, nearly all listings failed](sites/listing-flood-has-no-goodput.md)

## Importing history

The importer inferred a column's meaning from its header or its values, and each correction misread another file. [Column mappings](../column-mappings.md) store no guess.

- [A rating, an address or a device number was taken for a total or a date](import/rating-and-address-merge-meters.md)
- [`CET` in a header did not have to agree with `--timezone`](import/abbreviated-zone-is-ignored.md)
- [Accept clock ranges across a clock change](import/clock-ranges-read-as-offsets.md)
- [Check a region's price under the write lock](import/concurrent-imports-store-two-prices.md)
- [One wrong reading hid a daily register](import/daily-register-with-dropout.md)
- [A daily register with a gap was stored as interval energy](import/daily-register-with-gap.md)
- [A text column that starts empty renames the sites](import/empty-text-column-renames-sites.md) (superseded)
- [An ENTSO-E time such as 14.30 was read as 14:00](import/entsoe-fractional-time.md)
- [German production, gas and total columns were stored as sites](import/german-columns-are-sites.md) (superseded)
- [One Green Button meter gave two loads](import/green-button-meter-stored-twice.md)
- [Do not read GMT/BST headers as UTC](import/header-overrides-timezone-option.md)
- [An inactive tariff register dropped readings](import/inactive-tariff-register-drops-readings.md)
- [Two unequal daily ramps are refused as a register](import/inexact-ramp-is-refused.md) (superseded)
- [A daily register, hour 25 and a production column were misread](import/known-import-misreads.md) (superseded)
- [A gas meter after the first rows was stored as a load](import/late-gas-rows-are-load.md)
- [Late samples overwrote their neighbors, or were not stored](import/late-samples-overwrite-or-vanish.md)
- [The maximum was stored instead of the mean](import/maximum-stored-instead-of-mean.md) (superseded)
- [A mid-peak register became a second site](import/mid-peak-register-is-site.md)
- [Store a gap where a channel's value is missing](import/missing-channel-counts-as-zero.md)
- [Refuse NEM12 files that lack a configured channel](import/nem12-channel-correction-replaces-sum.md)
- [A new site's first reading got a 500](import/new-history-is-locked.md)
- [A NEM12 channel's null first day counted as 0](import/null-channel-day-counts-as-zero.md)
- [A NEM12 import stored nothing and succeeded](import/null-channel-import-stores-nothing.md)
- [Days in two files of an archive were stored twice](import/overlapping-nem12-members-are-added.md)
- [Posted readings changed intervals that they did not cover](import/posted-readings-rewrite-history.md)
- [A price column was stored as a load](import/price-column-is-load.md) (superseded)
- [Keep a stored price in its region](import/price-import-moves-other-region.md)
- [Do not take a total price for a SMARD column](import/private-price-taken-for-smard.md)
- [A lifetime register with one high reading was imported as a load](import/register-with-outliers.md)
- [Enable secure_delete for every history write](import/remove-leaves-readings-in-file.md)
- [A rename crashed the operator](import/rename-crashes-operator.md)
- [Row order swapped the autumn hours](import/row-order-swaps-autumn-hour.md)
- [A short register with one fall was imported as a load](import/short-register-is-load.md)
- [A site's name can be taken for a statistic, and the reverse](import/site-name-resembles-statistic.md) (superseded)
- [A table sorted by local time swapped the autumn hours](import/sorted-table-swaps-autumn-hour.md)
- [Read headers that name a start as interval starts](import/start-header-read-as-end.md)
- [Stated intervals were ignored](import/stated-interval-is-ignored.md)
- [A temporary NEM12 channel made gaps of other days](import/temporary-channel-drops-other-days.md)
- [Refuse dates that may start with a two-digit year](import/two-digit-year-guessed.md)
- [A column that started with an unknown marker was dropped](import/unknown-marker-drops-column.md)
- [A repeated title with a date like 01.06.2026 refused an export](import/dotted-date-in-title.md)
- [An empty `Zähler` column refused an export](import/empty-meter-column.md)
- [A feed-in export was stored as a load](import/feed-in-export-is-load.md)
- [The proposal added up two registers of zeros, and ignored the readings](import/idle-registers-hide-consumption.md)
- [Two meters became one series](import/ignored-column-merges-meters.md)
- [A corrected unit did not reach the saved mapping](import/overridden-option-stays-saved.md)
- [One zone's price was refused under another spelling of its header](import/price-header-spellings.md)
- [The next file recreated a renamed series](import/rename-leaves-saved-mapping.md)
- [A saved decimal mark stored a later export 1,000 times too large](import/saved-decimal-multiplies-readings.md)
- [A saved mapping appended another meter's feed-in to a load](import/saved-mapping-ignores-title.md)
- [A second table's readings got the first one's times](import/second-table-gets-first-times.md)
- [A title before each day's block refused an export](import/title-before-each-day.md)
- [Rows with one separator fewer refused an export](import/uneven-rows-refuse-export.md)
- [`Verbrauch (in kWh)` had no unit](import/unit-after-in.md)
- [Meters whose titles differed only in a number were merged](import/numbered-title-merges-meters.md)
- [Feed-in or another unit was ignored beside other words of a title](import/title-phrase-is-ignored.md)
- [A unit before a meter's ID hid the ID, and other totals counted as IDs](import/total-word-masks-meter-id.md)
- [A dotted or date-like ID in a title merged two meters](import/decimal-id-merges-meters.md)
- [A clearly labelled total refuses the next export](import/labelled-total-refuses-next-export.md)

## Privacy budgets and trainers

Most compared readings to decide whether two names were one meter, which both missed copies and let one site affect another. [Declared privacy IDs](../privacy-ids.md) replaced that. In the rest, a trainer's time or failure [depended on the sample](../sample-independent-training.md).

- [A bfloat16 trainer was reported as not clipping](privacy/bfloat16-trainer-fails.md)
- [A self-clipping trainer was called once for each block](privacy/block-trainer-times-out.md) (superseded)
- [A closed meter left recent ones unconfirmed](privacy/closed-meter-excludes-recent-meters.md) (superseded)
- [A confirmed closed meter makes current meters unconfirmed at 28 days](privacy/confirmed-meter-excludes-fleet.md) (superseded)
- [A shared constant history granted a second budget](privacy/constant-history-grants-second-budget.md) (superseded)
- [A correct zero gradient counts as a failure (given up)](privacy/correct-zero-gradient-is-replaced.md)
- [A later daily file confirmed a copy, which got a second budget](privacy/daily-import-confirms-copy.md) (superseded)
- [One damaged page keeps an operator's new meters out of the ledger](privacy/damaged-page-blocks-ledger-entries.md) (superseded)
- [Meters that exchanged site numbers trained on each other's budgets](privacy/exchanged-site-numbers.md) (superseded)
- [An idle or slightly different day gave a new site number a second budget](privacy/idle-day-grants-second-budget.md) (superseded)
- [One unconfirmed idle site could time out the trainer in every round](privacy/idle-site-times-out-trainer.md) (superseded)
- [An imported name was compared only in its first import](privacy/imported-name-compared-once.md) (superseded)
- [Independent chargers are taken for copies of one another](privacy/independent-chargers-unconfirmed.md) (superseded)
- [A copy got a second budget if the common days arrived late](privacy/late-file-hides-copy.md) (superseded)
- [A flipped bit in the ledger granted a second budget](privacy/ledger-bit-flip-refunds-budget.md)
- [A full ledger and the block unit let one site exclude another](privacy/ledger-cap-and-blocks-couple-sites.md) (superseded)
- [Long training showed in the upload's time](privacy/long-training-shows-in-upload-time.md) (superseded)
- [A site with scattered gaps kept later sites out of training](privacy/lossy-site-blocks-later-sites.md) (superseded)
- [A negated copy got a second budget](privacy/negated-copy-gets-second-budget.md) (superseded)
- [One new meter left the meters of a slower provider unconfirmed](privacy/new-meter-excludes-lagging-meters.md) (superseded)
- [One block with NaN could time out a custom trainer](privacy/nonfinite-block-times-out-trainer.md) (superseded)
- [Trainers that returned only NaN stayed active](privacy/nonfinite-trainers-leave-lone-gradient.md) (superseded)
- [A meter with one day of readings made most of an import unconfirmed](privacy/one-day-meter-blocks-fleet.md) (superseded)
- [Two privacy bugs that were given up](privacy/open-privacy-limits.md) (superseded)
- [Part of a day under an old site number gave the new number a second budget](privacy/partial-day-grants-second-budget.md) (superseded)
- [The refusal of a copy shows a site that another meter has its readings](privacy/refusal-shows-another-meter.md) (superseded)
- [A scaled copy of a regular load got a second budget](privacy/regular-load-copy.md) (superseded)
- [Removing a site lowered the reported epsilon of an alliance of 0.1.0](privacy/removal-lowers-block-epsilon.md) (superseded)
- [A removal released a renumbered site](privacy/removal-releases-renumbered-site.md) (superseded)
- [A renumbered site got a second budget](privacy/renumbered-site-second-budget.md) (superseded)
- [A renumbered site with daily gaps got a second budget](privacy/renumbered-sparse-site-second-budget.md) (superseded)
- [Restoring current backups refunded a budget](privacy/restored-backups-refund-budget.md)
- [A coarsely rounded copy of a regular load is stored](privacy/rounded-regular-copy-is-stored.md) (superseded)
- [The spent epsilon fell to 0 after a restart or restore](privacy/spent-epsilon-falls-to-zero.md)
- [A standby meter leaves later sites unconfirmed](privacy/standby-meter-blocks-later-sites.md) (superseded)
- [A stored copy of forwarded readings got a second budget](privacy/stored-copy-second-budget.md) (superseded)
- [A rounded copy got a second budget if it was shifted in time or counted in pulses](privacy/time-shifted-copy-gets-budget.md) (superseded)
- [A trainer that called `sys.exit` ended its operator](privacy/trainer-exit-ends-operator.md)
- [A confirmation made with 0.3.0 can be revoked after the upgrade](privacy/upgrade-revokes-confirmation.md) (superseded)
- [A partly regular load that 0.3.0 had imported could be copied](privacy/upgraded-store-misses-partly-regular-copy.md)
- [A regular load that 0.3.0 had imported could be copied](privacy/upgraded-store-misses-regular-copy.md)
- [Zero readings gave a renumbered meter a second budget](privacy/zero-readings-grant-second-budget.md) (superseded)
- [`policy budget` reported epsilon 0 from the authority's directory](privacy/authority-directory-reports-no-budget.md)
- [A saved mapping registered a second meter under the first one's privacy ID](privacy/saved-privacy-id-registers-other-meter.md)
- [A site named `Charger 1002` was registered as an NMI](privacy/site-name-is-taken-for-nmi.md)

## Training rounds

Nodes judged a round by different manifests or cluster versions, around an activation or a departure. Or a failure was [attributed](../round-attribution.md) without proof.

- [A budget test read a metric too early](rounds/budget-test-race.md)
- [The round that was open during the activation could abort](rounds/activation-aborts-open-round.md)
- [Added operators that did not run stopped training](rounds/added-operators-stop-training.md)
- [Aggregator clocks that were ahead stopped training](rounds/aggregator-clocks-ahead-stop-training.md)
- [Aggregators advised a forced recovery after a clock correction](rounds/aggregator-status-advises-recovery.md)
- [A gradient on a checkpoint could enter an ordinary sum](rounds/checkpoint-gradient-in-ordinary-sum.md)
- [A lower collection timeout aborted every round](rounds/collection-timeout-not-adopted.md)
- [A departure just after a key generation stopped training](rounds/departure-voids-key-epoch.md)
- [Running operators ignored `[training] enabled = true`](rounds/enabled-training-not-adopted.md)
- [Failing trainers formed the gradient quorum](rounds/failing-trainers-expose-operator.md) (superseded)
- [Trainers that started to fail left one gradient in a sum](rounds/failing-trainers-leave-lone-gradient.md) (superseded)
- [A recovered round log was behind the operators](rounds/forced-recovery-needs-operator-restart.md)
- [Training never resumed after a forced recovery of five aggregators](rounds/forced-recovery-strands-model.md)
- [A former member's key counted in every later certificate](rounds/former-member-certifies-models.md)
- [A hung trainer leaked one model in every round](rounds/hung-trainer-leaks-models.md)
- [A model that was signed during the activation could become invalid](rounds/late-activation-voids-model.md)
- [A late departure invalidated published models](rounds/late-manifest-voids-models.md)
- [A late departure of a signer without an update voided a model](rounds/leaver-without-update-voids-model.md)
- [A network outage got a correct operator suspended](rounds/network-outage-blames-operator.md)
- [A round that release 0.1.0 had sealed formed the gradient quorum](rounds/old-manifest-forms-gradient-quorum.md)
- [One failed link between aggregators aborted the round](rounds/one-failed-link-aborts-round.md)
- [Restarting every operator during a round was said to block training for 120 s](rounds/operator-restarts-block-next-round.md)
- [An operator that trained alone revealed its mean gradient](rounds/operator-trains-alone.md)
- [An operator that biases its updates is not identified (given up)](rounds/poisoning-operator-is-not-identified.md)
- [A recovered round log reported a published round as aborted](rounds/recovered-log-reports-published-round-aborted.md)
- [Restarted operators accepted an older model as the latest](rounds/restart-accepts-older-model.md)
- [A restored ledger copy was reported as current](rounds/restored-copy-reports-old-epsilon.md)
- [Resumed operators aborted the next round](rounds/resumed-operator-aborts-round.md)
- [`round retry` did not extend a collecting round](rounds/retry-keeps-collection-deadline.md)
- [A transient fault suspended an honest operator](rounds/single-failure-blames-operator.md) (superseded)
- [One slow aggregator aborted every round](rounds/slow-aggregator-stops-training.md)
- [An operator with a slow clock forced key rotations](rounds/slow-operator-clock-rotates-keys.md)
- [Two stopped aggregators aborted the round](rounds/two-aggregators-before-seal.md)
- [Two models of one round could be certified with 16 to 18 holders](rounds/two-models-above-15-holders.md)
- [Before activation, a restart did not resume training after a forced recovery](rounds/unactivated-recovery-strands-model.md)
- [An upgrade exposed the last operator of 0.3.0](rounds/upgrade-exposes-last-operator.md)
- [With exactly 10 holders, a wrong public-key share stopped training for an epoch](rounds/wrong-key-share-with-ten-holders.md)
- [An aggregator's backup had no complete model](rounds/aggregator-backup-lacks-models.md)
- [The noise of empty operators passed for five gradients](rounds/empty-operators-fill-gradient-quorum.md)
- [Five stopped committee holders stopped training](rounds/five-holders-stop-training.md)
- [Meters with gaps filled the gradient quorum](rounds/gappy-meters-expose-gradient.md)
- [After some operators' clocks were ahead, training stopped and no status said why](rounds/future-contribution-stops-training.md)
- [Changes of the aggregators' leader kept a removed operator's key in use](rounds/leader-changes-prevent-rotation.md)
- [A leader that could not reach five holders kept leading](rounds/leader-without-quorum-keeps-leading.md)
- [Training never resumed after the loss of all aggregators' disks](rounds/lost-round-log-stops-training.md)
- [A model was published although nothing was decrypted](rounds/model-published-without-decryption.md)
- [A forced recovery from a backup made published models unavailable](rounds/recovery-drops-published-models.md)
- [With five of 18 operators down, a restarted operator never rejoined (narrowed)](rounds/restart-waits-for-absent-members.md)
- [A new alliance with 13 of 18 members running never trains (open)](rounds/new-alliance-waits-for-members.md)
- [Five stopped members of an earlier roster stop training (open)](rounds/earlier-roster-stops-training.md)
- [A rolling restart stopped the daily learning for days](rounds/restart-stops-daily-learning.md)
- [Ten restore votes aborted every round of 16 operators](rounds/restore-needs-more-than-ten.md)
- [The quorum formed again after the other operators' sites had stopped](rounds/stale-activity-exposes-gradient.md)
- [Dishonest aggregators got two certified models for one round](rounds/two-models-for-one-round.md)
- [Every operator exited while 17 of 19 had joined](rounds/partly-joined-alliance-crashes-operators.md)
- [A silent holder and changes of leader prevented every key](rounds/leader-change-forgets-suspects.md)
- [18 operators got no key through uplinks of 25 Mbit/s](rounds/slow-link-prevents-key-generation.md)
- [An operator's earlier models grew on a disk that was low](rounds/earlier-models-ignore-low-disk.md)
- [Rounds abort while different operators miss consecutive rounds](rounds/alternating-pauses-abort-rounds.md)

## Tokens, keys and the manifest

A node or command trusted its own stored copy before it had heard from the others, or reported a revocation that had reached nobody. See [gateway leases](../gateway-leases.md).

- [The authority's backup lost signing keys](identity/authority-restore-loses-signing-keys.md)
- [Repeated revocations of a site filled the operator's table](identity/repeated-site-revocation-fills-table.md)
- [One corrupt revocation blocked all later ones](identity/corrupt-entry-blocks-revocations.md)
- [A default token outlived its predecessor's revocation](identity/default-token-outlives-revocation.md)
- [An expired certificate had no `action` in `/status`](identity/expired-certificate-has-no-action.md)
- [A full disk kept a revoked token valid](identity/full-disk-keeps-revoked-token.md)
- [A node at the limit dropped a reported revocation](identity/full-node-drops-revocation.md)
- [The poll for revoked keys asked only one other gateway](identity/manifest-poll-one-gateway.md)
- [An outdated authority reactivated an operator](identity/outdated-authority-reactivates-operator.md)
- [A site's new token was already revoked](identity/reissued-site-token-is-revoked.md)
- [A revocation that reached only copies of nodes reported success](identity/remote-keys-revocation-reports-success.md)
- [Renewal left default tokens that could not be revoked](identity/renewal-orphans-default-tokens.md)
- [`member approve --replace` kept the stolen key](identity/replace-keeps-stolen-key.md)
- [A replaced operator got revoked default tokens](identity/replaced-operator-gets-revoked-tokens.md)
- [A restarted region accepted a revoked token](identity/restarted-region-accepts-revoked-token.md) (superseded)
- [A restored gateway accepted a revoked token](identity/restored-gateway-accepts-revoked-token.md) (superseded)
- [A restored operator issued revoked tokens](identity/restored-operator-issues-revoked-token.md)
- [Revoking another operator's token ID reported success](identity/revoke-id-of-other-operator.md)
- [`token revoke --id` refused the issuer's name in another case](identity/revoke-id-operator-case.md)
- [An outdated authority reinstated a revoked key](identity/stale-authority-reports-in-force.md)
- [A token's `nbf` claim was ignored](identity/token-start-is-ignored.md)
- [A corrupt file made a running node ignore revocations](identity/unparsable-file-keeps-revoked-token.md)
- [A revocation that reached no node reported success](identity/unpublished-revocation-reports-success.md)
- [A node that a revocation has not reached accepts the token](identity/unreached-node-accepts-revoked-token.md) (superseded)
- [A node started with a corrupt manifest](identity/unverified-manifest.md)
- [`token inspect` accepted a fleet's token for a revoked site](identity/inspect-accepts-revoked-fleet-site.md)
- [With many revoked tokens, each `token revoke` stalled all regions](identity/long-revocation-list-stalls-regions.md)
- [With two regions, one led by its standby, a restart of the other stopped both](identity/promoted-peer-grants-no-lease.md)
- [If standbys lead every region, no gateway serves](identity/all-regions-promoted.md)
- [At a promoted standby, a revoked token was reported as `no_gateway`](client/standby-hides-revoked-token.md)

## Backups, membership and upgrades

A command listed files or nodes by a fixed rule that a later feature outdated, or could not be repeated after an interruption.

- [Misleading messages, exit codes and sentences that a newcomer met](operations/newcomer-messages.md)
- [`member activate` gave up on a busy node](operations/activation-gives-up-on-busy-node.md)
- [A node from a backup of cluster version 5 advised an outage](operations/old-backup-misleading-error.md)
- [A backup included old key shares](operations/backup-includes-old-key-shares.md)
- [A backup omitted the model checkpoints](operations/backup-omits-checkpoints.md)
- [An operator's backup omitted the latest model](operations/backup-omits-latest-model.md)
- [A key replacement never spread from the new node](operations/carried-replacement-never-spreads.md)
- [`export --at` omitted a departed operator's held shift](operations/departed-export-omits-held-shift.md)
- [A departed node's directory blocked `member install`](operations/departed-operator-blocks-install.md)
- [A dry run invalidated a backup](operations/dry-run-invalidates-backup.md)
- [The export omitted an operator that had left](operations/export-omits-departed-operator.md)
- [An interrupted `member apply` could not be repeated](operations/interrupted-apply-cannot-repeat.md)
- [A killed backup left private keys in a hidden directory](operations/killed-backup-leaves-keys.md)
- [A renewal during an export doubled its rows and totals](operations/renewal-doubles-export.md)
- [A replaced node's directory blocked the others](operations/replaced-node-blocks-install.md)
- [`cluster restart` hung after an address change](operations/restart-hangs-after-address-change.md)
- [A restarted leader was ready before its first commit](operations/restarted-leader-ready-too-early.md)
- [Rounds starved on a busy machine](operations/rounds-starve-on-busy-machine.md)
- [An expired certificate hid the other actions in /status](operations/status-action-overwritten.md)
- [The rolling upgrade test failed for four hours in every 36](operations/upgrade-test-time-of-day.md)
- [The fault checker excused more than the faults explain](operations/weakened-checks.md)
- [An archive on `/dev/stdin` was not an archive file](operations/archive-from-pipe.md)
- [An archive whose last write failed was recorded as a backup](operations/archive-truncated-on-full-disk.md)
- [An operator's backup omitted its model certificates](operations/backup-omits-certificates.md)
- [A corrupt history was backed up and verified](operations/backup-verifies-corrupt-history.md)
- [A post-quantum key in a key file prevented a restore](operations/post-quantum-key-blocks-restore.md)
- [A restore that was killed and repeated succeeded without `signing.key`](operations/repeated-restore-drops-files.md)
- [A replaced and restored operator listed none of its tokens](operations/replaced-operator-loses-token-list.md)
- [A node that was restarted for its new address stayed on the old one](operations/restarted-node-keeps-old-address.md)

## The dashboard

It showed health from the absence of an error, as seen by one gateway or one leader. See [what it calls healthy](../dashboard-health.md).

- [The dashboard said "Healthy" beside a slow region, or blamed its source](dashboard/dashboard-misses-slow-region.md)
- [The dashboard ignored interfaces and caps](dashboard/dashboard-ignores-interfaces-and-caps.md)
- [Actions were missing, wrong or could not be pasted](dashboard/actions-cannot-be-pasted.md)
- [The dashboard showed figures where it had none](dashboard/dashboard-figures-for-unknown-values.md)
- [The dashboard said "Healthy" beside a gateway that rejected everything](dashboard/dashboard-healthy-beside-cut-off-gateway.md)
- [The dashboard was healthy beside an isolated replica](dashboard/dashboard-healthy-beside-isolated-member.md)
- [The dashboard said that a region without followers decides](dashboard/dashboard-leader-without-majority.md)
- [The dashboard named only eight faulty nodes](dashboard/dashboard-names-eight-nodes.md)
- [The dashboard did not name aggregators and operators that are low on disk](dashboard/dashboard-omits-low-disks.md)
- [The dashboard did not show each node's version](dashboard/dashboard-omits-versions.md)
- [The dashboard opened for a revoked token while the cluster was stopped](dashboard/dashboard-opens-for-revoked-token.md)
- [The dashboard took its p99 from one gateway of each region](dashboard/dashboard-reads-one-gateway.md)
- [The dashboard's line report waited for a scan](dashboard/dashboard-report-still-scans.md)

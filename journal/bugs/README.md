# Bug records

One file for each bug: its symptom, cause, fix, rejected fixes and test. Its name states the symptom, and is usually that of its reproduction:
`bin/reproduce NAME`. The [README](../../README.md#known-issues) lists the open ones. Add each new record under one topic.

## Reads, writes and "not found"

- [namespace-changes-starve-large-duplicates](namespace-changes-starve-large-duplicates.md)
- [namespace-changes-stop-small-writes](namespace-changes-stop-small-writes.md)
- [full-cluster-expires-checked-blobs](full-cluster-expires-checked-blobs.md)
- [node-outage-expires-checked-blobs](node-outage-expires-checked-blobs.md)
- [paused-replica-defeats-expiry-hold](paused-replica-defeats-expiry-hold.md)
- [old-leader-expires-held-blobs](old-leader-expires-held-blobs.md)
- [old-disk-serves-purged-blob](old-disk-serves-purged-blob.md)
- [cut-off-node-reports-lifted-quota](cut-off-node-reports-lifted-quota.md)
- [quota-refuses-renewal-during-drain](quota-refuses-renewal-during-drain.md)
- [quota-refuses-duplicate-after-crash](quota-refuses-duplicate-after-crash.md)
- [corrupt-unsaved-write-blocks-partition](corrupt-unsaved-write-blocks-partition.md)
- [declared-drained-node-keeps-blobs](declared-drained-node-keeps-blobs.md)
- [declared-loss-skips-drained-holder](declared-loss-skips-drained-holder.md)
- [declared-nodes-acknowledge-upload](declared-nodes-acknowledge-upload.md)
- [digest-loss-accepted-with-running-holder](digest-loss-accepted-with-running-holder.md)
- [down-holder-omitted-after-two-old-disks](down-holder-omitted-after-two-old-disks.md)
- [duplicate-put-reported-as-new](duplicate-put-reported-as-new.md)
- [duplicate-write-accepts-cached-pages](duplicate-write-accepts-cached-pages.md)
- [duplicate-write-trusts-checksum](duplicate-write-trusts-checksum.md)
- [empty-blob-present-but-not-found](empty-blob-present-but-not-found.md)
- [existence-check-counts-corrupt-copy](existence-check-counts-corrupt-copy.md)
- [find-missing-blobs-ignores-size](find-missing-blobs-ignores-size.md)
- [expiry-during-download](expiry-during-download.md)
- [find-missing-omits-absent-digests](find-missing-omits-absent-digests.md)
- [forgotten-retired-nodes-save-blobs](forgotten-retired-nodes-save-blobs.md)
- [frozen-replicas-acknowledge-upload](frozen-replicas-acknowledge-upload.md)
- [frozen-replicas-answer-not-found](frozen-replicas-answer-not-found.md)
- [frozen-replicas-use-write-lease](frozen-replicas-use-write-lease.md)
- [fsspec-omits-linked-directories](fsspec-omits-linked-directories.md)
- [fsspec-outage-reads-as-absent](fsspec-outage-reads-as-absent.md)
- [leader-disk-stall-fails-misses](leader-disk-stall-fails-misses.md)
- [node-restart-ends-not-found-answers](node-restart-ends-not-found-answers.md)
- [python-client-switches-cluster](python-client-switches-cluster.md)
- [python-get-file-replaces-stdout](python-get-file-replaces-stdout.md)
- [python-range-returns-wrong-bytes](python-range-returns-wrong-bytes.md)
- [range-read-returns-wrong-bytes](range-read-returns-wrong-bytes.md)
- [read-beside-write-fails](read-beside-write-fails.md)
- [read-overtaken-by-handover-answers-not-found](read-overtaken-by-handover-answers-not-found.md)
- [repeated-download-returns-wrong-bytes](repeated-download-returns-wrong-bytes.md)
- [replicas-acknowledge-known-stale-epoch](replicas-acknowledge-known-stale-epoch.md)
- [retire-refused-after-declared-loss](retire-refused-after-declared-loss.md)
- [slow-leader-disk-fails-misses](slow-leader-disk-fails-misses.md)
- [two-old-disks-answer-not-found](two-old-disks-answer-not-found.md)
- [unsaved-large-blob-blocks-partition](unsaved-large-blob-blocks-partition.md)
- [wrong-upload-gains-claim](wrong-upload-gains-claim.md)
- [zarr-reads-zeros-during-outage](zarr-reads-zeros-during-outage.md)

## Copy counts and "safe to stop"

- [substitute-counts-twice](substitute-counts-twice.md)
- [resumed-member-restores-safe-to-stop](resumed-member-restores-safe-to-stop.md)
- [frozen-node-stays-down](frozen-node-stays-down.md)
- [retire-accepts-earlier-verification](retire-accepts-earlier-verification.md)
- [backlog-of-many-pages-counts-as-copy](backlog-of-many-pages-counts-as-copy.md)
- [caught-up-member-counts-for-missed-writes](caught-up-member-counts-for-missed-writes.md)
- [copy-count-too-high](copy-count-too-high.md)
- [damage-of-different-blobs-counts-twice](damage-of-different-blobs-counts-twice.md)
- [drain-done-on-reports-of-dead-replicas](drain-done-on-reports-of-dead-replicas.md)
- [drained-node-counts-corrupt-copy](drained-node-counts-corrupt-copy.md)
- [drained-node-falsely-safe-to-stop](drained-node-falsely-safe-to-stop.md)
- [confirmation-outlasts-fullness](confirmation-outlasts-fullness.md)
- [duplicate-write-missing-from-tail](duplicate-write-missing-from-tail.md)
- [first-fetched-blob-hides-lag](first-fetched-blob-hides-lag.md)
- [full-member-counts-for-refused-writes](full-member-counts-for-refused-writes.md)
- [full-node-confirms-unforwarded-writes](full-node-confirms-unforwarded-writes.md)
- [joining-member-hides-missed-writes](joining-member-hides-missed-writes.md)
- [last-live-copy-safe-to-stop](last-live-copy-safe-to-stop.md)
- [maintenance-counts-returning-node](maintenance-counts-returning-node.md)
- [maintenance-counts-stale-holders](maintenance-counts-stale-holders.md)
- [maintenance-counts-unverified-returning-peer](maintenance-counts-unverified-returning-peer.md)
- [absorbed-set-admits-maintenance](absorbed-set-admits-maintenance.md)
- [declared-former-holder-safe-to-stop](declared-former-holder-safe-to-stop.md)
- [absent-blobs-reserve-space-of-second-copy](absent-blobs-reserve-space-of-second-copy.md)
- [start-deletes-unopened-compacted-copy](start-deletes-unopened-compacted-copy.md)
- [unread-repair-supersedes-claim-record](unread-repair-supersedes-claim-record.md)
- [deleted-blobs-block-backfill](deleted-blobs-block-backfill.md)
- [empty-tail-admits-maintenance](empty-tail-admits-maintenance.md)
- [maintenance-of-only-holder-accepted](maintenance-of-only-holder-accepted.md)
- [member-without-heartbeats-overcounts-copies](member-without-heartbeats-overcounts-copies.md)
- [member-without-tail-counts-for-missed-writes](member-without-tail-counts-for-missed-writes.md)
- [member-without-reports-miscounts](member-without-reports-miscounts.md)
- [patch-selects-unsafe-batch](patch-selects-unsafe-batch.md)
- [restarted-member-counts-unheard-nodes](restarted-member-counts-unheard-nodes.md)
- [retire-done-with-one-live-copy](retire-done-with-one-live-copy.md)
- [retire-of-only-intact-holder-accepted](retire-of-only-intact-holder-accepted.md)
- [retire-of-stopped-drained-node-counts-corrupt-copy](retire-of-stopped-drained-node-counts-corrupt-copy.md)
- [returning-member-counts-for-missed-writes](returning-member-counts-for-missed-writes.md)
- [safe-to-stop-with-one-corrupt-copy](safe-to-stop-with-one-corrupt-copy.md)
- [slow-upload-hides-lag](slow-upload-hides-lag.md)
- [substitute-hides-lagging-member](substitute-hides-lagging-member.md)

## Operations and the admin API

- [catching-up-node-keeps-quota-flag](catching-up-node-keeps-quota-flag.md)
- [catching-up-node-hides-exceeded-quota](catching-up-node-hides-exceeded-quota.md)
- [paused-node-lifts-quota](paused-node-lifts-quota.md)
- [empty-disk-blocks-drain-of-substitute](empty-disk-blocks-drain-of-substitute.md)
- [repeated-key-refused-after-512-operations](repeated-key-refused-after-512-operations.md)
- [lagging-node-stalls-safety-check](lagging-node-stalls-safety-check.md)
- [relabel-has-no-blocker](relabel-has-no-blocker.md)
- [add-done-during-held-return](add-done-during-held-return.md)
- [add-done-without-share](add-done-without-share.md)
- [added-node-stays-retiring](added-node-stays-retiring.md)
- [advised-retire-needs-former-holder](advised-retire-needs-former-holder.md)
- [ambiguous-settings-accepted](ambiguous-settings-accepted.md)
- [blocked-registration-names-wrong-cause](blocked-registration-names-wrong-cause.md)
- [cancelled-add-prevents-return](cancelled-add-prevents-return.md)
- [cancelled-group-add-reports-done](cancelled-group-add-reports-done.md)
- [cancelled-retire-leaves-node-drained](cancelled-retire-leaves-node-drained.md)
- [drain-ignores-cover-in-maintenance](drain-ignores-cover-in-maintenance.md)
- [drain-shares-rack-during-pause](drain-shares-rack-during-pause.md)
- [dry-run-accepts-refused-change](dry-run-accepts-refused-change.md)
- [dry-run-omits-loss-of-drained-node](dry-run-omits-loss-of-drained-node.md)
- [empty-expected-epoch-ignored](empty-expected-epoch-ignored.md)
- [host-maintenance-skips-draining-node](host-maintenance-skips-draining-node.md)
- [host-resume-undoes-drain](host-resume-undoes-drain.md)
- [long-operation-forgotten-when-done](long-operation-forgotten-when-done.md)
- [maintenance-of-former-holder-refused](maintenance-of-former-holder-refused.md)
- [maintenance-of-substitute-never-ends](maintenance-of-substitute-never-ends.md)
- [overlapping-drains-exceed-capacity](overlapping-drains-exceed-capacity.md)
- [oversized-blob-blocks-operation-silently](oversized-blob-blocks-operation-silently.md)
- [patch-stops-node-added-meanwhile](patch-stops-node-added-meanwhile.md)
- [patch-takes-any-restart-for-reboot](patch-takes-any-restart-for-reboot.md)
- [patch-uses-stale-node-list](patch-uses-stale-node-list.md)
- [patch-without-boot-id-takes-restart-for-reboot](patch-without-boot-id-takes-restart-for-reboot.md)
- [pending-node-blocks-advised-loss](pending-node-blocks-advised-loss.md)
- [release-restarts-at-each-maintenance](release-restarts-at-each-maintenance.md)
- [repeated-group-resume-reports-done](repeated-group-resume-reports-done.md)
- [repeated-maintenance-keeps-other-duration](repeated-maintenance-keeps-other-duration.md)
- [repeated-settings-change-shows-present-values](repeated-settings-change-shows-present-values.md)
- [restarted-draining-node-prevents-backfill](restarted-draining-node-prevents-backfill.md)
- [resume-done-before-catch-up](resume-done-before-catch-up.md)
- [resume-of-nearly-full-node-ends-early](resume-of-nearly-full-node-ends-early.md)
- [resume-overfills-former-holder](resume-overfills-former-holder.md)
- [resume-overfills-smaller-disk](resume-overfills-smaller-disk.md)
- [stale-node-list-selects-nodes](stale-node-list-selects-nodes.md)
- [starved-node-blocks-maintenance](starved-node-blocks-maintenance.md)
- [superseded-operation-reports-done](superseded-operation-reports-done.md)

## Failure detection

- [stalled-scrub-keeps-node-healthy](stalled-scrub-keeps-node-healthy.md)
- [crash-looping-node-stays-up](crash-looping-node-stays-up.md)
- [lagging-member-fails-node-early](lagging-member-fails-node-early.md)
- [leader-host-firewall-stops-writes](leader-host-firewall-stops-writes.md)
- [leader-without-nodes-keeps-leading](leader-without-nodes-keeps-leading.md)
- [ledger-gap-without-udp-marks-nodes-down](ledger-gap-without-udp-marks-nodes-down.md)
- [member-restart-marks-unreachable-node-up](member-restart-marks-unreachable-node-up.md)
- [member-restarts-reset-timers](member-restarts-reset-timers.md)
- [node-with-wrong-mtu-stays-up](node-with-wrong-mtu-stays-up.md)
- [node-without-egress-stays-up](node-without-egress-stays-up.md)
- [node-without-tcp-egress-stays-up](node-without-tcp-egress-stays-up.md)
- [node-without-tcp-stays-up](node-without-tcp-stays-up.md)
- [pause-marks-node-without-lease-up](pause-marks-node-without-lease-up.md)
- [pending-nodes-mark-active-nodes-down](pending-nodes-mark-active-nodes-down.md)
- [restart-marks-node-without-lease-up](restart-marks-node-without-lease-up.md)
- [stalled-reads-keep-node-healthy](stalled-reads-keep-node-healthy.md)
- [tcp-split-leaves-minority-up](tcp-split-leaves-minority-up.md)
- [tcp-split-marks-majority-down](tcp-split-marks-majority-down.md)
- [udp-outage-marks-all-nodes-down](udp-outage-marks-all-nodes-down.md)

## Ledger members, elections and history

- [founder-without-entries-cannot-vote](founder-without-entries-cannot-vote.md)
- [member-change-stalls-on-idle-ledger](member-change-stalls-on-idle-ledger.md)
- [member-stop-deadlocks-with-cache-eviction](member-stop-deadlocks-with-cache-eviction.md)
- [outgoing-leader-blocks-election](outgoing-leader-blocks-election.md)
- [removed-leader-deadlocks-with-proposal](removed-leader-deadlocks-with-proposal.md)
- [removed-member-exits-before-commit](removed-member-exits-before-commit.md)
- [repeated-leader-removal-reports-superseded](repeated-leader-removal-reports-superseded.md)
- [snapshot-stores-uncommitted-voters](snapshot-stores-uncommitted-voters.md)
- [stalled-member-counts-in-removal](stalled-member-counts-in-removal.md)
- [truncation-forks-history](truncation-forks-history.md)
- [unrelated-change-drops-same-named-voter](unrelated-change-drops-same-named-voter.md)
- [vote-during-append-loses-commit](vote-during-append-loses-commit.md)
- [crash-during-snapshot-install](crash-during-snapshot-install.md)
- [cut-off-ledger-answers-reads-as-fresh](cut-off-ledger-answers-reads-as-fresh.md)
- [damaged-history-file-is-never-repaired](damaged-history-file-is-never-repaired.md)
- [damaged-snapshot-fills-follower-disk](damaged-snapshot-fills-follower-disk.md)
- [diverged-member-publishes-maps](diverged-member-publishes-maps.md)
- [election-hides-refusal-of-member-change](election-hides-refusal-of-member-change.md)
- [election-without-server-lock](election-without-server-lock.md)
- [empty-spare-lowers-read-quorum](empty-spare-lowers-read-quorum.md)
- [follower-without-egress-publishes-nothing](follower-without-egress-publishes-nothing.md)
- [full-disk-erases-raft-metadata](full-disk-erases-raft-metadata.md)
- [full-member-never-exits](full-member-never-exits.md)
- [history-reads-exhaust-heap](history-reads-exhaust-heap.md)
- [leader-crash-during-member-change](leader-crash-during-member-change.md)
- [former-leader-reverts-member-change](former-leader-reverts-member-change.md)
- [ledger-fails-in-arabic-locale](ledger-fails-in-arabic-locale.md)
- [ledger-refused-directory-exit-code](ledger-refused-directory-exit-code.md)
- [machine-reboot-stops-three-machines](machine-reboot-stops-three-machines.md)
- [member-change-retry-never-completes](member-change-retry-never-completes.md)
- [member-restart-stops-three-machines](member-restart-stops-three-machines.md)
- [missing-voter-file-forks-history](missing-voter-file-forks-history.md)
- [new-leader-dismisses-confirmed-epoch](new-leader-dismisses-confirmed-epoch.md)
- [new-leader-with-stalled-disk](new-leader-with-stalled-disk.md)
- [no-leader-with-slow-round-trip](no-leader-with-slow-round-trip.md)
- [patch-stops-ledger-majority](patch-stops-ledger-majority.md)
- [paused-node-never-learns-members](paused-node-never-learns-members.md)
- [replaced-machine-blocks-three-machines](replaced-machine-blocks-three-machines.md)
- [replaced-machine-with-three-disks-blocks-ledger](replaced-machine-with-three-disks-blocks-ledger.md)
- [replacing-member-disks-loses-history](replacing-member-disks-loses-history.md)
- [replacing-members-loses-history](replacing-members-loses-history.md)
- [restart-replays-log-repeatedly](restart-replays-log-repeatedly.md)
- [second-snapshot-stops-applying](second-snapshot-stops-applying.md)
- [slow-admission-refuses-new-member](slow-admission-refuses-new-member.md)
- [slow-member-change-ends-unknown](slow-member-change-ends-unknown.md)
- [stopped-spare-blocks-bare-majority](stopped-spare-blocks-bare-majority.md)
- [two-old-ledger-disks-lose-change](two-old-ledger-disks-lose-change.md)
- [two-old-ledger-disks-reuse-epoch](two-old-ledger-disks-reuse-epoch.md)

## Ledger recovery

- [reopened-namespace-reduces-redundancy](reopened-namespace-reduces-redundancy.md)
- [forgotten-sweep-reduces-redundancy](forgotten-sweep-reduces-redundancy.md)
- [absent-node-revives-paused-ledger](absent-node-revives-paused-ledger.md)
- [cut-off-ledger-decides-after-recovery](cut-off-ledger-decides-after-recovery.md)
- [dropped-retire-empties-drained-node](dropped-retire-empties-drained-node.md)
- [failed-disk-blocks-recover](failed-disk-blocks-recover.md)
- [old-disk-revives-replaced-ledger-of-three-nodes](old-disk-revives-replaced-ledger-of-three-nodes.md)
- [old-disk-revives-replaced-ledger](old-disk-revives-replaced-ledger.md)
- [passing-epoch-difference-advises-recovery](passing-epoch-difference-advises-recovery.md)
- [recover-after-snapshot-loses-history](recover-after-snapshot-loses-history.md)
- [recover-forgets-retired-directories](recover-forgets-retired-directories.md)
- [recover-ignores-node-option](recover-ignores-node-option.md)
- [recover-keeps-uncommitted-history](recover-keeps-uncommitted-history.md)
- [recover-leaves-retire-without-operation](recover-leaves-retire-without-operation.md)
- [recover-omits-absent-holder](recover-omits-absent-holder.md)
- [recover-resumes-uncommitted-change](recover-resumes-uncommitted-change.md)
- [recover-revives-expired-maintenance](recover-revives-expired-maintenance.md)
- [recover-waits-for-pending-node](recover-waits-for-pending-node.md)
- [recover-without-nodes-answers-not-found](recover-without-nodes-answers-not-found.md)
- [recovered-history-loses-backup-entries](recovered-history-loses-backup-entries.md)
- [replaced-ledger-confirms-old-epoch](replaced-ledger-confirms-old-epoch.md)
- [second-recovery-reuses-epochs](second-recovery-reuses-epochs.md)
- [second-recovery-reuses-identifiers](second-recovery-reuses-identifiers.md)
- [superseded-recovery-keeps-deciding](superseded-recovery-keeps-deciding.md)
- [two-recoveries-fork-history](two-recoveries-fork-history.md)

## Store, space, sync and repair

- [limited-token-blocks-other-uploads](limited-token-blocks-other-uploads.md)
- [only-upload-reserves-all-space](only-upload-reserves-all-space.md)
- [bad-sector-keeps-purged-blobs](bad-sector-keeps-purged-blobs.md)
- [steady-release-keeps-purged-blob](steady-release-keeps-purged-blob.md)
- [full-disk-keeps-purged-blob](full-disk-keeps-purged-blob.md)
- [limited-token-exhausts-open-uploads](limited-token-exhausts-open-uploads.md)
- [full-cluster-reports-overload-under-quota](full-cluster-reports-overload-under-quota.md)
- [limited-token-bypasses-upload-share](limited-token-bypasses-upload-share.md)
- [deleted-blobs-block-drain](deleted-blobs-block-drain.md)
- [retire-counts-deleted-blobs](retire-counts-deleted-blobs.md)
- [full-cluster-cannot-be-marked](full-cluster-cannot-be-marked.md)
- [damaged-record-keeps-purged-blob](damaged-record-keeps-purged-blob.md)
- [rising-cutoffs-stop-all-writes](rising-cutoffs-stop-all-writes.md)
- [bad-sector-in-mirror-stops-writes](bad-sector-in-mirror-stops-writes.md)
- [bad-sector-in-summary-prevents-start](bad-sector-in-summary-prevents-start.md)
- [purge-on-full-disk-stops-reclamation](purge-on-full-disk-stops-reclamation.md)
- [purge-doubles-disk-usage](purge-doubles-disk-usage.md)
- [purge-misses-record-with-corrupt-header](purge-misses-record-with-corrupt-header.md)
- [purge-misses-queued-relocation](purge-misses-queued-relocation.md)
- [stale-summary-hides-relocated-copy](stale-summary-hides-relocated-copy.md)
- [purge-discards-copy-with-unread-claim](purge-discards-copy-with-unread-claim.md)
- [aborted-uploads-leave-staged-files](aborted-uploads-leave-staged-files.md)
- [checkpoint-loss-is-reported-twice](checkpoint-loss-is-reported-twice.md)
- [closed-gate-keeps-one-copy](closed-gate-keeps-one-copy.md)
- [discarded-copy-blocks-handover](discarded-copy-blocks-handover.md)
- [drained-node-never-repairs-damage](drained-node-never-repairs-damage.md)
- [duplicate-uploads-starve-reclamation](duplicate-uploads-starve-reclamation.md)
- [failed-substitutes-are-never-repaired](failed-substitutes-are-never-repaired.md)
- [full-node-never-repairs-damage](full-node-never-repairs-damage.md)
- [handover-deletes-nothing](handover-deletes-nothing.md)
- [irreparable-blob-starves-verification](irreparable-blob-starves-verification.md)
- [irreparable-blob-uses-repair-budget](irreparable-blob-uses-repair-budget.md)
- [large-blobs-never-make-node-full](large-blobs-never-make-node-full.md)
- [localized-errors-fail-store](localized-errors-fail-store.md)
- [node-formats-foreign-directory](node-formats-foreign-directory.md)
- [node-needs-openssl-to-start](node-needs-openssl-to-start.md)
- [node-without-checkpoints-refused](node-without-checkpoints-refused.md)
- [one-large-blob-makes-all-nodes-full](one-large-blob-makes-all-nodes-full.md)
- [oversized-partition-keeps-one-copy](oversized-partition-keeps-one-copy.md)
- [rare-duplicates-postpone-compaction](rare-duplicates-postpone-compaction.md)
- [refused-large-upload-stops-all-writes](refused-large-upload-stops-all-writes.md)
- [refused-upload-and-crash-stop-large-writes](refused-upload-and-crash-stop-large-writes.md)
- [release-skips-late-repair](release-skips-late-repair.md)
- [release-stays-at-floor-rate](release-stays-at-floor-rate.md)
- [repair-skips-later-damaged-copies](repair-skips-later-damaged-copies.md)
- [repair-starves-third-copies](repair-starves-third-copies.md)
- [restart-forgets-damaged-copies](restart-forgets-damaged-copies.md)
- [restart-resets-scrub-of-idle-node](restart-resets-scrub-of-idle-node.md)
- [reused-name-blocks-handover](reused-name-blocks-handover.md)
- [scrub-verifies-page-cache](scrub-verifies-page-cache.md)
- [slow-disk-delays-third-copies](slow-disk-delays-third-copies.md)
- [stale-cutoff-retry-blocks-purge](stale-cutoff-retry-blocks-purge.md)
- [stalled-disk-keeps-directory-locked](stalled-disk-keeps-directory-locked.md)
- [steady-writes-stall-add](steady-writes-stall-add.md)
- [steady-writes-stall-catch-up](steady-writes-stall-catch-up.md)
- [substitute-misses-tail-after-restarts](substitute-misses-tail-after-restarts.md)
- [substitutes-of-full-homes-never-sync](substitutes-of-full-homes-never-sync.md)
- [unread-content-needs-restart](unread-content-needs-restart.md)

## False or malformed messages

- [announced-port-stops-node](announced-port-stops-node.md)
- [false-epoch-halts-ledger](false-epoch-halts-ledger.md)
- [false-map-deletes-copies](false-map-deletes-copies.md)
- [false-map-misleads-java-client](false-map-misleads-java-client.md)
- [false-map-of-true-epoch-answers-not-found](false-map-of-true-epoch-answers-not-found.md)
- [false-map-repeats-verification](false-map-repeats-verification.md)
- [false-sync-answer-stops-node](false-sync-answer-stops-node.md)
- [gossip-generation-overflow-blocks-retire](gossip-generation-overflow-blocks-retire.md)
- [invalid-advertise-breaks-put-and-get](invalid-advertise-breaks-put-and-get.md)
- [one-heartbeat-stops-ledger](one-heartbeat-stops-ledger.md)
- [registered-port-stops-cluster](registered-port-stops-cluster.md)
- [repeated-false-epoch-halts-ledger](repeated-false-epoch-halts-ledger.md)

## Java client and overload

- [backup-skips-modified-only-copy](backup-skips-modified-only-copy.md)
- [mirror-verify-skips-only-copies](mirror-verify-skips-only-copies.md)
- [long-mirror-misses-expiry-at-its-end](long-mirror-misses-expiry-at-its-end.md)
- [long-put-of-medium-files-confirms-expired-files](long-put-of-medium-files-confirms-expired-files.md)
- [long-mirror-confirms-expired-blobs](long-mirror-confirms-expired-blobs.md)
- [long-put-tree-confirms-expired-files](long-put-tree-confirms-expired-files.md)
- [java-get-replaces-device-and-link](java-get-replaces-device-and-link.md)
- [refused-put-blames-local-file](refused-put-blames-local-file.md)
- [put-async-confirms-unsaved-content](put-async-confirms-unsaved-content.md)
- [blocked-streams-hang-other-transfers](blocked-streams-hang-other-transfers.md)
- [client-loses-map-after-one-exception](client-loses-map-after-one-exception.md)
- [client-overloaded-below-limit](client-overloaded-below-limit.md)
- [client-threads-join-different-clusters](client-threads-join-different-clusters.md)
- [close-fails-async-file-transfers](close-fails-async-file-transfers.md)
- [distant-reads-fail-with-paused-node](distant-reads-fail-with-paused-node.md)
- [failed-download-writes-after-return](failed-download-writes-after-return.md)
- [file-uploads-exhaust-direct-memory](file-uploads-exhaust-direct-memory.md)
- [first-client-operation-times-out](first-client-operation-times-out.md)
- [first-operation-times-out](first-operation-times-out.md)
- [forwarded-writes-exhaust-memory](forwarded-writes-exhaust-memory.md)
- [fsspec-links-fail-tree-reads](fsspec-links-fail-tree-reads.md)
- [fsspec-open-rejects-size](fsspec-open-rejects-size.md)
- [hot-download-ignores-timeout](hot-download-ignores-timeout.md)
- [infinite-timeout-fails-operations](infinite-timeout-fails-operations.md)
- [local-file-errors-have-wrong-types](local-file-errors-have-wrong-types.md)
- [map-fetches-sustain-overload](map-fetches-sustain-overload.md)
- [python-bulk-call-ends-at-first-error](python-bulk-call-ends-at-first-error.md)
- [python-call-exceeds-timeout](python-call-exceeds-timeout.md)
- [python-cancel-deadlocks-worker](python-cancel-deadlocks-worker.md)
- [python-check-undecided-at-isolated-node](python-check-undecided-at-isolated-node.md)
- [python-client-amplifies-overload](python-client-amplifies-overload.md)
- [python-client-exhausts-descriptors](python-client-exhausts-descriptors.md)
- [python-reads-fail-in-minority](python-reads-fail-in-minority.md)
- [python-repeat-of-large-upload-fails](python-repeat-of-large-upload-fails.md)
- [python-restore-hangs-in-locked-workspace](python-restore-hangs-in-locked-workspace.md)
- [python-upload-fails-with-one-full-disk](python-upload-fails-with-one-full-disk.md)
- [queued-downloads-have-no-deadline](queued-downloads-have-no-deadline.md)
- [read-retries-sustain-overload](read-retries-sustain-overload.md)
- [reads-fail-after-surge](reads-fail-after-surge.md)
- [reads-fail-briefly-after-surge](reads-fail-briefly-after-surge.md)
- [skipped-copy-delays-write-for-a-second](skipped-copy-delays-write-for-a-second.md)
- [slow-machines-throttle-reads](slow-machines-throttle-reads.md)
- [reserved-hedge-lost-at-epoch-change](reserved-hedge-lost-at-epoch-change.md)
- [restart-near-peak](restart-near-peak.md)
- [silent-seeds-hide-reachable-seed](silent-seeds-hide-reachable-seed.md)
- [waiting-requests-starve-minority-reads](waiting-requests-starve-minority-reads.md)
- [stalled-rpc-frames-block-writes](stalled-rpc-frames-block-writes.md)

## HTTP, gRPC and Git LFS

- [fsspec-find-hangs-on-mutual-links](fsspec-find-hangs-on-mutual-links.md)
- [fsspec-omits-files-without-descriptors](fsspec-omits-files-without-descriptors.md)
- [lfs-clone-fails-after-restart-without-ledger](lfs-clone-fails-after-restart-without-ledger.md)
- [lfs-clone-fails-during-undo-period](lfs-clone-fails-during-undo-period.md)
- [limited-token-renews-other-namespace](limited-token-renews-other-namespace.md)
- [lfs-push-accepted-under-pending-retention](lfs-push-accepted-under-pending-retention.md)
- [lfs-prune-trusts-other-namespace](lfs-prune-trusts-other-namespace.md)
- [lfs-prune-deletes-only-copy-in-outage](lfs-prune-deletes-only-copy-in-outage.md)
- [full-cluster-stalls-batch-writes](full-cluster-stalls-batch-writes.md)
- [limited-token-fills-disks-by-spool](limited-token-fills-disks-by-spool.md)
- [absent-blobs-overflow-batch-read](absent-blobs-overflow-batch-read.md)
- [tree-revalidates-purged-file](tree-revalidates-purged-file.md)
- [rclone-fails-on-colon-in-tree](rclone-fails-on-colon-in-tree.md)
- [large-directories-fail-tree-reads](large-directories-fail-tree-reads.md)
- [tree-listings-stall-other-requests](tree-listings-stall-other-requests.md)
- [expired-checks-block-downloads](expired-checks-block-downloads.md)
- [abandoned-grpc-writes-block-small-requests](abandoned-grpc-writes-block-small-requests.md)
- [empty-grpc-messages-exhaust-heap](empty-grpc-messages-exhaust-heap.md)
- [tree-links-exhaust-heap](tree-links-exhaust-heap.md)
- [lfs-objects-expire-under-retention](lfs-objects-expire-under-retention.md)
- [slow-duplicate-upload-confirms-ended-blob](slow-duplicate-upload-confirms-ended-blob.md)
- [anonymous-bodies-block-admin-changes](anonymous-bodies-block-admin-changes.md)
- [cancelled-grpc-calls-close-connection](cancelled-grpc-calls-close-connection.md)
- [connections-exhaust-descriptors](connections-exhaust-descriptors.md)
- [duplicate-upload-cannot-resume](duplicate-upload-cannot-resume.md)
- [first-grpc-calls-refused](first-grpc-calls-refused.md)
- [grpc-partial-messages-pin-buffers](grpc-partial-messages-pin-buffers.md)
- [half-close-aborts-transfer](half-close-aborts-transfer.md)
- [idle-zstd-uploads-block-transfers](idle-zstd-uploads-block-transfers.md)
- [lfs-batch-exhausts-heap](lfs-batch-exhausts-heap.md)
- [lfs-push-fails-behind-load-balancer](lfs-push-fails-behind-load-balancer.md)
- [lfs-push-fails-behind-proxy](lfs-push-fails-behind-proxy.md)
- [lfs-push-fails-while-node-stores](lfs-push-fails-while-node-stores.md)
- [lfs-upload-ignores-size](lfs-upload-ignores-size.md)
- [memory-wait-expires-grpc-upload](memory-wait-expires-grpc-upload.md)
- [placement-reports-lower-epoch](placement-reports-lower-epoch.md)
- [refused-grpc-calls-exhaust-heap](refused-grpc-calls-exhaust-heap.md)
- [request-headers-exhaust-heap](request-headers-exhaust-heap.md)
- [small-grpc-calls-starve-large-calls](small-grpc-calls-starve-large-calls.md)
- [stalled-small-uploads-block-writes](stalled-small-uploads-block-writes.md)
- [stalled-spool-hangs-downloads](stalled-spool-hangs-downloads.md)
- [wiped-gateway-gets-no-map](wiped-gateway-gets-no-map.md)
- [yielding-starves-large-transfers](yielding-starves-large-transfers.md)
- [zstd-later-frame-refused](zstd-later-frame-refused.md)
- [zstd-library-failure-stops-node](zstd-library-failure-stops-node.md)
- [zstd-uploads-deadlock-on-memory](zstd-uploads-deadlock-on-memory.md)

## Build caches

- [new-gateway-loses-cache-write](new-gateway-loses-cache-write.md)
- [retire-revives-cache-entry](retire-revives-cache-entry.md)
- [limited-token-evicts-cache-entries](limited-token-evicts-cache-entries.md)
- [drain-truncates-cache-download](drain-truncates-cache-download.md)
- [action-cache-misses-without-ledger](action-cache-misses-without-ledger.md)
- [action-hit-outlasts-its-outputs](action-hit-outlasts-its-outputs.md)
- [action-result-lookups-exhaust-heap](action-result-lookups-exhaust-heap.md)
- [added-replica-revives-cache-entry](added-replica-revives-cache-entry.md)
- [cache-read-stale-under-load](cache-read-stale-under-load.md)
- [cache-write-during-drain-reads-stale](cache-write-during-drain-reads-stale.md)
- [cache-write-ignores-conditions](cache-write-ignores-conditions.md)
- [cache-write-omits-live-replica](cache-write-omits-live-replica.md)
- [cache-write-with-one-copy-reads-stale](cache-write-with-one-copy-reads-stale.md)
- [cache-writes-exhaust-memory](cache-writes-exhaust-memory.md)
- [concurrent-cache-uploads-lose-replicas](concurrent-cache-uploads-lose-replicas.md)
- [deleted-cache-entry-returns](deleted-cache-entry-returns.md)
- [expired-action-checks-sustain-misses](expired-action-checks-sustain-misses.md)
- [large-action-misses-in-every-build](large-action-misses-in-every-build.md)
- [large-tree-action-always-misses](large-tree-action-always-misses.md)
- [new-gateway-reads-replaced-cache-entry](new-gateway-reads-replaced-cache-entry.md)
- [parallel-large-actions-all-miss](parallel-large-actions-all-miss.md)
- [queued-cache-uploads-exhaust-memory](queued-cache-uploads-exhaust-memory.md)
- [skewed-clock-revives-cache-entry](skewed-clock-revives-cache-entry.md)
- [slow-cache-transfers-block-others](slow-cache-transfers-block-others.md)
- [slow-cache-upload-expires](slow-cache-upload-expires.md)
- [webdav-lists-empty-collections](webdav-lists-empty-collections.md)

## Command line and configuration

- [confirmed-deletion-fails-during-drain](confirmed-deletion-fails-during-drain.md)
- [other-client-keeps-partial-file-in-workspace](other-client-keeps-partial-file-in-workspace.md)
- [cold-command-finds-no-member](cold-command-finds-no-member.md)
- [empty-target-list-mirrors-into-source-cluster](empty-target-list-mirrors-into-source-cluster.md)
- [patch-omits-selected-host](patch-omits-selected-host.md)
- [unapproved-rack-blocks-add-all-pending](unapproved-rack-blocks-add-all-pending.md)
- [admin-command-hangs-in-partial-response](admin-command-hangs-in-partial-response.md)
- [ambiguous-units-and-encodings](ambiguous-units-and-encodings.md)
- [backup-replaces-link](backup-replaces-link.md)
- [backup-succeeds-without-its-disk](backup-succeeds-without-its-disk.md)
- [backup-to-descriptor-replaces-file](backup-to-descriptor-replaces-file.md)
- [bad-inode-ends-restore](bad-inode-ends-restore.md)
- [cli-retry-applies-change-twice](cli-retry-applies-change-twice.md)
- [command-line-accepts-repeated-setting](command-line-accepts-repeated-setting.md)
- [copied-cluster-uses-original-directory](copied-cluster-uses-original-directory.md)
- [damaged-aot-cache-crashes-start](damaged-aot-cache-crashes-start.md)
- [empty-path-means-current-directory](empty-path-means-current-directory.md)
- [exit-codes-defeat-restart-rule](exit-codes-defeat-restart-rule.md)
- [foreign-syntax-becomes-config-value](foreign-syntax-becomes-config-value.md)
- [full-cache-fails-workspace-update](full-cache-fails-workspace-update.md)
- [full-quota-expires-mirrored-blobs](full-quota-expires-mirrored-blobs.md)
- [get-drops-digests-after-carriage-return](get-drops-digests-after-carriage-return.md)
- [get-drops-digests-after-nul](get-drops-digests-after-nul.md)
- [get-fails-on-100-mbit-link](get-fails-on-100-mbit-link.md)
- [get-ignores-trailing-slash](get-ignores-trailing-slash.md)
- [get-through-dangling-link-is-unverified](get-through-dangling-link-is-unverified.md)
- [get-to-descriptor-replaces-file](get-to-descriptor-replaces-file.md)
- [get-writes-outside-directory-without-locale](get-writes-outside-directory-without-locale.md)
- [interrupted-get-leaves-temporary-file](interrupted-get-leaves-temporary-file.md)
- [json-appended-to-blob](json-appended-to-blob.md)
- [json-with-value-prints-no-error](json-with-value-prints-no-error.md)
- [jvm-output-corrupts-get-stdout](jvm-output-corrupts-get-stdout.md)
- [killed-restore-cannot-resume](killed-restore-cannot-resume.md)
- [mirror-confirms-damaged-backup](mirror-confirms-damaged-backup.md)
- [mirror-exceeds-low-rate](mirror-exceeds-low-rate.md)
- [mirror-fails-on-10-mbit-link](mirror-fails-on-10-mbit-link.md)
- [mirror-reads-token-file-twice](mirror-reads-token-file-twice.md)
- [mirror-upload-fails-on-10-mbit-link](mirror-upload-fails-on-10-mbit-link.md)
- [one-bad-root-expires-all-trees](one-bad-root-expires-all-trees.md)
- [one-uncovered-partition-stops-backup](one-uncovered-partition-stops-backup.md)
- [parallel-gets-delete-each-others-files](parallel-gets-delete-each-others-files.md)
- [put-fails-on-100-mbit-link](put-fails-on-100-mbit-link.md)
- [put-fails-under-overload](put-fails-under-overload.md)
- [put-json-runs-out-of-memory](put-json-runs-out-of-memory.md)
- [put-prints-wrong-names](put-prints-wrong-names.md)
- [put-saves-other-content-than-its-input](put-saves-other-content-than-its-input.md)
- [put-tree-fails-in-overload](put-tree-fails-in-overload.md)
- [python-example-omits-identical-files](python-example-omits-identical-files.md)
- [quoted-value-includes-comment](quoted-value-includes-comment.md)
- [reload-cannot-stop-last-node](reload-cannot-stop-last-node.md)
- [restore-deletes-file-with-temporary-name](restore-deletes-file-with-temporary-name.md)
- [restore-succeeds-without-its-disk](restore-succeeds-without-its-disk.md)
- [site-restore-revives-purged-blob](site-restore-revives-purged-blob.md)
- [stalled-job-blocks-workspace-cache](stalled-job-blocks-workspace-cache.md)
- [tree-deletion-follows-link-to-root](tree-deletion-follows-link-to-root.md)
- [tree-digest-depends-on-locale](tree-digest-depends-on-locale.md)
- [tree-link-loses-trailing-slash](tree-link-loses-trailing-slash.md)
- [workspace-update-runs-out-of-space](workspace-update-runs-out-of-space.md)

## Dashboard, metrics and health checks

- [many-generations-exceed-heartbeat](many-generations-exceed-heartbeat.md)
- [drained-nodes-inflate-quota-usage](drained-nodes-inflate-quota-usage.md)
- [stopped-node-exceeds-quota](stopped-node-exceeds-quota.md)
- [namespace-dialogs-act-on-stale-state](namespace-dialogs-act-on-stale-state.md)
- [dashboard-denies-accepted-retire](dashboard-denies-accepted-retire.md)
- [dashboard-keeps-unknown-details](dashboard-keeps-unknown-details.md)
- [dashboard-misstates-traffic](dashboard-misstates-traffic.md)
- [dashboard-resume-cancels-retire](dashboard-resume-cancels-retire.md)
- [election-resets-alert-timers](election-resets-alert-timers.md)
- [full-check-counts-accepted-writes](full-check-counts-accepted-writes.md)
- [full-check-ignores-absent-member](full-check-ignores-absent-member.md)
- [metrics-omit-ledger-checks](metrics-omit-ledger-checks.md)
- [node-epoch-metric-falls-to-zero](node-epoch-metric-falls-to-zero.md)
- [refused-writes-count-as-endangered](refused-writes-count-as-endangered.md)
- [traffic-omits-cached-reads](traffic-omits-cached-reads.md)
- [unavailable-blob-count-is-capped](unavailable-blob-count-is-capped.md)

## Credentials

- [tiny-blobs-bypass-quota](tiny-blobs-bypass-quota.md)
- [concurrent-revocations-keep-token-valid](concurrent-revocations-keep-token-valid.md)
- [limited-token-corrupts-shared-upload](limited-token-corrupts-shared-upload.md)
- [limited-token-reserves-all-space](limited-token-reserves-all-space.md)
- [credential-checks-omit-retired-gateways](credential-checks-omit-retired-gateways.md)
- [expired-certificate-node-stays-up](expired-certificate-node-stays-up.md)
- [fsspec-keeps-revoked-token](fsspec-keeps-revoked-token.md)
- [java-client-keeps-removed-ca](java-client-keeps-removed-ca.md)
- [mirror-is-readable-by-all-users](mirror-is-readable-by-all-users.md)
- [python-client-sends-admin-token](python-client-sends-admin-token.md)
- [python-relative-ca-file-fails-after-chdir](python-relative-ca-file-fails-after-chdir.md)
- [read-token-cannot-verify-large-blobs](read-token-cannot-verify-large-blobs.md)
- [read-token-takes-all-polls](read-token-takes-all-polls.md)
- [rotation-reuses-stolen-gossip-key](rotation-reuses-stolen-gossip-key.md)

## Upgrades

- [old-client-reports-incompatible-version](old-client-reports-incompatible-version.md)
- [declared-loss-hangs-with-old-ledger](declared-loss-hangs-with-old-ledger.md)
- [old-follower-counts-corrupt-copy](old-follower-counts-corrupt-copy.md)
- [old-ledger-hides-wait-of-declared-loss](old-ledger-hides-wait-of-declared-loss.md)
- [old-peer-counts-corrupt-copy](old-peer-counts-corrupt-copy.md)
- [old-reader-fails-on-large-blob](old-reader-fails-on-large-blob.md)
- [relayed-map-stops-node](relayed-map-stops-node.md)
- [stopped-old-spare-disables-verification](stopped-old-spare-disables-verification.md)

## Tests and benchmarks

- [slow-renewals-fail-expiry-benchmark](slow-renewals-fail-expiry-benchmark.md)
- [bench-deletes-empty-directory](bench-deletes-empty-directory.md)
- [bench-deletes-its-report](bench-deletes-its-report.md)
- [burst-test-times-out](burst-test-times-out.md)
- [copy-audit-grows-with-load](copy-audit-grows-with-load.md)
- [damaged-copy-test-times-out](damaged-copy-test-times-out.md)
- [disk-scan-skips-records](disk-scan-skips-records.md)
- [divergence-test-times-out](divergence-test-times-out.md)
- [lfs-shedding-test-times-out](lfs-shedding-test-times-out.md)
- [paused-node-answers-in-tests](paused-node-answers-in-tests.md)
- [repair-audit-expects-oversized-backfill](repair-audit-expects-oversized-backfill.md)
- [simulator-seed-7122694](simulator-seed-7122694.md)
- [small-substitute-leaves-two-copies](small-substitute-leaves-two-copies.md)
- [synced-epoch-1-had-no-scenario](synced-epoch-1-had-no-scenario.md)
- [train-does-not-end](train-does-not-end.md)

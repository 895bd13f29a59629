package io.epochstore.simulator;

import java.util.List;
import java.util.Optional;

/** Mistakes that an implementation of the protocol could plausibly make. The simulator must notice each. */
enum SeededDefect {
    NO_FENCE("node.replica.WriteHandler", "if (isStale(epoch, partitionEpoch, digest))", "if (false)"),
    PARTITION_EPOCH_IGNORES_SET("core.map.ClusterMap", "getAssignment(partition).current().startEpoch()", "1"),
    PARTITION_EPOCH_IGNORES_GENERATION("core.map.ClusterMap", "namespaces.getFenceEpoch()", "0"),
    WRITE_ACCEPTED_BEFORE_ITS_PARTITION_EPOCH(
            new SourcePatch("node.replica.WriteHandler", "awaitEpoch(partitionEpoch,", "awaitEpoch(0,"),
            new SourcePatch("node.replica.WriteHandler", "partitionEpoch == 0 ? epoch : partitionEpoch", "0")),
    ANSWERS_OUTLAST_A_CHANGED_PARTITION("client.ReplicaAnswers", "|| !route.isUnchangedIn(map)", ""),
    ANSWER_FROM_BEFORE_THE_PARTITION_EPOCH("client.routing.Route", "return minAnswerEpoch;", "return 1;"),
    ANSWER_FROM_AN_UNKNOWN_EPOCH("client.ReplicaAnswers", "&& epoch <= unchangedEpoch", ""),
    ACKNOWLEDGMENT_BEFORE_FSYNC(
            "node.replica.WriteAcknowledger",
            "return acknowledgment;",
            "acknowledgment.accept(WriteResult.OK); return _ -> {};"),
    NO_FSYNC("store.ActiveSegment", "file.write(position, parts); file.sync();", "file.write(position, parts);"),
    NO_MAJORITY_CHECK(
            "node.replica.WriteAcknowledger", "majorityCheck.awaitMajority(nowNanos, this);", "complete(true);"),
    LATE_ANSWER_COUNTS_FOR_NEWEST_PROBE(
            "node.membership.DatagramProber", "endpoint, sent.sequence,", "endpoint, sentSequence,"),
    ACKNOWLEDGMENTS_OF_MIXED_EPOCHS(
            "client.WriteOperation", "replica.getAcknowledgedEpoch() == epoch", "replica.hasAcknowledged()"),
    NOT_FOUND_FROM_ONE_REPLICA(
            "client.AbsenceProof", "return isMapFresh && isCovered();", "return !absentNodeIds.isEmpty();"),
    NOT_FOUND_FROM_STALE_MAP("client.AbsenceProof", "return isMapFresh && isCovered();", "return isCovered();"),
    NOT_FOUND_WITH_TWO_LOST_MEMBERS(
            "core.map.CoverRule", "hasAllSurvivors && lostCount <= 1", "hasAllSurvivors && lostCount <= 2"),
    SETTLING_FROM_ONE_SOURCE(
            "node.sync.PartitionSync",
            "!CoverRule.coversPreviousSets(map, assignment, pulledSourceIds::contains)",
            "sourceId == selfId"),
    CURSOR_PASSES_MISSING_BLOB("node.sync.LogPuller", "source.hasGap |= !holdsEveryBlob", "source.hasGap |= false"),
    PULL_OVERTAKES_FSYNC(
            "node.sync.LogServer",
            "context.store().awaitWrites(() -> responder.accept(readPages(",
            "context.loop().execute(() -> responder.accept(readPages("),
    NO_BACKFILL_FOR_THIRD_COPY("ledger.planner.Planner", "new Backfill(layout, selector, plan).planThirdCopies();", ""),
    FAILED_SUBSTITUTE_NOT_REPAIRED(
            new SourcePatch("ledger.planner.Backfill", "slots.length > 0", "false"),
            new SourcePatch(
                    "node.sync.MissedWriteForwarder",
                    "progressByPass.put(pass, progress);",
                    "if (knownPasses.isEmpty() || knownPasses.containsKey(pass)) progressByPass.put(pass, progress);")),
    NO_BACKFILL_FOR_DECLARED_DIGEST("ledger.planner.Backfill", "declaredPartitions.contains(partition) ||", ""),
    EVERY_LIVE_HOME_IS_A_COPY("ledger.planner.Backfill", ".filter(this::canCatchUp)", ""),
    NO_BACKFILL_FOR_MAINTENANCE(
            new SourcePatch("ledger.planner.Backfill", "lacksSecondCopy || isMaintenanceWaiting ||", ""),
            new SourcePatch("ledger.planner.Backfill", "slots.length > 0", "false")),
    NO_BLOCKER_WITHOUT_SPACE_FOR_BACKFILL(
            "ledger.status.StallAnalysis",
            "addPartition(Blocker.Code.NO_SPACE, partition, layout.listSubstitutesWithoutSpace(partition));",
            ""),
    TAIL_START_ONLY_IN_MEMORY(
            new SourcePatch("node.sync.TailStarts", "!stored.equals(LogPosition.START)", "false"),
            new SourcePatch(
                    "node.sync.MissedWriteForwarder",
                    "new Pass(partition, assignment.current().startEpoch(),",
                    "new Pass(partition, assignment.previous().getFirst().endEpoch(),")),
    SUBSTITUTE_IGNORES_OTHER_SUBSTITUTES("node.sync.TailStarts", "|| assignment.isDeferred(nodeId)", ""),
    SUBSTITUTE_SKIPS_FAILED_FETCH(
            "node.sync.LogPuller", "|= !holdsEveryBlob", "|= !holdsEveryBlob && !sync.isDeferred()"),
    REFUSED_WRITES_NOT_FORWARDED("node.sync.SyncService", "forwarder.start();", ""),
    RELEASE_WITHOUT_CONFIRMATION("node.sync.ReleaseCheck", "if (!entries.isEmpty())", "if (false)"),
    EPOCH_REPORTED_BEFORE_REGISTRATION(
            "node.membership.LocalView", "return self == null ? 0 : getMapEpoch();", "return getMapEpoch();"),
    RESTART_KEEPS_SYNCED_EPOCH(
            "ledger.state.Registration",
            "Assignments.replaceEpoch(assignment.syncedEpochs(), nodeId, 0)",
            "assignment.syncedEpochs()"),
    REGISTRATION_APPROVES_LABELS("ledger.state.Registration", "old.state() == NodeState.PENDING", "true"),
    NO_REPLACEMENT_GATE("ledger.state.ReplacementGate", "return gate == null ||", "return true ||"),
    SAFE_TO_STOP_WITH_ONE_COPY("ledger.state.SafetyCheck", "return count >= MIN_LIVE_COPIES;", "return count >= 1;"),
    ADMISSION_WITHOUT_PROBES("ledger.state.RemovalAdmission", "&& evidence.hasResponded(node)", ""),
    COVER_OMITS_FAILED_MEMBER("core.map.CoverRule", "&& canOmitLost", ""),
    COVER_OMITS_DOWN_MEMBER("core.map.CoverRule", "if (!map.hasVersion4Rules())", "if (true)"),
    COVER_OMITS_HOLDER_OF_SETTLED_BLOBS("core.map.CoverRule", "&& hasHolderOfSettledBlobs(assignment, group)", ""),
    NO_REPORT_WITHOUT_COVER("core.map.ReportRule", "return !assignment.isFullHolder(nodeId)", "return false"),
    DUPLICATE_WITHOUT_VERIFICATION(
            "store.SegmentStore",
            "duplicateFilter.appendBlob(",
            "if (getClaimState(digest, claim) == CopyState.DURABLE) callback.accept(WriteResult.OK); else duplicateFilter.appendBlob("),
    RELEASE_WITHOUT_VERIFICATION(
            "node.sync.ReleaseConfirmer",
            "verifier.verifyCopies(unverified, this::isCancelled, this::startRound);",
            "finish(true);"),
    NOT_FOUND_FROM_THREE_MEMBERS_WITHOUT_LEDGER_READ(
            "client.AbsenceProof",
            "freshEpoch <= unchangedEpoch;",
            "freshEpoch <= unchangedEpoch || absentNodeIds.stream().filter(assignment.current()::contains).count() == 3;"),
    ABSENT_ANSWER_CLAIMS_LEASE(
            "node.replica.ReadHandler",
            "new Absent(view.getReportedEpoch())",
            "new Absent(view.getReportedEpoch(), true)"),
    LOST_RECORDS_NOT_REGISTERED("node.membership.Registrar", "context.store().listLostPartitions()", "List.of()"),
    READ_IGNORES_FORMER_HOLDERS("client.routing.Route", "nodeIds.addAll(assignment.formerHolderIds());", ""),
    RETIRE_IGNORES_HELD_COPIES(
            new SourcePatch("ledger.state.RemovalAdmission", "&& hasFormerHolder(partition)", "&& false"),
            new SourcePatch(
                    "ledger.state.SafetyCheck",
                    "map.getNode(nodeId).isGone() && permitsStop(map, partition, nodeId, filter, counting)",
                    "true")),
    ANY_SYNCED_EPOCH_PERMITS_STOP(
            new SourcePatch(
                    "ledger.state.SafetyCheck",
                    "counting.permitsFormerHolderStop(",
                    "CopyCounting.BY_FULL_HOLDER.permitsFormerHolderStop("),
            new SourcePatch("ledger.state.SafetyCheck", "!map.needsIntactCopies(node)", "true")),
    ADMISSION_WITHOUT_SYNC("ledger.state.AdmissionEvidence", "if (sync == null)", "if (true)"),
    DECLARATION_OUTLIVES_UPLOAD(
            new SourcePatch("store.LossDeclarations", "&& copy.sequence() == sequence", ""),
            new SourcePatch("store.LossDeclarations", "declaredSequences.remove(digest) != null", "false")),
    CUTOFF_ENDS_EVERY_CLOSED_GENERATION(
            "node.membership.CutoffApplier",
            "put(namespace.id(), namespace.cutoff())",
            "put(namespace.id(), namespace.openGeneration())"),
    ACKNOWLEDGE_OLD_CLAIM(
            new SourcePatch(
                    "node.replica.ExistenceHandler", "context.store().appendClaim(digest, openClaim, _ -> {});", ""),
            new SourcePatch(
                    "node.replica.ExistenceHandler",
                    "getClaimState(digest, openClaim)",
                    "getClaimState(digest, new Claim(namespace.id(), 0))")),
    CHECK_ADDS_CLAIM(
            "node.replica.ExistenceHandler",
            "Claim claim = context.store().findClaim(digest, namespace.id());",
            "Claim claim = context.store().getBlobSize(digest) < 0 ? null : new Claim(namespace.id(), 0);"),
    CLAIM_APPENDED_AFTER_VERIFICATION(
            new SourcePatch(
                    "node.replica.WriteHandler",
                    "context.store().appendClaim(digest, claim, result -> {",
                    "context.store().verifyBlob(digest, _ -> context.store().appendClaim(digest, claim, result -> {"),
            new SourcePatch(
                    "node.replica.WriteHandler",
                    "completion.accept(CopyState.DURABLE); } });",
                    "completion.accept(CopyState.DURABLE); } }));")),
    PENDING_CLAIM_PINS_NO_COPY("store.index.BlobIndex", "pinCounts.merge(digest, 1, Integer::sum);", ""),
    RENEWAL_KEEPS_LOG_POSITION(
            "store.index.LogReader",
            "if (!partition.hasEnded(index) && (!log.isRemoved(index)",
            "if (!(log.hasClaimRecord(index) && startIndex > 0) && !partition.hasEnded(index) && (!log.isRemoved(index)"),
    ONE_CLAIM_PER_BLOB(
            "store.index.Partition", "hasEnded(index) || getClaim(index).namespaceId() == namespaceId", "true"),
    NO_GENERATION_FENCE("ledger.coordinator.ProbeResponder", "ledger.getMap().namespaces().getFenceEpoch()", "0"),
    RENEWAL_WITHOUT_MAJORITY(
            "node.replica.ExistenceHandler", "replacesUpload || namespace.hasFencedChecks()", "replacesUpload"),
    SYNC_BY_DIGEST(
            "node.sync.BlobFetcher",
            "store.getClaimState(entry.digest(), entry.claim())",
            "store.getCopyState(entry.digest())"),
    SYNC_ONLY_OPEN_GENERATION(
            "node.sync.BlobFetcher",
            "if (isLacking(context.store(), entry)) {",
            "var namespace = context.view().getNamespaces().findById(entry.claim().namespaceId());"
                    + "if (isLacking(context.store(), entry) && (namespace == null || entry.claim().generation() >= namespace.openGeneration())) {"),
    UNKNOWN_NAMESPACE_HAS_ENDED(
            "node.sync.BlobFetcher",
            "if (isLacking(context.store(), entry)) {",
            "if (isLacking(context.store(), entry) && context.view().getNamespaces().findById(entry.claim().namespaceId()) != null) {"),
    DAMAGED_COPY_OUTLIVES_ITS_CLAIMS(
            "store.index.Partition",
            "return claims.hasEnded(log.getClaimId(index));",
            "return claims.hasEnded(log.getClaimId(index)) && !log.isDamaged(index);"),
    CONFIRMATION_BY_DIGEST(
            new SourcePatch(
                    "node.sync.ReleaseConfirmer",
                    "confirmation.startRound(request.entries());",
                    "confirmation.startRound(request.entries().stream().filter(entry -> context.store().getBlobSize(entry.digest()) < 0).toList());"),
            new SourcePatch("node.sync.ReleaseConfirmer", "fetcher.listLacking(request.entries()).isEmpty()", "true")),
    CONTENT_RELEASED_WITH_FIRST_CLAIM(
            "store.index.Partition",
            "if (!log.isRemoved(index)) { removeEntry(index, garbage);",
            "if (!log.isRemoved(index)) { removeEntries(log.findIndex(log.getEntry(index).getDigest()), _ -> true, garbage);"),
    PURGE_ACCEPTS_WRITES(
            new SourcePatch("client.WriteTarget", "map.namespaces().isPurged(digest)", "false"),
            new SourcePatch(
                    "node.replica.WriteHandler",
                    "return context.view().getNamespaces().isPurged(digest) ?",
                    "return false ?")),
    PURGE_NOT_APPLIED("node.membership.CutoffApplier", "table.purgeEpochs()", "new TreeMap<>()"),
    PURGE_WITHOUT_EPOCH(
            "core.Cutoffs", "claim.generation() < byDigest.getOrDefault(digest, 0L)", "byDigest.containsKey(digest)"),
    TRUST_PEER_MAP("node.membership.KnownMaps", "&& map.namespaces().equals(ledgerMap.namespaces())", ""),
    RECOVERY_KEEPS_GENERATION("ledger.state.RetentionRecovery", "if (!namespace.isClosed())", "if (false)"),
    RECOVERY_COUNTS_GENERATIONS(
            "ledger.state.RetentionRecovery",
            "namespace.withOpenGeneration(map.epoch())",
            "namespace.withOpenGeneration(namespace.openGeneration() + 1)"),
    RECOVERY_WITHOUT_PAUSE("ledger.state.RetentionRecovery", ".withValue(Setting.DELETION_PAUSED.getKey(), \"1\")", ""),
    TWO_INDEXES_REPLACE_VERIFICATION(
            "client.ExistenceCheck",
            "answers.countAnswers(Answer.ACKNOWLEDGED) == ReplicaSet.SIZE",
            "answers.provesSaved()"),
    MAINTENANCE_ACCEPTS_ANY_AGE(
            "node.sync.MaintenanceVerifier",
            "isVerifiedWithin(partition, demand.maxAgeNanos)",
            "isVerifiedWithin(partition, Unit.UNLIMITED)"),
    RELEASE_ACCEPTS_ANY_AGE(
            "node.sync.ReleaseConfirmer", "view.getMap().getVerificationMaxAgeNanos()", "Long.MAX_VALUE"),
    CHECK_ACCEPTS_ANY_AGE("node.replica.ExistenceHandler", "map.getVerificationMaxAgeNanos()", "Long.MAX_VALUE"),
    UPLOAD_CHECK_ACCEPTS_EARLIER_VERIFICATION("client.ExistenceCheck", "evidence != Evidence.CONTENT_ALWAYS &&", ""),
    LOWER_AGE_KEEPS_REQUEST_EPOCH(
            "ledger.state.OperationStart",
            "draft.getEpoch(), request.verificationMaxAgeNanos()",
            "node.stopRequestEpoch(), request.verificationMaxAgeNanos()"),
    AGE_IGNORES_CLOCK_JUMP("store.VerificationClock", "backwardJumpListener.accept(jumpMillis);", ""),
    AGE_IGNORES_LEDGER_CLOCK(
            "store.VerificationClock",
            "referenceOffsetMillis == null ? Long.MIN_VALUE : referenceOffsetMillis",
            "Long.MIN_VALUE"),
    FUTURE_VERIFICATION_COUNTS("store.VerificationHistory", "isFirst && hasStoredTimeAfter(nowMillis)", "false"),
    LISTING_FROM_ONE_REPLICA("client.PartitionListing", "if (checkAbsence(routedAnswers))", "if (!lists.isEmpty())"),
    NAMESPACE_REFUSED_BY_STALE_MAP(
            "client.ClientOperation", "return read.getEpoch() == route.getEpoch();", "return true;");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<SourcePatch> patches;

    SeededDefect(String className, String original, String replacement) {
        this(new SourcePatch(className, original, replacement));
    }

    SeededDefect(SourcePatch... patches) {
        this.patches = List.of(patches);
    }

    /** Returns the counterexample that exposes a defect for which random runs may need many seeds. */
    Optional<String> findScheduleName() {
        return Optional.ofNullable(
                switch (this) {
                    case NOT_FOUND_FROM_STALE_MAP -> "two old members answer a reader on the old map";
                    case NOT_FOUND_WITH_TWO_LOST_MEMBERS -> "both acknowledging nodes get empty disks";
                    case SETTLING_FROM_ONE_SOURCE -> "a new member pulls only from the member that did not acknowledge";
                    case NO_BACKFILL_FOR_DECLARED_DIGEST -> "a digest is declared lost while a home is in maintenance";
                    case EVERY_LIVE_HOME_IS_A_COPY -> "a draining node restarts and a peer crashes";
                    case NO_BACKFILL_FOR_THIRD_COPY -> "a copy is damaged on a home whose file system is full";
                    case FAILED_SUBSTITUTE_NOT_REPAIRED, REFUSED_WRITES_NOT_FORWARDED ->
                        "the substitute of a full home fails";
                    case NO_BACKFILL_FOR_MAINTENANCE -> "a substitute of two full homes enters maintenance";
                    case NO_BLOCKER_WITHOUT_SPACE_FOR_BACKFILL ->
                        "a substitute enters maintenance while no node has space for a backfill";
                    case TAIL_START_ONLY_IN_MEMORY ->
                        "a substitute without space for a backfill gets an empty disk after its sources have restarted";
                    case SUBSTITUTE_IGNORES_OTHER_SUBSTITUTES, SUBSTITUTE_SKIPS_FAILED_FETCH ->
                        "a substitute of three full homes misses writes";
                    case PULL_OVERTAKES_FSYNC -> "a pull overtakes an fsync that ends before any repair";
                    case RELEASE_WITHOUT_CONFIRMATION ->
                        "a former member holds the third copy of a blob that was saved after it left";
                    case NO_REPLACEMENT_GATE -> "two replacements that no old member has adopted";
                    case SAFE_TO_STOP_WITH_ONE_COPY -> "only one member syncs after a maintenance request";
                    case ANY_SYNCED_EPOCH_PERMITS_STOP -> "a node that was absent while a set settled returns";
                    case COVER_OMITS_DOWN_MEMBER -> "two synced nodes get old disks while the third holder is down";
                    case COVER_OMITS_HOLDER_OF_SETTLED_BLOBS ->
                        "two nodes get old disks while the third holder of a settled blob is in maintenance";
                    case NO_REPORT_WITHOUT_COVER -> "a dead node is retired after both survivors have crashed";
                    case CLAIM_APPENDED_AFTER_VERIFICATION ->
                        "a member syncs while its peers verify a copy for a new claim";
                    case PENDING_CLAIM_PINS_NO_COPY -> "the last claim of a copy ends while another is pending";
                    case CONFIRMATION_BY_DIGEST, CONTENT_RELEASED_WITH_FIRST_CLAIM ->
                        "a former member releases a claim that a member lacks";
                    case NO_GENERATION_FENCE, RENEWAL_WITHOUT_MAJORITY -> "two members miss a new generation";
                    case UNKNOWN_NAMESPACE_HAS_ENDED -> "a member pulls the claims of a namespace that its map lacks";
                    case DAMAGED_COPY_OUTLIVES_ITS_CLAIMS -> "the claim of a damaged copy ends";
                    case TWO_INDEXES_REPLACE_VERIFICATION -> "one of two copies is damaged in an expiring namespace";
                    case RENEWAL_KEEPS_LOG_POSITION, SYNC_ONLY_OPEN_GENERATION -> "a member misses a renewal";
                    case RECOVERY_KEEPS_GENERATION, RECOVERY_COUNTS_GENERATIONS -> "a recovery forgets a cutoff";
                    case RECOVERY_WITHOUT_PAUSE -> "a recovery forgets a longer retention";
                    case PURGE_WITHOUT_EPOCH -> "a recovery forgets a purge";
                    case TRUST_PEER_MAP -> "a peer sends a false cutoff";
                    case MAINTENANCE_ACCEPTS_ANY_AGE -> "a maintenance follows old damage";
                    case RELEASE_ACCEPTS_ANY_AGE -> "a release follows old damage";
                    case CHECK_ACCEPTS_ANY_AGE -> "an existence check follows old damage";
                    case UPLOAD_CHECK_ACCEPTS_EARLIER_VERIFICATION ->
                        "a check that replaces an upload follows new damage";
                    case LOWER_AGE_KEEPS_REQUEST_EPOCH -> "a second maintenance request lowers the age";
                    case AGE_IGNORES_CLOCK_JUMP -> "all clocks go back while a peer runs";
                    case AGE_IGNORES_LEDGER_CLOCK -> "a peer starts with the time at which it stopped";
                    case FUTURE_VERIFICATION_COUNTS -> "all clocks go back while a peer is stopped";
                    default -> null;
                });
    }

    List<SourcePatch> listPatches() {
        return patches;
    }
}

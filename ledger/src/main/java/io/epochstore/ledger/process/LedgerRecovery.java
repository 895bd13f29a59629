package io.epochstore.ledger.process;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.DivergenceMarker;
import io.epochstore.ledger.raft.ratis.OfflineLog;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.MemberDirectory;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.raft.storage.StateFile;
import io.epochstore.ledger.state.LedgerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Builds a ledger of one member after the permanent loss of a majority. See docs/ledger.md.
 *
 * <p>A backup or a surviving log may lack the last decisions. Only those that a storage node has adopted can have affected
 * a blob, so the newest map among the nodes is the placement to resume. If the nodes may have forgotten a newer one, {@link
 * HolderSets} adds what they hold.
 */
final class LedgerRecovery {
    private final LedgerConfig config;
    private final MemberClient client;
    private final NodeSurvey survey;

    LedgerRecovery(LedgerConfig config, MemberClient client) {
        this.config = config;
        this.client = client;
        this.survey = new NodeSurvey(client);
    }

    long recoverDirectory(Path source, List<Endpoint> extraNodes, Set<String> absentNodeNames) throws IOException {
        if (!Files.exists(source)) {
            throw new IOException(
                    "%s does not exist, expected a backup file or a member's data directory".formatted(source));
        }
        requireNoLeader();
        try (MemberDirectory target = MemberDirectory.open(config.dataDirectory())) {
            target.requireEmpty();
            if (!Files.isDirectory(source)) {
                LedgerState backup = StateFile.readState(source);
                surveyNodes(backup, extraNodes);
                return writeLedger(target, createState(backup, chooseMap(backup, backup), absentNodeNames));
            }
            try (MemberDirectory survivor = MemberDirectory.open(source);
                    OfflineLog log = new OfflineLog(survivor, readIdentity(survivor, source), client)) {
                LedgerState last = log.replayLog(Long.MAX_VALUE);
                surveyNodes(last, extraNodes);
                LedgerState state =
                        createState(last, chooseMap(last, log.replayLog(survey.getNewestEpoch())), absentNodeNames);
                log.copyHistoryTo(target);
                return writeLedger(target, state);
            }
        }
    }

    private void requireNoLeader() throws IOException {
        for (MemberStatus status : client.collectStatuses(config.members())) {
            if (status.leaderName() != null) {
                throw new IOException(
                        "the ledger still has a leader, %s; replace the lost members instead of recovering"
                                .formatted(status.leaderName()));
            }
        }
    }

    private static MemberIdentity readIdentity(MemberDirectory survivor, Path source) throws IOException {
        MemberIdentity identity = survivor.findIdentity();
        if (identity == null) {
            throw new IOException("%s is not the data directory of a ledger member".formatted(source));
        }
        new DivergenceMarker(survivor).requireAbsent();
        return identity;
    }

    private void surveyNodes(LedgerState state, List<Endpoint> extraNodes) throws IOException {
        if (!state.map().clusterId().equals(config.clusterId())) {
            throw new IOException("the source has clusterId=%s and epoch=%d, expected clusterId=%s"
                    .formatted(state.map().clusterId(), state.getEpoch(), config.clusterId()));
        }
        survey.askAllNodes(state.map(), extraNodes);
    }

    /**
     * A saved blob was acknowledged by two nodes at one epoch, so one node cannot hide the placement of a blob, but two
     * can: by their silence, or by a restart that took them back to their stored map.
     */
    private LedgerState createState(LedgerState source, ClusterMap map, Set<String> absentNodeNames)
            throws IOException {
        List<String> silentNames = survey.listSilentNames(map).stream()
                .filter(name -> !absentNodeNames.contains(name))
                .toList();
        if (silentNames.size() >= ReplicaSet.WRITE_QUORUM) {
            throw new IOException(
                    "the storage nodes %s do not answer, and may hold blobs under a newer placement; start them, or name them as absent"
                            .formatted(silentNames));
        }
        boolean mayLackPlacements = silentNames.size() + survey.countUnregisteredNodes() >= ReplicaSet.WRITE_QUORUM;
        return RecoveredState.createState(
                source,
                map,
                newMap -> mayLackPlacements ? HolderSets.addHolderSets(newMap, survey.getInventories()) : newMap,
                System.currentTimeMillis());
    }

    /**
     * Prefers the source's last map if it continues the nodes' newest one. It does not if it is older, or if the end of
     * the survivor's log was never committed.
     *
     * @param stateAtNodeEpoch the source's state at the nodes' epoch, or a later one that is known to be committed
     */
    private ClusterMap chooseMap(LedgerState last, LedgerState stateAtNodeEpoch) {
        ClusterMap nodeMap = survey.findNewestMap();
        boolean continuesNodeMap = nodeMap == null
                || stateAtNodeEpoch.getEpoch() > nodeMap.epoch()
                || stateAtNodeEpoch.map().equals(nodeMap);
        return continuesNodeMap ? last.map() : Objects.requireNonNull(nodeMap);
    }

    private long writeLedger(MemberDirectory target, LedgerState state) throws IOException {
        ClusterMap map = state.map();
        EntryId lastEntry = OfflineLog.createLog(target, state, survey.getMarkedTerm());
        // Members of the lost ledger that return are then neither admitted nor able to confirm a decision.
        survey.raiseMarks(lastEntry.toMark());
        Voter voter = Voter.createUnique(config.address());
        // The identity goes last: without it, an interrupted recovery leaves a directory that no member starts on.
        target.writeIdentity(
                new MemberIdentity(config.clusterId(), voter, List.of(voter), map.partitionBits(), map.settings()));
        return state.getEpoch();
    }
}

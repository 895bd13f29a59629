package io.epochstore.ledger.process;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapHistory;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.MemberClient;
import io.epochstore.ledger.raft.MemberDirectory;
import io.epochstore.ledger.raft.MemberIdentity;
import io.epochstore.ledger.raft.MemberStatus;
import io.epochstore.ledger.raft.OfflineLog;
import io.epochstore.ledger.raft.StateFile;
import io.epochstore.ledger.raft.Voter;
import io.epochstore.ledger.state.LedgerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Builds a ledger of one member after the permanent loss of a majority. See docs/ledger.md.
 *
 * <p>A backup or a surviving log may lack the last decisions. Only those that a storage node has adopted can have affected
 * a blob, so the newest map among the nodes is the placement to resume.
 */
final class LedgerRecovery {
    /** Shared by all nodes, each of which may answer with a whole map. */
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(10);

    /** Bounds the memory of the maps in one round of answers. */
    private static final int NODES_PER_ROUND = 16;

    private final LedgerConfig config;
    private final MemberClient client;
    private final Set<Endpoint> askedNodes = new HashSet<>();
    private final Set<String> responderNames = new HashSet<>();
    private final MapHistory nodeMaps = new MapHistory();

    LedgerRecovery(LedgerConfig config, MemberClient client) {
        this.config = config;
        this.client = client;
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
                collectNodeMaps(backup, extraNodes, absentNodeNames);
                return writeLedger(target, backup, chooseMap(backup, backup));
            }
            try (MemberDirectory survivor = MemberDirectory.open(source);
                    OfflineLog log = new OfflineLog(survivor, readIdentity(survivor, source), client)) {
                LedgerState last = log.replayLog(Long.MAX_VALUE);
                collectNodeMaps(last, extraNodes, absentNodeNames);
                log.copyHistoryTo(target);
                return writeLedger(target, last, chooseMap(last, log.replayLog(nodeMaps.getEpoch())));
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
        return identity;
    }

    /**
     * Asks the nodes of {@code state}, and then those that newer maps name. A saved blob was acknowledged by two nodes at
     * one epoch, so one silent node cannot hide the placement of a blob, but two can.
     */
    private void collectNodeMaps(LedgerState state, List<Endpoint> extraNodes, Set<String> absentNodeNames)
            throws IOException {
        if (!state.map().clusterId().equals(config.clusterId())) {
            throw new IOException("the source has clusterId=%s and epoch=%d, expected clusterId=%s"
                    .formatted(state.map().clusterId(), state.getEpoch(), config.clusterId()));
        }
        askNodes(extraNodes);
        ClusterMap newest = state.map();
        for (long askedEpoch = 0; askedEpoch < newest.epoch(); ) {
            askedEpoch = newest.epoch();
            askNodes(listEndpoints(newest));
            ClusterMap nodeMap = nodeMaps.findMap();
            newest = nodeMap != null && nodeMap.epoch() > askedEpoch ? nodeMap : newest;
        }
        List<String> silentNames = listEndpoints(newest).stream()
                .map(Endpoint::name)
                .filter(name -> !responderNames.contains(name) && !absentNodeNames.contains(name))
                .toList();
        if (silentNames.size() >= ReplicaSet.WRITE_QUORUM) {
            throw new IOException(
                    "the storage nodes %s do not answer, and may hold blobs under a newer placement; start them, or name them as absent"
                            .formatted(silentNames));
        }
    }

    private void askNodes(List<Endpoint> nodes) {
        List<Endpoint> unasked = nodes.stream().filter(askedNodes::add).toList();
        for (List<Endpoint> round :
                unasked.stream().gather(Gatherers.windowFixed(NODES_PER_ROUND)).toList()) {
            List<Response> responses = client.askNodes(round, new Request.GetMap(nodeMaps.getEpoch(), 0), NODE_TIMEOUT);
            for (int index = 0; index < round.size(); index++) {
                if (responses.get(index) instanceof Response.MapUpdate update) {
                    responderNames.add(round.get(index).name());
                    nodeMaps.applyUpdate(update);
                }
            }
        }
    }

    /**
     * Prefers the source's last map if it continues the nodes' newest one. It does not if it is older, or if the end of
     * the survivor's log was never committed.
     *
     * @param stateAtNodeEpoch the source's state at the nodes' epoch, or a later one that is known to be committed
     */
    private ClusterMap chooseMap(LedgerState last, LedgerState stateAtNodeEpoch) {
        ClusterMap nodeMap = nodeMaps.findMap();
        boolean continuesNodeMap = nodeMap == null
                || stateAtNodeEpoch.getEpoch() > nodeMap.epoch()
                || stateAtNodeEpoch.map().equals(nodeMap);
        return continuesNodeMap ? last.map() : Objects.requireNonNull(nodeMap);
    }

    private long writeLedger(MemberDirectory target, LedgerState source, ClusterMap map) throws IOException {
        LedgerState state = RecoveredState.createState(source, map, System.currentTimeMillis());
        OfflineLog.createLog(target, state);
        Voter voter = Voter.createUnique(config.address());
        // The identity goes last: without it, an interrupted recovery leaves a directory that no member starts on.
        target.writeIdentity(
                new MemberIdentity(config.clusterId(), voter, List.of(voter), map.partitionBits(), map.settings()));
        return state.getEpoch();
    }

    private static List<Endpoint> listEndpoints(ClusterMap map) {
        return map.nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .map(NodeInfo::endpoint)
                .toList();
    }
}

package io.epochstore.ledger.status;

import static io.epochstore.admin.api.HealthCheck.Severity.CRITICAL;
import static io.epochstore.admin.api.HealthCheck.Severity.WARNING;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.NodeStatistics;
import io.epochstore.ledger.planner.ClusterObservation;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.MassFailure;
import io.epochstore.ledger.state.NodeFilter;
import io.epochstore.ledger.status.Advisor.Advice;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The health checks of single nodes: their processes, ports and disks. */
final class NodeChecks {
    private static final double LOW_SPACE_FRACTION = 0.1;

    private final LedgerState state;
    private final ClusterMap map;
    private final ClusterObservation observation;
    private final Advisor advisor;
    private final CheckList checks;

    NodeChecks(LedgerState state, ClusterObservation observation, CheckList checks) {
        this.state = state;
        this.map = state.map();
        this.observation = observation;
        this.advisor = new Advisor(state, observation);
        this.checks = checks;
    }

    void addChecks() {
        checkHealth();
        checkConnectivity();
        checkDisks();
        checkSpace();
        checks.checkNodes(
                "LABEL_UNAPPROVED",
                WARNING,
                "have started with another rack or host, and are still placed by the old one",
                advisor::adviseRelabel,
                node -> node.unapprovedLabels() != null);
    }

    private void checkHealth() {
        Predicate<NodeInfo> isDown = node -> MassFailure.isInService(node) && node.health() == NodeHealth.DOWN;
        if (MassFailure.isPresent(map)) {
            checks.checkNodes(
                    "MASS_FAILURE",
                    CRITICAL,
                    "are DOWN at once, so only partitions below 2 copies are repaired",
                    ids -> advisor.adviseAbsentNodes("Bring the nodes back", ids),
                    isDown);
        } else {
            checks.checkNodes(
                    "NODE_DOWN",
                    WARNING,
                    "are DOWN",
                    ids -> advisor.adviseAbsentNodes("Bring them back before repair_delay ends", ids),
                    isDown);
        }
        checks.checkNodes(
                "NODE_FAILED",
                WARNING,
                "have FAILED, and their data is copied again",
                ids -> advisor.adviseAbsentNodes("Bring them back to return their partitions to them", ids),
                node -> node.health() == NodeHealth.FAILED);
        checks.checkNodes(
                "MAINTENANCE_EXPIRED",
                WARNING,
                "have exceeded maintenance_timeout, and their data is copied again",
                ids -> advisor.adviseRetire("Resume them", ids),
                node -> state.getNodeRecord(node.id()).isMaintenanceExpired());
    }

    private void checkConnectivity() {
        Set<Integer> suspectIds =
                NodeObservation.collectAccusers(observation.nodes()).keySet();
        checks.checkNodes(
                "NODE_SUSPECTED",
                WARNING,
                "are suspected by peers",
                "See suspected_by in the node list. A short pause needs no action. If it lasts, check UDP between the nodes.",
                node -> node.isLive() && suspectIds.contains(node.id()));
        checks.checkNodes(
                "NODE_SILENT",
                WARNING,
                "send this member no heartbeats, although no peer suspects them",
                "Check the network between those nodes and the ledger.",
                node -> node.isLive() && getObservation(node).isSilent() && !suspectIds.contains(node.id()));
        checks.checkNodes(
                "NODE_UNREACHABLE",
                WARNING,
                "send heartbeats, but pings of their RPC port fail",
                "Check the firewall, the MTU and the advertised address. Storage nodes and ledger members must reach that port, and the nodes must reach most ledger members.",
                node -> getObservation(node).isResponsive()
                        && !getObservation(node).isServing());
        checks.checkNodes(
                "INCOMPATIBLE_VERSION",
                CRITICAL,
                "run, but are refused for their version",
                ids -> new Advice("Restart them with a compatible release; their data is kept. The refusal: "
                        + observation.getNode(ids.getFirst()).reachability().versionRefusal()),
                node -> getObservation(node).reachability().versionRefusal() != null);
    }

    private void checkDisks() {
        checks.checkNodes(
                "DISK_FAULT",
                WARNING,
                "report a stalled or failed disk",
                ids -> advisor.adviseRetire("Replace the disks", ids),
                node -> getObservation(node).hasDiskFault());
        checks.checkNodes(
                "DAMAGED_COPIES",
                WARNING,
                "have copies that failed their checksum or cannot be read",
                "They are replaced from peers. Replace the disk of a node on which the count keeps rising.",
                node -> getObservation(node).getStatistics().damagedBlobCount() > 0
                        || !getObservation(node).contents().damagedPartitions().isEmpty());

        Set<Integer> incompleteIds = state.streamUnsettled()
                .flatMap(assignment -> assignment.previous().stream())
                .flatMap(set ->
                        set.listNodeIds().stream().filter(id -> set.hasMark(id, ReplicaSet.Mark.MISSING_RECORDS)))
                .collect(Collectors.toSet());
        checks.checkNodes(
                "RECORDS_LOST",
                WARNING,
                "have started without blobs that they had stored",
                "The blobs are copied again from peers, unless NO_COVER names the nodes. Check their logs and disks.",
                node -> incompleteIds.contains(node.id()));
    }

    private void checkSpace() {
        NodeFilter fullNodes = NodeFilter.selectNodes(
                map,
                node -> MassFailure.isInService(node)
                        && ((node.isFull() && node.isLive())
                                || getObservation(node).isFull()));
        int[] partitionCounts = new int[ReplicaSet.SIZE + 1];
        for (int partition : state.partitionIndex().listCandidates(fullNodes)) {
            partitionCounts[countRefusingMembers(partition, fullNodes)]++;
        }
        checks.checkNodes(
                "NODE_FULL",
                CRITICAL,
                "are full: %d partitions save new blobs with only 2 copies, and %d refuse writes, unless a blob fits into the remaining space"
                        .formatted(partitionCounts[1], partitionCounts[2] + partitionCounts[3]),
                "Add nodes or free space, and stop no node: the full ones lack blobs that their peers hold.",
                node -> fullNodes.containsNode(node.id()));

        checks.checkNodes("NODE_NEARLY_FULL", WARNING, "have less than 10% of their space left", "Add nodes.", node -> {
            NodeStatistics statistics = getObservation(node).getStatistics();
            return statistics.freeBytes() > 0
                    && statistics.freeBytes() < LOW_SPACE_FRACTION * statistics.getUsableBytes();
        });
    }

    /**
     * A node stays marked as full until 1% is free, but accepts writes as soon as it has any space. The only live member
     * without the mark refuses a blob until a full one has stored it. Members that are not live accept no write either, and
     * count if another lacks space.
     */
    private int countRefusingMembers(int partition, NodeFilter fullNodes) {
        List<NodeInfo> members = map.getAssignment(partition).current().listNodeIds().stream()
                .map(map::getNode)
                .toList();
        boolean hasTwoFullMembers = members.stream().allMatch(NodeInfo::isLive)
                && members.stream().filter(NodeInfo::isFull).count() == 2;
        Predicate<NodeInfo> isRefusing = node -> (hasTwoFullMembers && !node.isFull())
                || (fullNodes.containsNode(node.id())
                        && getObservation(node).getStatistics().freeBytes() <= 0);
        return members.stream().anyMatch(isRefusing)
                ? (int) members.stream()
                        .filter(isRefusing.or(node -> !node.isLive()))
                        .count()
                : 0;
    }

    private NodeObservation getObservation(NodeInfo node) {
        return observation.getNode(node.id());
    }
}

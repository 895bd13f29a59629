package io.epochstore.ledger.admin;

import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.ledger.view.ClusterView;
import io.epochstore.ledger.view.HealthCheck;
import io.epochstore.ledger.view.OperationView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.node.ObjectNode;

/** The JSON documents of the GET routes, from the state that this member has applied. */
final class Queries {
    private record HistoryItem(
            long epoch, String time, String type, List<String> nodes, String operator, String reason) {
        HistoryItem(HistoryEntry entry) {
            this(
                    entry.epoch(),
                    Instant.ofEpochMilli(entry.timeMillis()).toString(),
                    entry.type(),
                    entry.nodes(),
                    entry.operator(),
                    entry.reason());
        }
    }

    /**
     * Where a blob belongs, and where it is.
     *
     * @param previous the other nodes of the sets that are not settled
     * @param unknown the nodes that did not answer, or cannot tell
     */
    private record BlobLocation(
            Digest digest,
            int partition,
            List<String> current,
            List<String> previous,
            List<String> holders,
            List<String> unknown) {}

    private static final int DEFAULT_HISTORY_LIMIT = 1000;
    private static final int MAX_HISTORY_LIMIT = 100_000;
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);

    private final AdminContext context;

    Queries(AdminContext context) {
        this.context = context;
    }

    ObjectNode describeCluster(HttpExchange exchange) throws IOException {
        List<MemberStatus> members = context.member().collectStatuses();
        LedgerView ledger = LedgerView.createView(context, members);
        List<HealthCheck> memberChecks = new ArrayList<>(ledger.listHealthChecks());
        memberChecks.addAll(CredentialReport.collectReport(context, members).listHealthChecks());
        String obstacle = context.member().findObstacle();
        if (obstacle != null) {
            String advice = "Start and reconnect all ledger members and storage nodes.";
            memberChecks.add(
                    new HealthCheck("LEDGER_NOT_READY", HealthCheck.Severity.CRITICAL, obstacle, advice, List.of()));
        }
        ClusterView cluster = context.askCoordinator(LedgerAdmin::describeCluster);
        ObjectNode document = AdminJson.toDocument(cluster.withAddedChecks(memberChecks));
        MemberStatus status = context.member().getStatus();
        document.putObject("ledger")
                .put("leader", status.leaderName())
                .put("member", status.voter().name())
                .put("member_count", status.voterSet().voters().size());
        return document;
    }

    ObjectNode listNodes(HttpExchange exchange) throws IOException {
        return AdminJson.toDocument(Map.of("nodes", context.askCoordinator(LedgerAdmin::listNodes)));
    }

    /** Needs no fresh state, since a client takes the map from the nodes themselves. */
    ObjectNode listSeeds() throws IOException {
        boolean isCaughtUp = context.member().getStatus().isCaughtUp();
        List<String> seeds = context.member().listStorageNodes().stream()
                .map(endpoint -> endpoint.host() + ":" + endpoint.port())
                .toList();
        if (seeds.isEmpty() && !isCaughtUp) {
            throw AdminErrors.createUnavailable("this member has not caught up, and its log names no storage node");
        }
        return AdminJson.toDocument(Map.of("seeds", seeds));
    }

    ObjectNode listOperations(HttpExchange exchange) throws IOException {
        return AdminJson.toDocument(Map.of("operations", context.askCoordinator(LedgerAdmin::listOperations)));
    }

    ObjectNode describeOperation(HttpExchange exchange) throws IOException {
        long operationId = ChangeParser.parseOperationId(exchange);
        AdminResult<OperationView> result =
                context.askCoordinator((admin, callback) -> admin.describeOperation(operationId, callback));
        return AdminJson.toDocument(AdminErrors.unwrapResult(result));
    }

    ObjectNode listHistory(HttpExchange exchange) throws IOException {
        long afterEpoch = parseBoundedParameter(exchange, "after_epoch", 0, 0, Long.MAX_VALUE - 1);
        int limit = (int) parseBoundedParameter(exchange, "limit", DEFAULT_HISTORY_LIMIT, 1, MAX_HISTORY_LIMIT);
        List<HistoryEntry> entries = context.member().listHistory(context.readState(), afterEpoch, limit);
        return AdminJson.toDocument(
                Map.of("entries", entries.stream().map(HistoryItem::new).toList()));
    }

    ObjectNode describeSettings(HttpExchange exchange) throws IOException {
        return AdminJson.describeSettings(context.readState().map().settings());
    }

    ObjectNode describeLedger(HttpExchange exchange) {
        return AdminJson.toDocument(LedgerView.collectView(context));
    }

    ObjectNode selectMaintenanceBatch(HttpExchange exchange) throws IOException {
        int maxCount = (int) parseBoundedParameter(exchange, "max_count", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
        List<String> candidateNames = Arrays.stream(Objects.requireNonNullElse(exchange.findQueryParameter("nodes"), "")
                        .split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .toList();
        ClusterMap map = context.readState().map();
        for (String name : candidateNames) {
            if (map.findNode(name) == null) {
                throw AdminErrors.createRejection(RejectionCode.UNKNOWN_NODE, "unknown node '%s'".formatted(name));
            }
        }
        List<String> batch = context.askCoordinator(
                (admin, callback) -> admin.selectMaintenanceBatch(candidateNames, maxCount, callback));
        return AdminJson.toDocument(Map.of("nodes", batch));
    }

    /** Asks every node, not only the assigned ones, since a former holder may not have released its copy. */
    ObjectNode locateBlob(HttpExchange exchange) throws IOException {
        Digest digest = parseDigest(exchange.getPathParameter("digest"));
        ClusterMap map = context.readState().map();
        if (!map.hasPlacement()) {
            throw AdminErrors.createRejection(RejectionCode.INVALID_STATE, "the cluster has no placement; add 3 nodes");
        }
        List<Endpoint> nodes = map.listEndpoints();
        List<Response> responses = context.client()
                .askNodes(nodes, new BlobRequest.CheckDigests(map.epoch(), List.of(digest), false), NODE_TIMEOUT);
        List<String> holders = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            Holding holding = responses.get(index) instanceof Response.Holdings answer
                    ? answer.holdings().getFirst()
                    : Holding.UNKNOWN;
            if (holding != Holding.ABSENT) {
                (holding == Holding.UNKNOWN ? unknown : holders)
                        .add(nodes.get(index).name());
            }
        }
        int partition = map.getPartition(digest);
        List<String> assignedNames = map.listNames(map.getAssignment(partition).listAssignedNodeIds());
        return AdminJson.toDocument(new BlobLocation(
                digest,
                partition,
                assignedNames.subList(0, ReplicaSet.SIZE),
                assignedNames.subList(ReplicaSet.SIZE, assignedNames.size()),
                holders,
                unknown));
    }

    private static Digest parseDigest(String text) {
        try {
            return Digest.parse(text);
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest("invalid digest: " + e.getMessage());
        }
    }

    private static long parseBoundedParameter(
            HttpExchange exchange, String name, long defaultValue, long minValue, long maxValue) {
        long value = exchange.getLongQueryParameter(name, defaultValue);
        if (value < minValue || value > maxValue) {
            throw HttpException.createInvalidRequest(
                    "invalid %s=%d, expected %d to %d".formatted(name, value, minValue, maxValue));
        }
        return value;
    }
}

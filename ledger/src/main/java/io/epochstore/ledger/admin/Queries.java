package io.epochstore.ledger.admin;

import io.epochstore.admin.api.BlobLocation;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NodeList;
import io.epochstore.admin.api.NodeNames;
import io.epochstore.admin.api.OperationList;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.SeedList;
import io.epochstore.admin.api.SettingList;
import io.epochstore.core.Digest;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.ledger.coordinator.AdminResult;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.RejectionCode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The responses of the GET routes, from the state that this member has applied. */
final class Queries {
    private static final int DEFAULT_HISTORY_LIMIT = 1000;
    private static final int MAX_HISTORY_LIMIT = 100_000;
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);

    private final AdminContext context;

    Queries(AdminContext context) {
        this.context = context;
    }

    NodeList listNodes(HttpExchange exchange) throws IOException {
        return new NodeList(context.askCoordinator(LedgerAdmin::listNodes));
    }

    NamespaceList listNamespaces() throws IOException {
        return context.askCoordinator(LedgerAdmin::listNamespaces);
    }

    Diagnostics describeDiagnostics(HttpExchange exchange) throws IOException {
        return context.askCoordinator(LedgerAdmin::describeDiagnostics);
    }

    /** Needs no fresh state, since a client takes the map from the nodes themselves. */
    SeedList listSeeds() throws IOException {
        boolean isCaughtUp = context.member().getStatus().isCaughtUp();
        List<String> seeds = context.member().listStorageNodes().stream()
                .filter(endpoint -> endpoint.findAddressError() == null)
                .map(endpoint -> endpoint.host() + ":" + endpoint.port())
                .toList();
        if (seeds.isEmpty() && !isCaughtUp) {
            throw AdminErrors.createUnavailable("this member has not caught up, and its log names no storage node");
        }
        return new SeedList(seeds);
    }

    OperationList listOperations(HttpExchange exchange) throws IOException {
        return new OperationList(context.askCoordinator(LedgerAdmin::listOperations));
    }

    OperationStatus describeOperation(HttpExchange exchange) throws IOException {
        long operationId = ChangeParser.parseOperationId(exchange);
        AdminResult<OperationStatus> result =
                context.askCoordinator((admin, callback) -> admin.describeOperation(operationId, callback));
        return AdminErrors.unwrapResult(result);
    }

    ReadResponder.HistoryQuery parseHistoryQuery(HttpExchange exchange) throws IOException {
        long afterEpoch = parseBoundedParameter(exchange, "after_epoch", 0, 0, Long.MAX_VALUE - 1);
        int limit = (int) parseBoundedParameter(exchange, "limit", DEFAULT_HISTORY_LIMIT, 1, MAX_HISTORY_LIMIT);
        LedgerState state = context.readState();
        return new ReadResponder.HistoryQuery((epoch, count) -> listHistory(state, epoch, count), afterEpoch, limit);
    }

    private List<HistoryEntry> listHistory(LedgerState state, long afterEpoch, int limit) throws IOException {
        return context.member().listHistory(state, afterEpoch, limit).stream()
                .map(entry -> new HistoryEntry(
                        entry.epoch(),
                        Instant.ofEpochMilli(entry.timeMillis()).toString(),
                        entry.type(),
                        entry.nodes(),
                        entry.operator(),
                        entry.reason()))
                .toList();
    }

    SettingList describeSettings(HttpExchange exchange) throws IOException {
        return SettingList.of(context.readState().map().settings());
    }

    LedgerStatus describeLedger(HttpExchange exchange) {
        return LedgerReport.collectStatus(context);
    }

    NodeNames selectMaintenanceBatch(HttpExchange exchange) throws IOException {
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
        return new NodeNames(batch);
    }

    /** Asks every node, not only the assigned ones, since a former holder may not have released its copy. */
    BlobLocation locateBlob(HttpExchange exchange) throws IOException {
        Digest digest = parseDigest(exchange.getPathParameter("digest"));
        ClusterMap map = context.readState().map();
        if (!map.hasPlacement()) {
            throw AdminErrors.createRejection(RejectionCode.INVALID_STATE, "the cluster has no placement; add 3 nodes");
        }
        List<Endpoint> nodes = map.listEndpoints();
        Request request = new BlobRequest.LocateBlobs(map.epoch(), List.of(digest));
        List<Response> responses = context.client().askNodes(nodes, request, NODE_TIMEOUT);
        List<String> holders = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            Holding holding = responses.get(index) instanceof Response.CopyStates answer
                    ? answer.holdings().getFirst()
                    : Holding.UNKNOWN;
            if (holding != Holding.ABSENT) {
                (holding == Holding.UNKNOWN ? unknown : holders)
                        .add(nodes.get(index).name());
            }
        }
        int partition = map.getPartition(digest);
        List<String> assignedNames = map.listNames(map.getAssignment(partition).listAssignedNodeIds());
        return new BlobLocation(
                digest,
                partition,
                assignedNames.subList(0, ReplicaSet.SIZE),
                assignedNames.subList(ReplicaSet.SIZE, assignedNames.size()),
                holders,
                unknown);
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

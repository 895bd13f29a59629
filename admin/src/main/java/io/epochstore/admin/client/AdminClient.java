package io.epochstore.admin.client;

import io.epochstore.common.Json;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.runtime.Endpoint;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A blocking client of the admin API that fails over between ledger members. Thread-safe. Every method throws {@link
 * AdminException} for an error response, or when no member answers.
 */
public final class AdminClient implements AutoCloseable {
    /** Long enough for a leader election. */
    public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final FailoverHttpClient httpClient;

    /**
     * Creates a client whose members and token may change between requests.
     *
     * @param sslContext trusts the cluster's CA; null for the JDK's trust store or for plain HTTP
     * @param retryTimeout how long a request is repeated while no member can serve it; with zero, each is tried once
     */
    public AdminClient(
            Supplier<List<URI>> memberUrls,
            Supplier<String> token,
            @Nullable SSLContext sslContext,
            Duration retryTimeout) {
        this.httpClient = new FailoverHttpClient(memberUrls, token, sslContext, retryTimeout);
    }

    public AdminClient(List<URI> memberUrls, String token, @Nullable SSLContext sslContext) {
        this(() -> memberUrls, () -> token, sslContext, DEFAULT_RETRY_TIMEOUT);
    }

    /** Returns the response to a GET of any path of the API, such as {@code /v1/cluster}. */
    public JsonNode getDocument(String path) {
        return sendRequest("GET", path, null);
    }

    /** Sends any request of the API. All its attempts share one idempotency key. */
    public JsonNode sendRequest(String method, String path, @Nullable Object body) {
        return httpClient.sendRequest(method, path, body, UUID.randomUUID().toString());
    }

    public ClusterStatus getStatus() {
        return Json.MAPPER.treeToValue(getDocument("/v1/cluster"), ClusterStatus.class);
    }

    public List<NodeStatus> listNodes() {
        return parseNodes(getDocument("/v1/nodes"));
    }

    /** Like {@link #listNodes}, but empty if the answer is stale, since that may show a safety that has been withdrawn. */
    public List<NodeStatus> listFreshNodes() {
        JsonNode document = getDocument("/v1/nodes");
        return document.path("stale").asBoolean(false) ? List.of() : parseNodes(document);
    }

    /** Returns the storage nodes' RPC addresses from the first member that knows any, with or without a majority. */
    public List<Endpoint> listSeeds() {
        return getDocument("/v1/seeds")
                .path("seeds")
                .valueStream()
                .map(seed -> Endpoint.parse(seed.asString()))
                .toList();
    }

    public Optional<NodeStatus> findNode(String name) {
        return listNodes().stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public List<HistoryEntry> listHistory(long afterEpoch, int limit) {
        JsonNode document = getDocument("/v1/history?after_epoch=%d&limit=%d".formatted(afterEpoch, limit));
        return List.of(Json.MAPPER.treeToValue(document.path("entries"), HistoryEntry[].class));
    }

    public BlobLocation locateBlob(Digest digest) {
        return Json.MAPPER.treeToValue(getDocument("/v1/blobs/" + digest), BlobLocation.class);
    }

    /** Changes settings, given as keys and values such as {@code down_timeout} and {@code 10s}. */
    public JsonNode updateSettings(Map<String, String> values) {
        return sendRequest("PATCH", "/v1/settings", values);
    }

    public List<String> listMemberNames() {
        return getDocument("/v1/ledger/members").path("members").findValuesAsString("name");
    }

    /** Adds voters, each written as {@code NAME=HOST:PORT}, and removes others, in one joint change. */
    public JsonNode changeMembers(List<String> addedMembers, List<String> removedNames) {
        return sendRequest("POST", "/v1/ledger/members", Map.of("add", addedMembers, "remove", removedNames));
    }

    /** Returns the ledger's state, in the format that {@code ledger recover} reads. */
    public byte[] downloadBackup() {
        return httpClient.sendRequest("GET", "/v1/ledger/backup", null, "").binaryValue();
    }

    /** Runs the safety checks of {@code request} and returns what it would do. Nothing changes. */
    public JsonNode previewOperation(OperationRequest request) {
        return sendRequest("POST", "/v1/operations", request.withDryRun());
    }

    public OperationStatus submitOperation(OperationRequest request) {
        return submitOperation(request, UUID.randomUUID().toString());
    }

    /** Submits {@code request}. A repeat with the same {@code idempotencyKey} returns the same operation. */
    public OperationStatus submitOperation(OperationRequest request, String idempotencyKey) {
        return OperationStatus.parseDocument(httpClient.sendRequest("POST", "/v1/operations", request, idempotencyKey));
    }

    public OperationStatus getOperation(String id) {
        return OperationStatus.parseDocument(getDocument(formatOperationPath(id)));
    }

    public OperationStatus cancelOperation(String id) {
        return OperationStatus.parseDocument(sendRequest("POST", formatOperationPath(id) + "/cancel", null));
    }

    /**
     * Waits until the operation is finished, through any outage of the ledger.
     *
     * @param progressListener receives each state that is read
     * @throws WaitTimeoutException after {@code timeout}; the operation continues
     */
    public OperationStatus waitForOperation(String id, Duration timeout, Consumer<OperationStatus> progressListener) {
        AtomicReference<OperationStatus> latest = new AtomicReference<>();
        waitUntil("operation " + id + ", which continues", timeout, () -> {
            OperationStatus operation = getOperation(id);
            latest.set(operation);
            progressListener.accept(operation);
            return operation.isFinished();
        });
        return Objects.requireNonNull(latest.get());
    }

    /** Submits an operation and waits until it is done, or throws {@link IllegalStateException} if it ends otherwise. */
    public OperationStatus runOperation(OperationType type, List<String> nodes, Duration timeout) {
        String id = submitOperation(OperationRequest.of(type, nodes)).id();
        OperationStatus operation = waitForOperation(id, timeout, _ -> {});
        if (operation.state() != OperationStatus.State.DONE) {
            throw new IllegalStateException("operation did not complete: " + operation.document());
        }
        return operation;
    }

    /** Waits until every blob has 3 live copies and no partition is unsettled. */
    public void waitUntilSettled(Duration timeout) {
        waitUntil(
                "all partitions to settle with 3 live copies",
                timeout,
                () -> getStatus().isSettled());
    }

    /** Like {@link Polling#waitUntil}, for a {@code condition} that calls this client: a ledger outage counts as false. */
    public void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        Polling.waitUntil(description, timeout, () -> {
            try {
                return condition.getAsBoolean();
            } catch (AdminException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
                return false;
            }
        });
    }

    private static List<NodeStatus> parseNodes(JsonNode document) {
        return List.of(Json.MAPPER.treeToValue(document.path("nodes"), NodeStatus[].class));
    }

    private static String formatOperationPath(String id) {
        return "/v1/operations/" + URLEncoder.encode(id, StandardCharsets.UTF_8);
    }

    @Override
    public void close() {
        httpClient.close();
    }
}

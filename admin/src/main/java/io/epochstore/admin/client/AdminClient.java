package io.epochstore.admin.client;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.BlobLocation;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.History;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.api.MembersRequest;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NodeList;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.api.SettingList;
import io.epochstore.common.ErrorMessages;
import io.epochstore.common.Polling;
import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.runtime.Endpoint;
import java.net.URI;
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
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A blocking client of the admin API that fails over between ledger members. Thread-safe. Every method throws {@link
 * AdminException} for an error response, or when no member answers.
 */
public final class AdminClient implements AutoCloseable {
    /** Long enough for a leader election. */
    public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final FailoverHttpClient httpClient;
    private final Duration retryTimeout;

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
        this.httpClient = new FailoverHttpClient(memberUrls, token, sslContext);
        this.retryTimeout = retryTimeout;
    }

    public AdminClient(List<URI> memberUrls, String token, @Nullable SSLContext sslContext) {
        this(() -> memberUrls, () -> token, sslContext, DEFAULT_RETRY_TIMEOUT);
    }

    /** Sends a request without a body. */
    public <T extends Record> AdminResponse<T> sendRequest(AdminRoute<T> route) {
        return sendRequest(route, null);
    }

    /** Sends any request of the API. All its attempts share one idempotency key. */
    public <T extends Record> AdminResponse<T> sendRequest(AdminRoute<T> route, @Nullable Object body) {
        return sendRequest(route, body, UUID.randomUUID().toString());
    }

    private <T extends Record> AdminResponse<T> sendRequest(
            AdminRoute<T> route, @Nullable Object body, String idempotencyKey) {
        return sendRequest(route, body, idempotencyKey, new RetryDeadline(retryTimeout, null));
    }

    private <T extends Record> AdminResponse<T> sendRequest(
            AdminRoute<T> route, @Nullable Object body, String idempotencyKey, RetryDeadline deadline) {
        JsonNode document = httpClient.sendRequest(route.method(), route.path(), body, idempotencyKey, deadline);
        try {
            return new AdminResponse<>(AdminJson.parseDocument(document, route.responseType()), document);
        } catch (JacksonException e) {
            throw new AdminException(
                    200,
                    AdminException.INVALID_RESPONSE,
                    "cannot read the response to %s %s: %s"
                            .formatted(route.method(), route.path(), ErrorMessages.describeError(e)));
        }
    }

    public ClusterStatus getStatus() {
        return sendRequest(AdminRoute.CLUSTER).value();
    }

    public List<NodeStatus> listNodes() {
        return sendRequest(AdminRoute.NODES).value().nodes();
    }

    public NamespaceList listNamespaces() {
        return sendRequest(AdminRoute.NAMESPACES).value();
    }

    /** Like {@link #listNodes}, but empty if the answer is stale, since that may show a safety that has been withdrawn. */
    public List<NodeStatus> listFreshNodes() {
        AdminResponse<NodeList> response = sendRequest(AdminRoute.NODES);
        return response.isStale() ? List.of() : response.value().nodes();
    }

    /** Like {@link #listNodes}, but throws {@link AdminException#NO_QUORUM} if the answer stays stale. */
    public List<NodeStatus> requireFreshNodes() {
        return requireFreshValue(AdminRoute.NODES).nodes();
    }

    /** Returns the newest first. Throws as {@link #requireFreshNodes} does. */
    public List<OperationStatus> requireFreshOperations() {
        return requireFreshValue(AdminRoute.OPERATIONS).operations();
    }

    private <T extends Record> T requireFreshValue(AdminRoute<T> route) {
        long startNanos = System.nanoTime();
        AdminResponse<T> response = sendRequest(route);
        while (response.isStale() && System.nanoTime() - startNanos < retryTimeout.toNanos()) {
            Polling.sleep(FailoverHttpClient.RETRY_INTERVAL);
            response = sendRequest(route);
        }
        if (response.isStale()) {
            throw new AdminException(
                    503,
                    AdminException.NO_QUORUM,
                    "no reachable member has a majority of the ledger and enough storage nodes, so the nodes' states are unknown");
        }
        return response.value();
    }

    /** Returns the storage nodes' RPC addresses from the first member that knows any, with or without a majority. */
    public List<Endpoint> listSeeds() {
        return sendRequest(AdminRoute.SEEDS).value().seeds().stream()
                .map(Endpoint::parse)
                .toList();
    }

    public Optional<NodeStatus> findNode(String name) {
        return listNodes().stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public List<HistoryEntry> listHistory(long afterEpoch, int limit) {
        return requestHistory(afterEpoch, limit).value().entries();
    }

    public AdminResponse<History> requestHistory(long afterEpoch, int limit) {
        return sendRequest(
                AdminRoute.HISTORY.withQueryParameter("after_epoch", afterEpoch).withQueryParameter("limit", limit));
    }

    public BlobLocation locateBlob(Digest digest) {
        return sendRequest(AdminRoute.BLOB.withArgument(digest)).value();
    }

    /** Changes settings, given as keys and values such as {@code down_timeout} and {@code 10s}. */
    public SettingList updateSettings(Map<String, String> values) {
        return sendRequest(AdminRoute.CHANGE_SETTINGS, values).value();
    }

    public LedgerStatus getLedgerStatus() {
        return sendRequest(AdminRoute.MEMBERS).value();
    }

    public List<String> listMemberNames() {
        return getLedgerStatus().members().stream()
                .map(LedgerStatus.Member::name)
                .toList();
    }

    /** Adds voters, each written as {@code NAME=HOST:PORT}, and removes others. Waits for as long as the change advances. */
    public AdminResponse<LedgerStatus> changeMembers(List<String> addedMembers, List<String> removedNames) {
        return changeMembers(addedMembers, removedNames, _ -> {});
    }

    /** As the other method. {@code progressListener} receives the steps of a change that outlasts its first attempt. */
    public AdminResponse<LedgerStatus> changeMembers(
            List<String> addedMembers, List<String> removedNames, Consumer<String> progressListener) {
        return sendRequest(
                AdminRoute.CHANGE_MEMBERS,
                new MembersRequest(addedMembers, removedNames),
                UUID.randomUUID().toString(),
                new RetryDeadline(retryTimeout, progressListener));
    }

    /** Returns the ledger's state, in the format that {@code ledger recover} reads. */
    public byte[] downloadBackup() {
        return httpClient
                .sendRequest("GET", "/v1/ledger/backup", null, "", new RetryDeadline(retryTimeout, null))
                .binaryValue();
    }

    /** Runs the safety checks of {@code request} and returns what it would do. Nothing changes. */
    public OperationStatus previewOperation(OperationRequest request) {
        return submitOperation(request.withDryRun());
    }

    public OperationStatus submitOperation(OperationRequest request) {
        return submitOperation(request, UUID.randomUUID().toString());
    }

    /** Submits {@code request}. A repeat with the same {@code idempotencyKey} returns the same operation. */
    public OperationStatus submitOperation(OperationRequest request, String idempotencyKey) {
        return sendRequest(AdminRoute.SUBMIT_OPERATION, request, idempotencyKey).value();
    }

    public OperationStatus getOperation(long id) {
        return sendRequest(AdminRoute.OPERATION.withArgument(id)).value();
    }

    public OperationStatus cancelOperation(long id) {
        return sendRequest(AdminRoute.CANCEL_OPERATION.withArgument(id)).value();
    }

    /**
     * Waits until the operation is finished, through any outage of the ledger.
     *
     * @param progressListener receives each state that is read
     * @throws WaitTimeoutException after {@code timeout}; the operation continues
     */
    public OperationStatus waitForOperation(long id, Duration timeout, Consumer<OperationStatus> progressListener) {
        return waitForFinalResponse(id, timeout, progressListener).value();
    }

    /** As {@link #waitForOperation}, but returns the whole response. */
    public AdminResponse<OperationStatus> waitForFinalResponse(
            long id, Duration timeout, Consumer<OperationStatus> progressListener) {
        AtomicReference<AdminResponse<OperationStatus>> latest = new AtomicReference<>();
        waitUntil("operation " + id + ", which continues", timeout, () -> {
            AdminResponse<OperationStatus> response = sendRequest(AdminRoute.OPERATION.withArgument(id));
            latest.set(response);
            progressListener.accept(response.value());
            return response.value().isFinished();
        });
        return Objects.requireNonNull(latest.get());
    }

    /** Submits an operation and waits until it is done, or throws {@link IllegalStateException} if it ends otherwise. */
    public OperationStatus runOperation(OperationType type, List<String> nodes, Duration timeout) {
        return runOperation(OperationRequest.of(type, nodes), timeout);
    }

    /** As the other method, for any request. */
    public OperationStatus runOperation(OperationRequest request, Duration timeout) {
        long id = submitOperation(request).id();
        OperationStatus operation = waitForOperation(id, timeout, _ -> {});
        if (operation.state() != OperationState.DONE) {
            throw new IllegalStateException("operation did not complete: " + operation);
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

    @Override
    public void close() {
        httpClient.close();
    }
}

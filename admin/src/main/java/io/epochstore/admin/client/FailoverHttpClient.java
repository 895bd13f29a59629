package io.epochstore.admin.client;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.IdempotencyHeaders;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperatorHeader;
import io.epochstore.common.HttpRequests;
import io.epochstore.common.Json;
import io.epochstore.common.Polling;
import io.epochstore.common.TrustedCertificates;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BinaryNode;

/** Sends a JSON request to the first ledger member that can answer it. Thread-safe. */
final class FailoverHttpClient implements AutoCloseable {
    /** Named in the history. A header has to be ASCII. */
    private static final String OPERATOR =
            System.getenv().getOrDefault("EPOCHSTORE_OPERATOR", System.getProperty("user.name"));

    /** A member without a quorum takes 3 s at most to answer with its stale state. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(15);
    static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_POLL_INTERVAL = Duration.ofSeconds(1);

    private final Supplier<List<URI>> memberUrls;
    private final Supplier<String> token;
    private final HttpClient httpClient;
    private volatile int preferredIndex;

    FailoverHttpClient(Supplier<List<URI>> memberUrls, Supplier<String> token, @Nullable SSLContext sslContext) {
        this.memberUrls = memberUrls;
        this.token = token;
        this.httpClient = TrustedCertificates.createHttpClient(sslContext);
    }

    /**
     * Tries every member at least once, and continues until {@code deadline}. A stale answer is returned only if no
     * member gives a fresh one.
     */
    JsonNode sendRequest(
            String method, String path, @Nullable Object body, String idempotencyKey, RetryDeadline deadline) {
        AdminException failure = null;
        for (int roundIndex = 0; ; roundIndex++) {
            boolean hasConnectTimeout = false;
            List<URI> urls = memberUrls.get();
            int firstIndex = preferredIndex;
            JsonNode staleDocument = null;
            Duration retryInterval = RETRY_INTERVAL;
            for (int offset = 0; offset < urls.size(); offset++) {
                int index = (firstIndex + offset) % urls.size();
                try {
                    boolean hasUnknownAttempt =
                            failure != null && failure.getCode().equals(AdminException.OUTCOME_UNKNOWN);
                    JsonNode document = sendToMember(
                            urls.get(index).resolve(path), method, body, idempotencyKey, hasUnknownAttempt);
                    if (!AdminResponse.isStale(document)) {
                        preferredIndex = index;
                        return document;
                    }
                    staleDocument = document;
                } catch (AdminException e) {
                    if (!e.isRetryable()) {
                        throw e;
                    }
                    failure = failure == null || rankFailure(e) >= rankFailure(failure) ? e : failure;
                    deadline.recordFailure(e);
                    hasConnectTimeout |= e.getCause() instanceof HttpConnectTimeoutException;
                    if (e.findProgress() != null) {
                        // This is the leader's answer, which every other member would forward too.
                        preferredIndex = index;
                        retryInterval = PROGRESS_POLL_INTERVAL;
                        break;
                    }
                }
            }
            if (staleDocument != null) {
                return staleDocument;
            }
            // On busy CPUs, a new JVM spends its first connect timeouts on loading the classes of TLS.
            if (deadline.hasExpired() && !(roundIndex == 0 && hasConnectTimeout)) {
                throw Objects.requireNonNull(failure, "the list of ledger URLs is empty");
            }
            Polling.sleep(retryInterval);
        }
    }

    /** An attempt with an unknown outcome outranks any later refusal, which would promise that nothing took effect. */
    private static int rankFailure(AdminException failure) {
        return switch (failure.getCode()) {
            case AdminException.OUTCOME_UNKNOWN -> 2;
            case AdminException.UNREACHABLE -> 0;
            default -> 1;
        };
    }

    private JsonNode sendToMember(
            URI url, String method, @Nullable Object body, String idempotencyKey, boolean hasUnknownAttempt) {
        boolean isChange = !method.equals("GET");
        boolean isDryRun = body instanceof OperationRequest operation && operation.dryRun();
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .timeout(isChange ? CHANGE_TIMEOUT : READ_TIMEOUT)
                .header("Authorization", "Bearer " + token.get())
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
        if (isChange) {
            request.header("Content-Type", "application/json")
                    .header(IdempotencyHeaders.KEY, idempotencyKey)
                    .header(OperatorHeader.NAME, OperatorHeader.formatValue(OPERATOR));
        }
        HttpResponse<byte[]> response;
        try {
            response = HttpRequests.sendRequest(httpClient, request.build());
        } catch (IOException e) {
            boolean isUnsent = e instanceof ConnectException
                    || e instanceof HttpConnectTimeoutException
                    || e instanceof SSLHandshakeException;
            String cause = e instanceof ConnectException ? "cannot connect" : e.toString();
            AdminException failure = isChange && !isDryRun && !isUnsent
                    ? new AdminException(
                            0,
                            AdminException.OUTCOME_UNKNOWN,
                            "no response from %s (%s); the request may still take effect".formatted(url, cause))
                    : new AdminException(
                            0, AdminException.UNREACHABLE, "no ledger member answers (%s: %s)".formatted(url, cause));
            failure.initCause(e);
            throw failure;
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        }
        return isChange && !isDryRun ? parseChangeResponse(response, hasUnknownAttempt) : parseResponse(response);
    }

    /** Reports an unknown outcome unless the response rules out a later effect of this attempt and of the earlier ones. */
    private static JsonNode parseChangeResponse(HttpResponse<byte[]> response, boolean hasUnknownAttempt) {
        int status = response.statusCode();
        JsonNode document;
        try {
            document = parseResponse(response);
        } catch (AdminException e) {
            // An internal error, or a proxy's error, can follow the commit.
            boolean isIndefinite =
                    status >= 500 && (status != 503 || e.getCode().equals(AdminException.INVALID_RESPONSE));
            if (isIndefinite && !e.getCode().equals(AdminException.OUTCOME_UNKNOWN)) {
                throw new AdminException(
                        status, AdminException.OUTCOME_UNKNOWN, "the request may still take effect: " + e.getMessage());
            }
            if (hasUnknownAttempt && !e.isRetryable() && !isFinalResult(response, e.getBody())) {
                throw new AdminException(
                        status,
                        AdminException.OUTCOME_UNKNOWN,
                        "an unanswered attempt may still take effect, although its repeat was refused: "
                                + e.getMessage());
            }
            throw e;
        }
        if (hasUnknownAttempt && !isFinalResult(response, document)) {
            throw new AdminException(
                    status,
                    AdminException.OUTCOME_UNKNOWN,
                    "the change has taken effect, but an unanswered attempt may apply it again, since the cluster's version is below 3");
        }
        return document;
    }

    /** Before version 3, only an operation is stored with its key. A repeated cancellation or version commit has no effect. */
    private static boolean isFinalResult(HttpResponse<byte[]> response, JsonNode document) {
        return response.headers().firstValue(IdempotencyHeaders.FINAL_RESULT).isPresent()
                || document.hasNonNull("id")
                || (response.statusCode() == 200 && response.uri().getPath().equals(AdminRoute.COMMIT_VERSION.path()));
    }

    private static JsonNode parseResponse(HttpResponse<byte[]> response) {
        if (response.statusCode() == 200
                && response.headers().allValues("Content-Type").contains("application/octet-stream")) {
            return BinaryNode.valueOf(response.body());
        }
        try {
            JsonNode document = Json.MAPPER.readTree(response.body()).asObject();
            if (response.statusCode() >= 300) {
                throw new AdminException(response.statusCode(), document);
            }
            return document;
        } catch (JacksonException e) {
            throw new AdminException(
                    response.statusCode(),
                    AdminException.INVALID_RESPONSE,
                    "the response of %s (HTTP status %d) is not JSON of the admin API; is that a ledger member's admin URL?"
                            .formatted(response.uri(), response.statusCode()));
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}

package io.epochstore.node.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.epochstore.client.Evidence;
import io.epochstore.client.ExistenceResult;
import io.epochstore.client.Failed;
import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.map.Namespace;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpHandler;
import io.epochstore.http.Json;
import io.epochstore.node.service.BlobService;
import io.epochstore.node.service.SavedSizeQuery;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The Git LFS batch API. An object's ID is the SHA-256 of its content, so its transfer is a plain {@code PUT} or {@code GET}
 * of {@code /cas/SHA256}, and the server keeps no state.
 *
 * @param replicaUrls null if transfers use the URL by which the client reached this node
 */
record LfsBatchHandler(
        BlobService service,
        AccessPolicy writePolicy,
        String scheme,
        @Nullable ReplicaUrls replicaUrls) implements HttpHandler {
    static final int MAX_BODY_BYTES = 256 << 10;

    /** The client sends 100 unless it is configured otherwise. */
    private static final int MAX_OBJECT_COUNT = 1000;

    private static final int MAX_REPEATED_LENGTH = 1024;

    /** One object's parsed pointer, lookup and response. */
    private static final int OBJECT_OVERHEAD_BYTES = 1024;

    private static final String MEDIA_TYPE = "application/vnd.git-lfs+json";
    private static final String TRANSFER = "basic";
    private static final String HASH_ALGORITHM = "sha256";
    private static final Pattern OID_SYNTAX = Pattern.compile("\\p{XDigit}{64}");

    record BatchRequest(
            @Nullable String operation,
            @Nullable List<Pointer> objects,
            @Nullable List<String> transfers,
            @Nullable String hashAlgo) {}

    record Pointer(@Nullable String oid, long size) {
        boolean isValid() {
            return oid != null && OID_SYNTAX.matcher(oid).matches() && size >= 0 && size <= Limits.MAX_BLOB_BYTES;
        }

        Digest getDigest() {
            return Digest.parse(Objects.requireNonNull(oid));
        }
    }

    record BatchResponse(String transfer, List<ObjectResponse> objects, String hashAlgo) {}

    /** Without actions or an error, it tells the client that the object is saved. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ObjectResponse(
            @Nullable String oid,
            long size,
            boolean authenticated,
            @Nullable Map<String, Action> actions,
            @Nullable ObjectError error) {}

    record Action(String href, Map<String, String> header) {}

    record ObjectError(int code, String message) {}

    /** Git LFS retries a batch request after 429, and ends the whole transfer after 503. The request may be shed before it is routed. */
    static boolean isBatchRequest(HttpExchange exchange) {
        return exchange.getPath().endsWith("/objects/batch")
                && exchange.getMethod().equals(HttpMethod.POST);
    }

    @Override
    public void handleExchange(HttpExchange exchange) {
        BatchRequest request = Json.parseExtensibleRequest(exchange.getBody(), BatchRequest.class);
        List<Pointer> pointers = validateRequest(request);
        String ownUrl = PublicUrls.getBaseUrl(exchange, scheme);
        exchange.reserveMemory(pointers.size() * estimateObjectBytes(exchange, ownUrl));
        String namespacePrefix = NamespacePath.getPrefix(exchange);
        Batch batch = new Batch(exchange, digest -> chooseBaseUrl(digest, ownUrl) + namespacePrefix, pointers);
        List<Digest> digests = pointers.stream()
                .filter(Pointer::isValid)
                .map(Pointer::getDigest)
                .distinct()
                .toList();
        LfsKeepAlive.startKeepAlive(exchange);
        switch (request.operation()) {
            case "upload" -> {
                writePolicy.authorizeRequest(exchange);
                checkNoLongWrite(exchange, digests);
                planUploads(batch, digests);
            }
            case "download" -> planDownloads(batch, digests);
            case null, default ->
                throw createUnprocessable(
                        "invalid operation '%s', expected upload or download".formatted(request.operation()));
        }
    }

    /** Each object's action repeats a URL and the credential, whose characters JSON may double. */
    private static long estimateObjectBytes(HttpExchange exchange, String ownUrl) {
        int length = ownUrl.length()
                + Objects.requireNonNullElse(exchange.findHeader(HttpHeaderNames.AUTHORIZATION), "")
                        .length();
        if (length > MAX_REPEATED_LENGTH) {
            throw new HttpException(
                    HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
                    "TOO_LARGE",
                    "the node's URL and the Authorization header have %d characters, expected at most %d"
                            .formatted(length, MAX_REPEATED_LENGTH));
        }
        return OBJECT_OVERHEAD_BYTES + 2L * length;
    }

    private String chooseBaseUrl(Digest digest, String ownUrl) {
        return replicaUrls == null ? ownUrl : Objects.requireNonNullElse(replicaUrls.findBaseUrl(digest), ownUrl);
    }

    /** Another upload would time out as the first did. Git LFS obeys {@code Retry-After} with this status, for a batch request. */
    private void checkNoLongWrite(HttpExchange exchange, List<Digest> digests) {
        Duration delay = LfsKeepAlive.isProxiedLfsClient(exchange) ? service.findRetryDelay(digests) : null;
        if (delay != null) {
            throw prepareRetry(exchange, delay);
        }
    }

    private static HttpException prepareRetry(HttpExchange exchange, Duration delay) {
        exchange.setHeader(HttpHeaderNames.RETRY_AFTER, delay.toSeconds());
        return new HttpException(
                HttpResponseStatus.TOO_MANY_REQUESTS,
                "IN_PROGRESS",
                "an object of the batch is still being saved; retry in %d s".formatted(delay.toSeconds()));
    }

    /** Returns the objects that another node may be saving for this client. Only a staged upload lasts that long. */
    private static List<Digest> listPossibleLongWrites(Batch batch, Set<Digest> savedDigests) {
        if (!LfsKeepAlive.isProxiedLfsClient(batch.exchange())) {
            return List.of();
        }
        return batch.pointers().stream()
                .filter(pointer -> pointer.isValid() && pointer.size() > Limits.CHUNK_BYTES)
                .map(Pointer::getDigest)
                .filter(digest -> !savedDigests.contains(digest))
                .distinct()
                .toList();
    }

    /** Only a blob with two verified copies (P3) loses its action, since the client may then prune its own. */
    private void planUploads(Batch batch, List<Digest> digests) {
        BlobService namespace = service.withNamespace(NamespacePath.getName(batch.exchange()));
        Runnable release = batch.exchange().retainResources();
        namespace.resolveOpenNamespace(state -> checkObjects(batch, digests, namespace, state, release), failure -> {
            release.run();
            batch.exchange().sendFailure(ApiErrors.convertFailure(failure));
        });
    }

    private void checkObjects(
            Batch batch, List<Digest> digests, BlobService namespace, Namespace earlierState, Runnable release) {
        Consumer<Map<Digest, Long>> onResult =
                savedSizes -> service.queryRetryDelay(listPossibleLongWrites(batch, savedSizes.keySet()), delay -> {
                    release.run();
                    if (delay == null) {
                        batch.sendResponse(pointer -> planUpload(
                                batch,
                                Objects.requireNonNullElse(namespace.findNamespace(), earlierState),
                                pointer,
                                savedSizes.get(pointer.getDigest())));
                    } else {
                        batch.exchange().sendFailure(prepareRetry(batch.exchange(), delay));
                    }
                });
        SavedSizeQuery.findSavedSizes(namespace, digests, onResult, failure -> {
            if (failure.code() == ErrorCode.UNKNOWN_NAMESPACE) {
                release.run();
                batch.exchange().sendFailure(ApiErrors.convertFailure(failure));
            } else {
                onResult.accept(Map.of());
            }
        });
    }

    private static ObjectResponse planUpload(
            Batch batch, Namespace namespace, Pointer pointer, @Nullable Long savedSize) {
        if (savedSize == null && (namespace.hasRetention() || namespace.hasPendingRetention())) {
            return createError(
                    pointer,
                    403,
                    "the namespace '%s' has a retention or will get one, and Git LFS renews no object of an earlier commit, so it would be lost; use a permanent namespace"
                            .formatted(namespace.name()));
        }
        if (savedSize == null) {
            return batch.createAction(pointer, "upload");
        }
        return savedSize == pointer.size()
                ? new ObjectResponse(pointer.oid(), pointer.size(), true, null, null)
                : createSizeError(pointer, savedSize);
    }

    /** {@code git lfs prune --verify-remote} deletes each object that gets an action, so that needs a claim of the URL's namespace. */
    private void planDownloads(Batch batch, List<Digest> digests) {
        HttpExchange exchange = batch.exchange();
        Runnable release = exchange.retainResources();
        service.withNamespace(NamespacePath.getName(exchange)).findMissing(digests, Evidence.CLAIM, result -> {
            if (result instanceof ExistenceResult.Checked checked
                    && (checked.undecided().isEmpty() || checked.undecided().size() < digests.size())) {
                Set<Digest> claimedDigests = new LinkedHashSet<>(digests);
                checked.missing().forEach(claimedDigests::remove);
                Set<Digest> undecidedDigests = Set.copyOf(checked.undecided());
                service.readSizes(claimedDigests, results -> {
                    release.run();
                    batch.sendResponse(pointer -> undecidedDigests.contains(pointer.getDigest())
                            ? createError(
                                    pointer,
                                    503,
                                    "too few replicas answer to tell whether the namespace has this object")
                            : planDownload(batch, pointer, results.get(pointer.getDigest())));
                });
                return;
            }
            release.run();
            if (result instanceof Failed failure && failure.code() == ErrorCode.UNKNOWN_NAMESPACE) {
                exchange.sendFailure(ApiErrors.convertFailure(failure));
            } else {
                exchange.setHeader(HttpHeaderNames.RETRY_AFTER, 1)
                        .sendError(
                                HttpResponseStatus.TOO_MANY_REQUESTS,
                                ErrorCode.UNAVAILABLE.name(),
                                "too few replicas answer to tell whether the namespace has these objects; retry");
            }
        });
    }

    /** {@code size} is null without a claim. After a failed lookup the object keeps its action, since the client retries a transfer but not an object's error. */
    private static ObjectResponse planDownload(Batch batch, Pointer pointer, @Nullable GetResult size) {
        return switch (size) {
            case null -> createError(pointer, 404, "the namespace has no blob with this SHA-256");
            case GetResult.NotFound _ -> createError(pointer, 404, "no blob has this SHA-256");
            case GetResult.Found found when found.size() != pointer.size() -> createSizeError(pointer, found.size());
            case GetResult.Found _, Failed _ -> batch.createAction(pointer, "download");
        };
    }

    private static List<Pointer> validateRequest(BatchRequest request) {
        List<Pointer> pointers = request.objects();
        if (pointers == null || pointers.contains(null)) {
            throw createUnprocessable("expected \"objects\": [{\"oid\", \"size\"}, ...]");
        }
        if (pointers.size() > MAX_OBJECT_COUNT) {
            throw HttpException.createTooLarge(
                    "objectCount=%d exceeds the limit of %d".formatted(pointers.size(), MAX_OBJECT_COUNT));
        }
        if (request.hashAlgo() != null && !request.hashAlgo().equals(HASH_ALGORITHM)) {
            throw new HttpException(
                    HttpResponseStatus.CONFLICT,
                    ErrorCode.INVALID_REQUEST.name(),
                    "unsupported hash_algo '%s', expected %s".formatted(request.hashAlgo(), HASH_ALGORITHM));
        }
        if (request.transfers() != null
                && !request.transfers().isEmpty()
                && !request.transfers().contains(TRANSFER)) {
            throw createUnprocessable("unsupported transfers %s, expected %s".formatted(request.transfers(), TRANSFER));
        }
        return pointers;
    }

    private static HttpException createUnprocessable(String message) {
        return new HttpException(HttpResponseStatus.UNPROCESSABLE_ENTITY, ErrorCode.INVALID_REQUEST.name(), message);
    }

    private static ObjectResponse createSizeError(Pointer pointer, long savedSize) {
        return createError(pointer, 422, "the blob has %d bytes, expected %d".formatted(savedSize, pointer.size()));
    }

    private static ObjectResponse createError(Pointer pointer, int code, String message) {
        return new ObjectResponse(pointer.oid(), pointer.size(), true, null, new ObjectError(code, message));
    }

    private record Batch(HttpExchange exchange, Function<Digest, String> baseUrls, List<Pointer> pointers) {
        /** The transfer uses the credential of the batch request, so the client looks up no other. */
        ObjectResponse createAction(Pointer pointer, String operation) {
            String authorization = exchange.findHeader(HttpHeaderNames.AUTHORIZATION);
            Action action = new Action(
                    baseUrls.apply(pointer.getDigest()) + "/cas/" + pointer.getDigest(),
                    authorization == null ? Map.of() : Map.of("Authorization", authorization));
            return new ObjectResponse(pointer.oid(), pointer.size(), true, Map.of(operation, action), null);
        }

        void sendResponse(Function<Pointer, ObjectResponse> planner) {
            List<ObjectResponse> objects = pointers.stream()
                    .map(pointer -> pointer.isValid()
                            ? planner.apply(pointer)
                            : createError(
                                    pointer,
                                    422,
                                    "expected an oid of 64 hexadecimal digits and a size from 0 to "
                                            + Limits.MAX_BLOB_BYTES))
                    .toList();
            exchange.sendBytes(
                    HttpResponseStatus.OK,
                    MEDIA_TYPE,
                    Json.MAPPER.writeValueAsBytes(new BatchResponse(TRANSFER, objects, HASH_ALGORITHM)));
        }
    }
}

package io.epochstore.client;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.Payload;
import io.epochstore.core.map.Assignment;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeProfile;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.map.SyncedEpoch;
import io.epochstore.core.message.BlobRequest;
import io.epochstore.core.message.BlobRequest.CheckDigests;
import io.epochstore.core.message.BlobRequest.Commit;
import io.epochstore.core.message.BlobRequest.Forward;
import io.epochstore.core.message.BlobRequest.GetFreshEpoch;
import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.BlobRequest.StageChunk;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Holding;
import io.epochstore.core.message.MapHistory;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Request.Ping;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.FreshEpoch;
import io.epochstore.core.message.Response.Holdings;
import io.epochstore.core.message.Response.Pong;
import io.epochstore.core.message.Response.Saved;
import io.epochstore.core.message.Response.Stored;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Settings;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** An in-memory storage node that follows the replica's side of P3 and P6, unless a test overrides its answers. */
final class ScriptedReplica implements RequestHandler {
    /** As a node of release 0.2.0 does. The client must not rely on it. */
    private static final boolean CLAIMS_LEASE = true;

    final int nodeId;
    final Map<Digest, byte[]> blobs = new HashMap<>();
    final List<Request> requests = new ArrayList<>();
    final Map<Long, NavigableMap<Long, byte[]>> uploads = new HashMap<>();
    final MapHistory history = new MapHistory();

    /** The entries of {@link #blobs} that fail their verification. */
    final Set<Digest> corruptDigests = new HashSet<>();

    /** The offset at which every blob has a wrong byte that only a verification of its record detects, or -1. */
    volatile long flippedOffset = -1;

    /** Returns the response to a request, or null for the normal one. */
    Function<Request, Response> override = _ -> null;

    private final Supplier<ClusterMap> ledger;

    ScriptedReplica(int nodeId, Supplier<ClusterMap> ledger) {
        this.nodeId = nodeId;
        this.ledger = ledger;
    }

    /** Returns a map of two partitions that both have {@code assignment}. Node IDs start at 1. */
    static ClusterMap createMap(long epoch, List<Endpoint> endpoints, Assignment assignment) {
        return createMap(epoch, endpoints, assignment, UnaryOperator.identity());
    }

    static ClusterMap createMap(
            long epoch, List<Endpoint> endpoints, Assignment assignment, UnaryOperator<NodeInfo> nodeChange) {
        UUID id = new UUID(0, 1);
        List<NodeInfo> nodes = IntStream.range(0, endpoints.size())
                .mapToObj(index -> new NodeInfo(
                        index + 1,
                        new NodeProfile(endpoints.get(index), "", "rack", "host", 1),
                        id,
                        1,
                        1,
                        NodeState.ACTIVE,
                        NodeHealth.UP,
                        0))
                .map(nodeChange)
                .toList();
        return new ClusterMap(id, epoch, 1, Settings.DEFAULTS, nodes, List.of(assignment, assignment), List.of());
    }

    /** Returns an assignment to nodes 1, 2 and 3, which are full holders. */
    static Assignment createFirstAssignment() {
        List<SyncedEpoch> synced = List.of(new SyncedEpoch(1, 1), new SyncedEpoch(2, 1), new SyncedEpoch(3, 1));
        return new Assignment(new ReplicaSet(1, 2, 3, 1, 0, 0), List.of(), synced, List.of(), 1);
    }

    static byte[] createContent(long seed, int size) {
        byte[] content = new byte[size];
        new SplittableRandom(seed).nextBytes(content);
        return content;
    }

    boolean hasIntactCopy(Digest digest) {
        return blobs.containsKey(digest) && !corruptDigests.contains(digest);
    }

    long countRequests(Class<? extends Request> type) {
        return requests.stream().filter(type::isInstance).count();
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        requests.add(request);
        Response response = override.apply(request);
        responder.accept(response != null ? response : createResponse(request));
    }

    private Response createResponse(Request request) {
        return switch (request) {
            case GetMap getMap -> history.createUpdate(getMap.afterEpoch());
            case Ping _ -> new Pong(history.getEpoch(), 1);
            case GetFreshEpoch _ -> new FreshEpoch(ledger.get().epoch());
            case ReadInline(long epoch, Digest digest) -> {
                boolean isLarge = blobs.containsKey(digest) && blobs.get(digest).length > Limits.MAX_INLINE_BYTES;
                yield readRange(new Read(epoch, digest, 0, isLarge ? 0 : Limits.MAX_INLINE_BYTES));
            }
            case Read read -> readRange(read);
            case BlobRequest.ReportDamage _ -> Response.DONE;
            case Put put ->
                writeBlob(
                        put.epoch(),
                        put.partitionEpoch(),
                        put.digest(),
                        put.payload().toArray());
            case Commit commit ->
                writeBlob(
                        commit.epoch(),
                        commit.partitionEpoch(),
                        commit.digest(),
                        hasIntactCopy(commit.digest()) ? blobs.get(commit.digest()) : joinUpload(commit.uploadId()));
            case BlobRequest.OpenUpload open -> createWindow(open.uploadId(), open.size());
            case StageChunk chunk -> stageChunk(chunk);
            case BlobRequest.AbortUpload abort -> {
                uploads.remove(abort.uploadId());
                yield Response.DONE;
            }
            case Forward forward -> {
                Response response = createResponse(forward.write());
                yield response instanceof Stored(long epoch, boolean wasPresent)
                        ? new Saved(epoch, wasPresent)
                        : response;
            }
            case CheckDigests check ->
                new Holdings(
                        catchUp(check.epoch()),
                        check.digests().stream()
                                .map(digest -> getHolding(digest, check.shouldVerify()))
                                .toList(),
                        CLAIMS_LEASE);
            case BlobRequest.ListBlobs list -> listBlobs(list);
            default -> new Failure(ErrorCode.INVALID_REQUEST, "not a client request");
        };
    }

    private Response listBlobs(BlobRequest.ListBlobs request) {
        List<ListedBlob> listed = blobs.keySet().stream()
                .filter(digest ->
                        digest.getPartition(1) == request.firstDigest().getPartition(1)
                                && digest.compareTo(request.firstDigest()) >= 0)
                .sorted()
                .limit(request.maxCount())
                .map(digest -> new ListedBlob(digest, blobs.get(digest).length))
                .toList();
        return new Response.BlobList(catchUp(request.epoch()), listed, listed.size() < request.maxCount());
    }

    private long catchUp(long epoch) {
        if (epoch > history.getEpoch()) {
            history.adoptSnapshot(ledger.get());
        }
        return history.getEpoch();
    }

    private Response readRange(Read read) {
        byte[] content = blobs.get(read.digest());
        if (content == null) {
            return new Absent(catchUp(read.epoch()), CLAIMS_LEASE);
        }
        if (corruptDigests.contains(read.digest()) && read.maxLength() > 0) {
            return new Failure(ErrorCode.DAMAGED_COPY, history.getEpoch(), "damaged");
        }
        int endIndex = (int) Math.min(content.length, read.offset() + read.maxLength());
        Payload range = new Payload(Arrays.copyOfRange(content, (int) read.offset(), endIndex));
        long flippedIndex = flippedOffset - read.offset();
        boolean isRecordFlipped =
                flippedOffset >= 0 && flippedOffset / Limits.CHUNK_BYTES == read.offset() / Limits.CHUNK_BYTES;
        if (!read.isVerifiedByReader()) {
            return isRecordFlipped && read.maxLength() > 0
                    ? new Failure(ErrorCode.DAMAGED_COPY, history.getEpoch(), "damaged")
                    : new Content(history.getEpoch(), content.length, range);
        }
        boolean isWholeRecord = read.offset() % Limits.CHUNK_BYTES == 0
                && (range.getLength() == Limits.CHUNK_BYTES || endIndex == content.length);
        Integer storedChecksum = isWholeRecord ? range.computeChecksum() : null;
        if (flippedIndex >= 0 && flippedIndex < range.getLength()) {
            range.toArray()[(int) flippedIndex]++;
        }
        return new Content(history.getEpoch(), content.length, storedChecksum, range);
    }

    private Response writeBlob(long requestEpoch, long partitionEpoch, Digest digest, byte[] content) {
        long epoch = catchUp(partitionEpoch == 0 ? requestEpoch : partitionEpoch);
        if (partitionEpoch == 0
                ? requestEpoch != epoch
                : partitionEpoch != history.findMap().getPartitionEpoch(0)) {
            return new Failure(ErrorCode.STALE_EPOCH, history.getEpoch(), "stale");
        }
        if (!isCurrentMember()) {
            return new Failure(ErrorCode.NOT_REPLICA, epoch, "not a replica");
        }
        if (content == null) {
            return new Failure(ErrorCode.CONTENT_NEEDED, epoch, "no copy");
        }
        if (!Digest.compute(content).equals(digest)) {
            return new Failure(ErrorCode.DIGEST_MISMATCH, epoch, "mismatch");
        }
        corruptDigests.remove(digest);
        return new Stored(epoch, blobs.put(digest, content) != null);
    }

    private Response stageChunk(StageChunk chunk) {
        if (!uploads.containsKey(chunk.uploadId())
                && chunk.offset() / Limits.CHUNK_BYTES >= Limits.UPLOAD_WINDOW_CHUNKS) {
            return new Failure(ErrorCode.CONTENT_NEEDED, "dropped");
        }
        uploads.computeIfAbsent(chunk.uploadId(), _ -> new TreeMap<>())
                .put(chunk.offset(), chunk.payload().toArray());
        return createWindow(chunk.uploadId(), chunk.size());
    }

    private Response createWindow(long uploadId, long size) {
        NavigableMap<Long, byte[]> chunks = uploads.computeIfAbsent(uploadId, _ -> new TreeMap<>());
        long stagedOffset = 0;
        while (chunks.containsKey(stagedOffset)) {
            stagedOffset += chunks.get(stagedOffset).length;
        }
        return new Response.UploadWindow(
                stagedOffset, Math.min(size, stagedOffset + (long) Limits.UPLOAD_WINDOW_CHUNKS * Limits.CHUNK_BYTES));
    }

    private byte[] joinUpload(long uploadId) {
        if (!uploads.containsKey(uploadId)) {
            return null;
        }
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        uploads.get(uploadId).values().forEach(content::writeBytes);
        return content.toByteArray();
    }

    private Holding getHolding(Digest digest, boolean shouldVerify) {
        if (!blobs.containsKey(digest)) {
            return Holding.ABSENT;
        }
        if (shouldVerify && blobs.get(digest).length > Limits.MAX_INLINE_BYTES) {
            return Holding.HELD;
        }
        if (shouldVerify && corruptDigests.contains(digest)) {
            return Holding.UNKNOWN;
        }
        return isCurrentMember() ? Holding.ACKNOWLEDGED : Holding.HELD;
    }

    private boolean isCurrentMember() {
        return history.findMap().getAssignment(0).current().contains(nodeId);
    }
}

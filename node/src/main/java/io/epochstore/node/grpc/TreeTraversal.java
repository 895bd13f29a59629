package io.epochstore.node.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.client.GetResult;
import io.epochstore.grpc.GrpcCall;
import io.epochstore.node.service.BlobService;
import io.epochstore.reapi.BoundedParser;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.GetTreeRequest;
import io.epochstore.reapi.proto.GetTreeResponse;
import io.epochstore.reapi.proto.SizedDigest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One {@code GetTree} call: sends each distinct directory of a tree once, breadth first. As the API requires, it omits a
 * subtree whose directory is absent.
 *
 * <p>A page token holds no state of the server. It is the count and a checksum of the directories so far, which a later call reads
 * again and skips. The checksum detects an absent directory that has appeared since, and would shift the others.
 */
final class TreeTraversal {
    private static final int MAX_PAGE_DIRECTORY_COUNT = 1000;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** Covers a page as bytes and as parsed messages, for each encoded byte. */
    private static final int PAGE_MEMORY_FACTOR = 3;

    private static final int BYTES_PER_KNOWN_DIRECTORY = 128;
    private static final Pattern TOKEN_SYNTAX = Pattern.compile("(\\d{1,9})-\\p{XDigit}{1,16}");

    private final BlobService service;
    private final GrpcCall<GetTreeResponse> call;
    private final int maxPageDirectoryCount;
    private final String startToken;
    private final int skipCount;
    private final Deque<BlobId> pendingDirectories = new ArrayDeque<>();
    private final Set<BlobId> knownDirectories = new HashSet<>();
    private int reservedDirectoryCount;
    private int visitedCount;
    private long checksum;

    /** Throws {@link StatusRuntimeException} if {@code request} is invalid. */
    TreeTraversal(BlobService service, GetTreeRequest request, GrpcCall<GetTreeResponse> call) {
        ApiStatuses.checkDigestFunction(request.getDigestFunctionValue());
        this.service = service;
        this.call = call;
        maxPageDirectoryCount = request.getPageSize() > 0
                ? Math.min(request.getPageSize(), MAX_PAGE_DIRECTORY_COUNT)
                : MAX_PAGE_DIRECTORY_COUNT;
        startToken = request.getPageToken();
        skipCount = parseSkipCount(startToken);
        enqueueDirectory(request.getRootDigest());
    }

    void readNextPage() {
        int maxCount = visitedCount < skipCount
                ? Math.min(skipCount - visitedCount, MAX_PAGE_DIRECTORY_COUNT)
                : maxPageDirectoryCount;
        List<BlobId> blobs = new ArrayList<>();
        long byteCount = 0;
        do {
            blobs.add(pendingDirectories.removeFirst());
            byteCount += blobs.getLast().size();
        } while (!pendingDirectories.isEmpty()
                && blobs.size() < maxCount
                && byteCount + pendingDirectories.getFirst().size() <= MAX_PAGE_BYTES);

        long pageMemoryBytes = PAGE_MEMORY_FACTOR * byteCount;
        long setGrowthBytes = (long) BYTES_PER_KNOWN_DIRECTORY * (knownDirectories.size() - reservedDirectoryCount);
        reservedDirectoryCount = knownDirectories.size();
        call.reserveMemory(
                pageMemoryBytes + setGrowthBytes,
                () -> BatchRun.<BlobId, GetResult>runOperations(
                        call,
                        blobs,
                        (blob, callback) -> blob.readContent(service, callback),
                        results -> sendPage(blobs, results, pageMemoryBytes)));
    }

    private void sendPage(List<BlobId> blobs, List<GetResult> results, long pageMemoryBytes) {
        boolean isSkipped = visitedCount < skipCount;
        var page = GetTreeResponse.newBuilder();
        for (int index = 0; index < blobs.size(); index++) {
            GetResult result = results.get(index);
            if (!(result instanceof GetResult.NotFound) || visitedCount == 0) {
                page.addDirectories(visitDirectory(blobs.get(index), result));
            }
        }
        boolean isLast = pendingDirectories.isEmpty();
        if (isSkipped && (isLast || visitedCount == skipCount) && !formatToken().equals(startToken)) {
            throw Status.ABORTED
                    .withDescription(
                            "page_token '%s' does not match the directories that are present; restart without it"
                                    .formatted(startToken))
                    .asRuntimeException();
        }
        if (isLast) {
            call.sendResponse(isSkipped ? GetTreeResponse.getDefaultInstance() : page.build());
            return;
        }
        if (!isSkipped) {
            call.sendMessage(page.setNextPageToken(formatToken()).build());
        }
        call.awaitWritable(() -> {
            call.releaseMemory(pageMemoryBytes);
            readNextPage();
        });
    }

    private Directory visitDirectory(BlobId blob, GetResult result) {
        Status status = ApiStatuses.convertReadResult(blob, result);
        if (!status.isOk() || !(result instanceof GetResult.Found found)) {
            throw status.asRuntimeException();
        }
        try {
            Directory directory = BoundedParser.parseMessage(Directory.getDefaultInstance(), found.content());
            directory.getDirectoriesList().forEach(child -> enqueueDirectory(child.getDigest()));
            visitedCount++;
            checksum = 31 * checksum + blob.digest().word0();
            return directory;
        } catch (InvalidProtocolBufferException e) {
            throw ApiStatuses.createInvalidArgument(
                    "the blob %s is not a Directory: %s".formatted(blob.digest(), e.getMessage()));
        }
    }

    private void enqueueDirectory(SizedDigest message) {
        BlobId blob = BlobId.parse(message);
        if (blob.size() > BatchHandler.MAX_BATCH_BYTES) {
            throw ApiStatuses.createInvalidArgument(
                    "the directory %s has size=%d, expected at most %d; read it with ByteStream"
                            .formatted(blob.digest(), blob.size(), BatchHandler.MAX_BATCH_BYTES));
        }
        if (knownDirectories.add(blob)) {
            pendingDirectories.addLast(blob);
        }
    }

    private String formatToken() {
        return visitedCount + "-" + Long.toHexString(checksum);
    }

    private static int parseSkipCount(String token) {
        if (token.isEmpty()) {
            return 0;
        }
        Matcher matcher = TOKEN_SYNTAX.matcher(token);
        if (!matcher.matches()) {
            throw ApiStatuses.createInvalidArgument("invalid page_token '%.80s'".formatted(token));
        }
        return Integer.parseInt(matcher.group(1));
    }
}

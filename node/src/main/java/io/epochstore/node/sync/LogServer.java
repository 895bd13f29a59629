package io.epochstore.node.sync;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.LogPosition;
import io.epochstore.core.Payload;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LogPage;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Blob;
import io.epochstore.core.message.Response.Blobs;
import io.epochstore.core.message.Response.LogPages;
import io.epochstore.core.message.SyncRequest.Cursor;
import io.epochstore.core.message.SyncRequest.FetchBlobs;
import io.epochstore.core.message.SyncRequest.PullLogs;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.ReadResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The source's side of P7: serves the digest logs, behind the fence of P2, and the blobs that they list. */
final class LogServer {
    /** A page stays on the heap until its blobs are fetched, and each young collection in that time copies it. */
    static final int MAX_PAGE_ENTRIES = 256;

    /** Bounds how long one answer holds the event loops of both nodes: about 0.7 µs for each entry. */
    private static final int MAX_RESPONSE_ENTRIES = 512;

    private final NodeContext context;
    private final TailStarts tailStarts;

    LogServer(NodeContext context, AssignedPartitions assignedPartitions) {
        this.context = context;
        tailStarts = new TailStarts(context, assignedPartitions);
    }

    void handlePull(PullLogs request, Consumer<Response> responder) {
        LocalView view = context.view();
        view.awaitEpoch(request.epoch(), () -> {
            if (!view.isAtLeast(request.epoch())) {
                responder.accept(view.createLagFailure(request.epoch()));
                return;
            }
            long fenceEpoch = view.getReportedEpoch();
            long incarnation = view.getSelf().incarnation();
            // The fence: no write of an older epoch is accepted from now on, and those accepted so far get indexed.
            context.store().awaitWrites(() -> responder.accept(readPages(request, fenceEpoch, incarnation)));
        });
    }

    private Response readPages(PullLogs request, long fenceEpoch, long incarnation) {
        List<LogPage> pages = new ArrayList<>(request.cursors().size());
        NavigableMap<Integer, Long> tailEpochs = new TreeMap<>();
        int remainingEntries = MAX_RESPONSE_ENTRIES;
        for (Cursor cursor : request.cursors()) {
            int partition = cursor.partition();
            if (partition < 0 || partition >= context.view().getMap().getPartitionCount()) {
                return context.view().createFailure(ErrorCode.INVALID_REQUEST, "unknown partition=" + partition);
            }
            LogPosition position = cursor.position();
            if (cursor.holdsEarlierEntries()) {
                tailStarts.recordPeerPosition(partition, request.pullerId(), request.epoch(), position);
            }
            if (cursor.isTailOnly() && position.equals(LogPosition.START)) {
                TailStarts.Start start = tailStarts.getStart(partition, request.pullerId());
                position = start.position();
                tailEpochs.put(partition, start.firstEpoch());
            }
            LogPage page = remainingEntries == 0
                    ? new LogPage(List.of(), position, false)
                    : context.store().readLog(partition, position, Math.min(remainingEntries, MAX_PAGE_ENTRIES));
            remainingEntries -= page.entries().size();
            pages.add(page);
        }
        return new LogPages(fenceEpoch, incarnation, pages, tailEpochs);
    }

    void handleFetch(FetchBlobs request, Consumer<Response> responder) {
        long totalBytes = request.digests().stream()
                .mapToLong(digest -> Math.max(0, context.store().getBlobSize(digest)))
                .sum();
        if (totalBytes > Limits.CHUNK_BYTES || request.digests().size() > Limits.MAX_MESSAGE_DIGESTS) {
            responder.accept(context.view()
                    .createFailure(
                            ErrorCode.TOO_LARGE,
                            "digestCount=%d with totalBytes=%d exceeds one message"
                                    .formatted(request.digests().size(), totalBytes)));
            return;
        }
        ReadResult[] results = new ReadResult[request.digests().size()];
        var countdown = new Countdown(() -> answerFetch(request.digests(), results, responder));
        for (int index = 0; index < results.length; index++) {
            int resultIndex = index;
            countdown.increment();
            context.store().readBlob(request.digests().get(index), 0, Limits.CHUNK_BYTES, result -> {
                if (result instanceof ReadResult.Found found) {
                    found.payload().retain();
                }
                results[resultIndex] = result;
                countdown.decrement();
            });
        }
        countdown.decrement();
    }

    private void answerFetch(List<Digest> digests, ReadResult[] results, Consumer<Response> responder) {
        List<Blob> blobs = new ArrayList<>(results.length);
        for (int index = 0; index < results.length; index++) {
            if (results[index] instanceof ReadResult.Found found) {
                blobs.add(new Blob(digests.get(index), found.payload()));
            }
        }
        Blobs response = new Blobs(blobs);
        if (Arrays.asList(results).contains(ReadResult.Miss.OVERLOADED)) {
            responder.accept(context.view().createFailure(ErrorCode.OVERLOADED, "the read queue is full"));
        } else if (Arrays.asList(results).contains(ReadResult.Miss.UNAVAILABLE)) {
            responder.accept(context.view().createFailure(ErrorCode.UNAVAILABLE, "the store cannot open a file"));
        } else {
            responder.accept(response);
        }
        response.forEachPayload(Payload::release);
    }
}

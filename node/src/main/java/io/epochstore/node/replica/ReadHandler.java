package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import io.epochstore.core.Payload;
import io.epochstore.core.message.BlobRequest.Read;
import io.epochstore.core.message.BlobRequest.ReadInline;
import io.epochstore.core.message.DeferredRead;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.Absent;
import io.epochstore.core.message.Response.Content;
import io.epochstore.node.membership.LocalView;
import io.epochstore.node.membership.NodeContext;
import io.epochstore.store.CachedRead;
import io.epochstore.store.ReadCheck;
import io.epochstore.store.ReadResult;
import io.epochstore.store.index.CopyState;
import io.netty.util.ReferenceCounted;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of P6. Any intact copy is returned at any epoch. "Absent" is evidence, so only a registered node
 * says it, with the epoch at which the store had no copy.
 */
public final class ReadHandler {
    /** A copy can appear between a miss and the "absent" check. This bounds how often the read then starts again. */
    private static final int MAX_ATTEMPTS = 3;

    /** Further reports are ignored, so that readers cannot crowd out the verifications that writes and releases need. */
    private static final int MAX_REPORTED_COPIES = 16;

    /** The count of the {@link DemandMeter} from which a small blob is hot: 200 to 400 reads a second at this replica. */
    private static final int MIN_HOT_DEMAND = 400;

    /** A replica sees only the reads of the clients without a hint, so it cannot fit this to the whole demand. */
    private static final int HOT_BLOB_CACHE_COUNT = 64;

    private enum Mode {
        INLINE,
        RANGE,

        /** See {@link Read#trustsNode}. */
        TRUSTED_RANGE
    }

    private final NodeContext context;
    private final HotBlobCache cache;
    private final DemandMeter demand = new DemandMeter();
    private final TrafficMeter meter;
    private final LongConsumer latencyListener;
    private final Set<Digest> reportedDigests = new HashSet<>();

    public ReadHandler(NodeContext context, long cacheBytes, TrafficMeter meter, LongConsumer latencyListener) {
        this.context = context;
        this.cache = new HotBlobCache(
                Math.clamp(cacheBytes / HotBlobCache.PAGE_BYTES, 2, Integer.MAX_VALUE),
                context.store()::getRemovalCount,
                digest -> context.store().getCopyState(digest) == CopyState.DURABLE);
        this.meter = meter;
        this.latencyListener = latencyListener;
    }

    public void handleReadInline(ReadInline request, Consumer<Response> responder) {
        byte[] content = cache.findBlob(request.digest());
        if (content == null) {
            new PendingRead(
                            request.epoch(),
                            request.digest(),
                            0,
                            Limits.MAX_INLINE_BYTES,
                            Mode.INLINE,
                            ReadCheck.CHECKSUM,
                            responder)
                    .readCopy();
        } else {
            recordRead(content.length, 0);
            boolean isHot = demand.recordReader(request.digest(), context.loop().readNanos()) >= MIN_HOT_DEMAND;
            responder.accept(new Content(
                    context.view().getReportedEpoch(),
                    content.length,
                    isHot ? HOT_BLOB_CACHE_COUNT : 0,
                    null,
                    new Payload(content)));
        }
    }

    public void handleRead(Read request, Consumer<Response> responder) {
        if (request.offset() < 0 || request.maxLength() < 0 || request.maxLength() > Limits.CHUNK_BYTES) {
            responder.accept(context.view()
                    .createFailure(
                            ErrorCode.INVALID_REQUEST,
                            "invalid range: offset=%d, maxLength=%d, limit=%d"
                                    .formatted(request.offset(), request.maxLength(), Limits.CHUNK_BYTES)));
            return;
        }
        ReadCheck check = chooseCheck(request);
        CachedRead cachedRead =
                context.store().findCachedRead(request.digest(), request.offset(), request.maxLength(), check);
        if (cachedRead == null) {
            createRangeRead(request, responder).readCopy();
        } else {
            recordRead(cachedRead.getLength(), 0);
            long epoch = context.view().getReportedEpoch();
            responder.accept(new Content(
                    epoch, cachedRead.getBlobSize(), new Payload(new DeferredRange(request, epoch, cachedRead))));
        }
    }

    /** Verifies the copy, since the fault may be another node's or the reader's. Sync repairs one that is damaged. */
    public void handleDamageReport(Digest digest, Consumer<Response> responder) {
        cache.removeBlob(digest);
        if (reportedDigests.size() < MAX_REPORTED_COPIES && reportedDigests.add(digest)) {
            context.store().verifyBlobByDigest(digest, _ -> reportedDigests.remove(digest));
        }
        responder.accept(Response.DONE);
    }

    private static ReadCheck chooseCheck(Read request) {
        if (!request.isVerifiedByReader() && !request.isHashedByReader() && request.cachedBlobSize() == 0) {
            return ReadCheck.HASH;
        }
        if (request.trustsNode()) {
            return ReadCheck.TAG;
        }
        return request.isVerifiedByReader() ? ReadCheck.NONE : ReadCheck.CHECKSUM;
    }

    private PendingRead createRangeRead(Read request, Consumer<Response> responder) {
        Mode mode = request.trustsNode() ? Mode.TRUSTED_RANGE : Mode.RANGE;
        return new PendingRead(
                request.epoch(),
                request.digest(),
                request.offset(),
                request.maxLength(),
                mode,
                chooseCheck(request),
                responder);
    }

    /** TLS protects the bytes for a reader that trusts the node, so it needs no checksum. */
    private static Content createContent(long epoch, ReadResult.Found found, boolean isTrusted) {
        boolean isVerified = isTrusted && found.isVerified();
        return new Content(
                epoch, found.size(), 0, isVerified ? null : found.storedChecksum(), isVerified, found.payload());
    }

    private void recordRead(int byteCount, long latencyNanos) {
        meter.recordRequest(byteCount, latencyNanos);
        if (byteCount <= Limits.MAX_INLINE_BYTES) {
            latencyListener.accept(latencyNanos);
        }
    }

    private final class DeferredRange implements DeferredRead {
        private final Read request;
        private final long epoch;
        private final CachedRead read;

        DeferredRange(Read request, long epoch, CachedRead read) {
            this.request = request;
            this.epoch = epoch;
            this.read = read;
        }

        @Override
        public int getLength() {
            return read.getLength();
        }

        @Override
        public ReferenceCounted getReferences() {
            return read.getReferences();
        }

        @Override
        public @Nullable Content tryComplete() {
            ReadResult.Found found = read.tryRead();
            return found == null ? null : createContent(epoch, found, request.trustsNode());
        }

        @Override
        public void repeatRead(Consumer<Response> responder) {
            PendingRead repetition = createRangeRead(request, responder);
            repetition.isRecorded = true;
            repetition.readCopy();
        }
    }

    private final class PendingRead implements Consumer<ReadResult> {
        private final long epoch;
        private final Digest digest;
        private final long offset;
        private final int maxLength;
        private final Mode mode;
        private final ReadCheck check;
        private final Consumer<Response> responder;
        private final long startNanos = context.loop().readNanos();
        private int attemptCount;
        private boolean isRecorded;

        PendingRead(
                long epoch,
                Digest digest,
                long offset,
                int maxLength,
                Mode mode,
                ReadCheck check,
                Consumer<Response> responder) {
            this.epoch = epoch;
            this.digest = digest;
            this.offset = offset;
            this.maxLength = maxLength;
            this.mode = mode;
            this.check = check;
            this.responder = responder;
        }

        void readCopy() {
            attemptCount++;
            long size = mode == Mode.INLINE ? context.store().getBlobSize(digest) : 0;
            if (size > maxLength && context.store().getCopyState(digest) == CopyState.DURABLE) {
                responder.accept(new Content(context.view().getReportedEpoch(), size, Payload.EMPTY));
            } else {
                context.store().readRange(digest, offset, maxLength, check, this);
            }
        }

        @Override
        public void accept(ReadResult result) {
            switch (result) {
                case ReadResult.Found found -> {
                    if (!isRecorded) {
                        recordRead(found.payload().getLength(), context.loop().readNanos() - startNanos);
                    }
                    if (mode == Mode.INLINE && found.size() <= maxLength) {
                        cache.recordRead(digest, found.payload().toArray());
                    }
                    responder.accept(
                            createContent(context.view().getReportedEpoch(), found, mode == Mode.TRUSTED_RANGE));
                }

                case ReadResult.Miss.ABSENT -> context.view().awaitEpoch(epoch, this::answerMiss);
                case ReadResult.Miss.IN_PROGRESS -> responder.accept(new Response.InProgress());
                case ReadResult.Miss.DAMAGED -> fail(ErrorCode.DAMAGED_COPY, "is corrupt or unreadable");
                case ReadResult.Miss.OVERLOADED -> fail(ErrorCode.OVERLOADED, "was not read: the read queue is full");
                case ReadResult.Miss.UNAVAILABLE ->
                    fail(
                            ErrorCode.UNAVAILABLE,
                            "was not read: the store is closing or stalled, or has no free file descriptor");
            }
        }

        private void answerMiss() {
            CopyState state = context.store().getCopyState(digest);
            if (state == CopyState.ABSENT) {
                LocalView view = context.view();
                responder.accept(
                        view.mayAnswerAbsent(epoch)
                                ? new Absent(view.getReportedEpoch())
                                : view.createLagFailure(epoch));
            } else if (attemptCount == MAX_ATTEMPTS) {
                fail(ErrorCode.UNAVAILABLE, "is " + state);
            } else {
                context.store().awaitWrites(this::readCopy);
            }
        }

        private void fail(ErrorCode code, String problem) {
            responder.accept(context.view().createFailure(code, "the copy of digest=%s %s".formatted(digest, problem)));
        }
    }
}
